package io.cutwatch.checker.match.changes;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.index.ChangeCursor;
import io.cutwatch.checker.index.ChangeLogs;
import io.cutwatch.checker.index.EventRow;
import io.cutwatch.checker.index.Interest;
import io.cutwatch.checker.index.RereadChanges;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.elimination.Share;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.HistoryFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The events of all processes that can change some flags, merged in an {@link EventOrder}. Each
 * process's events come either from logs, by way of the {@link PendingChanges}, or from one of the
 * {@link HistoryScans}. The logs are the index's, or while it is far behind a rereading's.
 */
public final class MergedEvents {
  /** Beyond so many changes for each stride of the run, they wait in their histories. */
  private static final int MAX_PENDING = 8_192;

  /** Beginning to follow a rereading costs about as much as scanning a pass of it. */
  private static final int PASSES_BETWEEN_TRIES = 8;

  private final Shard shard;
  private final RunIndex run;
  private final List<Interest> followed = new ArrayList<>();
  private final Share share;
  private final EventOrder order;
  private final PendingChanges pending;
  private final HistoryScans scans;
  private final ChangeCursor log;

  /** While it has these, no pending change is from the index's logs. */
  private @Nullable RereadChanges reread;

  private long scansThrough;
  private long followedVersion = -1;
  private long readinessVersion = -1;
  private int lastDrawn;

  public MergedEvents(
      Shard shard, List<Interest> interests, Interest splits, Share share, EventOrder order) {
    this.shard = shard;
    this.share = share;
    run = shard.run();
    this.order = order;
    pending = new PendingChanges(order, run.forPending().newLease());
    scans = new HistoryScans(shard, interests, share, order);
    log = run.changes().newCursor(shard.wake());
    followed.add(splits);
    followed.addAll(interests);
    follow(run.changes(), log);
  }

  private void follow(ChangeLogs logs, ChangeCursor cursor) {
    for (Interest interest : followed) {
      int flag = interest.flag();
      logs.follow(cursor, interest, share.bucketsOf(flag), share.divides(flag));
    }
  }

  void close() {
    pending.clear();
    log.close();
    if (reread != null) {
      reread.cursor.close();
    }
  }

  /** Notices what has been read since the last call. */
  void poll() {
    // First, since a scan that ends would have the changes that it passed come from the logs too.
    if (!followLogs() && pending.hasEarly() && reread == null) {
      pending.arrange(new Change[0]);
    }
    if (!order.isHeldSince(readinessVersion)) {
      readinessVersion = run.watermark().version();
      scans.review();
    }
    if (reread != null) {
      reread.matcherIsAt(pending.hasReady() ? pending.firstTime() : reread.passedTime());
    }
  }

  /** Returns whether the index had read more. Afterwards, all that it has read is queued. */
  private boolean followLogs() {
    if (followedVersion == run.changes().version()) {
      return false;
    }
    boolean missed = followedVersion < 0;
    if (missed) {
      run.all().forEach(process -> scans.expectThrough(process.known()));
    }
    followedVersion = run.changes().version();
    scans.expectThrough(log.latestTime());
    missed |= log.hasMissed();
    share.narrow(log);
    long coming = missed ? 0 : log.unread();
    if (reread != null) {
      scanLogged(new Long2LongHashMap(Long.MAX_VALUE), missed);
    } else if (missed
        || pending.hasAnyOfAbsentees()
        || (pending.hasEarly() && order.isHeldSince(readinessVersion))
        || pending.size() + coming > (long) MAX_PENDING * run.stride()
        || !pending.reserve(coming, log.textBytes())) {
      scanInstead(missed);
    } else if (coming > 0 || pending.hasEarly()) {
      pending.arrange(read(log, (int) coming));
    }
    log.passAll();
    scans.addNewProcesses();
    return true;
  }

  private Change[] read(ChangeCursor cursor, int coming) {
    Change[] added = new Change[coming];
    int count = 0;
    for (cursor.rewind(); cursor.next(); ) {
      EventRow event = cursor.event();
      if (event.type() != HistoryFormat.DAMAGE
          && event.type() != HistoryFormat.RESUME
          && accepts(cursor.timeline(), event.position())) {
        added[count++] = Change.of(run, cursor.timeline(), event);
      }
    }
    return count == added.length ? added : Arrays.copyOf(added, count);
  }

  private boolean accepts(int timeline, long position) {
    if (reread == null) {
      return scans.acceptLogged(timeline, position);
    }
    reread.noteUse(timeline);
    return scans.acceptsFollowed(timeline, position);
  }

  /** Leaves the pending changes, and those in the logs, to scans of their histories. */
  private void scanInstead(boolean missed) {
    Long2LongHashMap firsts = new Long2LongHashMap(Long.MAX_VALUE);
    while (pending.size() > 0) {
      Change change = pending.take();
      firsts.put(change.timeline(), Math.min(firsts.get(change.timeline()), change.position()));
    }
    scanLogged(firsts, missed);
  }

  private void scanLogged(Long2LongHashMap firsts, boolean missed) {
    for (log.rewind(); !missed && scans.hasLogged() && log.next(); ) {
      if (scans.isLogged(log.timeline())) {
        firsts.put(log.timeline(), Math.min(firsts.get(log.timeline()), log.event().position()));
      }
    }
    firsts.forEachLong((timeline, position) -> scans.scanFrom((int) timeline, position));
    if (missed) {
      scans.scanAll();
    }
  }

  private void startFollowing() {
    RereadChanges begun = run.revisit().follow(shard.wake());
    if (begun != null) {
      scanInstead(false);
      follow(begun.logs, begun.cursor);
      scans.follow(begun);
      reread = begun;
    }
  }

  /**
   * Takes what the rereading has listed, or goes back to scans. False if it did neither, and then
   * ends the turn unless a scan can go on.
   */
  private boolean refill(RereadChanges from) {
    boolean goesOn =
        !from.isOver() && !scans.hasEarly() && !scans.hasNothingAfter(from.passedTime());
    if (goesOn && !from.hasNews()) {
      if (!scans.hasReady()) {
        from.matcherIsAt(from.passedTime());
        shard.effort().allow(0);
      }
      return false;
    }
    if (goesOn) {
      share.narrow(from.cursor);
      long coming = from.cursor.unread();
      goesOn = pending.reserve(coming, from.cursor.textBytes());
      if (goesOn) {
        Change[] listed = read(from.cursor, (int) coming);
        scans.passListed(from);
        from.passAll();
        // A pass ends each history with a record beyond its time, maybe far beyond.
        goesOn = pending.arrange(listed, from.passedTime());
      }
    }
    if (!goesOn) {
      reread = null;
      scansThrough = from.isOver() ? 0 : from.timeAfterPasses(PASSES_BETWEEN_TRIES);
      from.cursor.close();
      scans.stopFollowing(pending);
      pending.clear();
    }
    return true;
  }

  /** It counts as ready while it follows a rereading, which brings more at once. */
  boolean hasReady() {
    return reread != null || pending.hasReady() || scans.hasReady();
  }

  boolean hasEarly() {
    return pending.hasEarly() || scans.hasEarly();
  }

  /** Passes up to so many ready events, and returns those of interest. */
  Change[] draw(int most) {
    if (reread != null && !pending.hasReady() && refill(reread)) {
      lastDrawn = 1;
      return new Change[0];
    }
    if (!scans.hasReady()) {
      Change[] batch = pending.draw(most);
      lastDrawn = batch.length;
      return batch;
    }
    List<Change> batch = new ArrayList<>();
    for (lastDrawn = 0; lastDrawn < most && (pending.hasReady() || scans.hasReady()); lastDrawn++) {
      Change change = take();
      if (change != null) {
        batch.add(change);
      }
    }
    if (reread == null && scans.mayFollowAfter(scansThrough)) {
      startFollowing();
    }
    return batch.toArray(Change[]::new);
  }

  /**
   * How many events the last {@link #draw} passed. A refill counts as one, since it moves {@link
   * #through}, and a pending instance is tried again only once something has been passed.
   */
  int lastDrawn() {
    return lastDrawn;
  }

  private @Nullable Change take() {
    return pending.hasReady() && (!scans.hasReady() || pending.firstRank() <= scans.firstRank())
        ? pending.take()
        : scans.take();
  }

  /** Every change of the process up to this time has been taken. */
  long through(Timeline process) {
    followLogs();
    Change first = pending.firstOf(process.number());
    return first == null ? scans.through(process) : first.time() - 1;
  }

  /** Whether the merge has given all that it has to give of the base's cut. It reads no history. */
  boolean hasPassed(Base base) {
    return scans.hasPassed(base, followedVersion >= 0)
        && pending.hasPassed(base)
        && (followedVersion < 0 || hasLogPassed(base));
  }

  private boolean hasLogPassed(Base base) {
    boolean passed = !log.hasMissed();
    for (log.rewind(); passed && log.next(); ) {
      passed =
          log.event().position() > base.cutoff(run.numbered(log.timeline()).history()).position();
    }
    return passed;
  }

  boolean isDrained() {
    return !hasReady() && !hasEarly() && followedVersion == run.changes().version();
  }

  long eventsBehind() {
    followLogs();
    return isDrained()
        ? 0
        : scans.processes().stream().mapToLong(each -> each.eventsAfter(through(each))).sum();
  }

  void save(Saver out) {
    followLogs();
    scans.save(out, pending);
  }

  void load(Loader in) {
    scans.load(in);
  }
}
