package io.cutwatch.verify;

import static io.cutwatch.history.HistoryDecoder.HEARD;
import static io.cutwatch.history.HistoryDecoder.INCOMPLETE;
import static io.cutwatch.history.HistoryFormat.DAMAGE;
import static io.cutwatch.history.HistoryFormat.GAP;
import static io.cutwatch.history.HistoryFormat.GAP_AT_END;
import static io.cutwatch.history.HistoryFormat.NO_WALL;
import static io.cutwatch.history.HistoryFormat.OPEN;
import static io.cutwatch.history.HistoryFormat.SKIP;
import static io.cutwatch.history.HistoryFormat.TAINT;

import io.cutwatch.history.HistoryDecoder;
import java.util.Arrays;

/** What one history says of its process up to some Lamport time. */
final class Moment implements HistoryCursor.Receiver {
  /** The latest time heard of each of {@link HistoryBytes#peers}. */
  long[] heard = {};

  /** The latest event that is, or may be, a doubt. 0 if there is none. */
  long doubtAt;

  /** Its wall time, unless its record is missing. */
  long doubtWall = NO_WALL;

  /** The latest event that has a record. */
  long eventTime;

  long eventWall = NO_WALL;

  /** The latest time whose record is missing. 0 if there is none. */
  long missingUpTo;

  /** The latest time that is known to follow no doubt. */
  long untaintedUpTo;

  private boolean tainted;

  /** The last record is a GAP that stands for no receive. */
  private boolean inEmptyGap;

  /** The position of the latest event. The two differ where records are missing. */
  long leastPosition;

  long mostPosition;

  /** The wall time of the latest event, or else of the opening. */
  long wall = NO_WALL;

  Moment copy() {
    Moment copy = new Moment();
    copy.heard = heard.clone();
    copy.doubtAt = doubtAt;
    copy.doubtWall = doubtWall;
    copy.eventTime = eventTime;
    copy.eventWall = eventWall;
    copy.missingUpTo = missingUpTo;
    copy.untaintedUpTo = untaintedUpTo;
    copy.tainted = tainted;
    copy.inEmptyGap = inEmptyGap;
    copy.leastPosition = leastPosition;
    copy.wall = wall;
    return copy;
  }

  /**
   * Takes in the cursor's record, or a run of receives, unless that comes after this time. Receives
   * go through {@code receives}, which must pass them on.
   */
  boolean include(HistoryCursor cursor, long time, HistoryCursor.Receiver receives) {
    HistoryDecoder record = cursor.record;
    int type = cursor.type();
    if (type == INCOMPLETE
        || (type == HEARD ? record.heardAt() : record.time()) > time
        || (type == SKIP && cursor.timeBefore() >= time)) {
      return false;
    }
    if (type == HEARD) {
      receives.heard(cursor.peer(), record.heardAt(), record.sentAt());
      cursor.skipReceives(time, receives);
    } else if (type == DAMAGE) {
      doubtAt = record.time();
      doubtWall = record.wall();
    } else if (type == SKIP && !inEmptyGap) {
      missing(cursor, record.time());
    }
    inEmptyGap = type == GAP && record.argument() == GAP_AT_END;
    tainted |= type == DAMAGE || type == TAINT;
    // A taint that came during a gap is recorded just after the SKIP.
    if (!tainted && type != SKIP) {
      untaintedUpTo = record.time();
    }
    if (type != SKIP && record.position() > leastPosition) {
      eventTime = record.time();
      eventWall = record.wall();
    }
    wall = type == OPEN || record.position() > leastPosition ? record.wall() : wall;
    leastPosition = record.position();
    return true;
  }

  @Override
  public void heard(int peer, long heardAt, long sentAt) {
    if (peer >= heard.length) {
      heard = Arrays.copyOf(heard, peer + 1 + peer / 8);
    }
    heard[peer] = Math.max(heard[peer], sentAt);
  }

  /** Allows for what is missing between the last record taken in and this time. */
  void closeAt(HistoryCursor cursor, long time) {
    boolean inGap = cursor.type() == SKIP;
    mostPosition = leastPosition;
    if ((inGap || !cursor.hasRecord()) && cursor.timeBefore() < time) {
      missing(cursor, time);
      // Each event takes one tick, which bounds how many are missing.
      long most = leastPosition + time - cursor.timeBefore();
      if (!cursor.isFinal()) {
        mostPosition = inGap ? Math.min(cursor.record.position(), most) : most;
      }
    }
  }

  /** A missing record may be a DAMAGE, unless the SKIP after it says otherwise. */
  private void missing(HistoryCursor cursor, long upTo) {
    missingUpTo = upTo;
    boolean sound =
        cursor.type() == SKIP && !cursor.record.direct() && upTo < cursor.record.argument();
    if (!sound) {
      doubtAt = upTo;
      doubtWall = NO_WALL;
    }
  }
}
