package io.cutwatch.checker.index;

import static io.cutwatch.probe.internal.HistoryFormat.DAMAGE;
import static io.cutwatch.probe.internal.HistoryFormat.FLAG;
import static io.cutwatch.probe.internal.HistoryFormat.GAP;
import static io.cutwatch.probe.internal.HistoryFormat.LOWER;
import static io.cutwatch.probe.internal.HistoryFormat.LOWER_KEY;
import static io.cutwatch.probe.internal.HistoryFormat.MARK;
import static io.cutwatch.probe.internal.HistoryFormat.MARK_ALIVE;
import static io.cutwatch.probe.internal.HistoryFormat.OPEN;
import static io.cutwatch.probe.internal.HistoryFormat.OPEN_SCRIPTED;
import static io.cutwatch.probe.internal.HistoryFormat.PEER;
import static io.cutwatch.probe.internal.HistoryFormat.RAISE;
import static io.cutwatch.probe.internal.HistoryFormat.RAISE_KEY;
import static io.cutwatch.probe.internal.HistoryFormat.RESTART;
import static io.cutwatch.probe.internal.HistoryFormat.RESUME;
import static io.cutwatch.probe.internal.HistoryFormat.SKIP;
import static io.cutwatch.probe.internal.HistoryFormat.TAINT;
import static io.cutwatch.probe.internal.HistoryFormat.UNSTAMPED;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.CorruptHistoryException;
import io.cutwatch.history.Death;
import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.probe.internal.HistoryFormat;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a checker knows of one history. It exists as soon as any stamp names the history, and has a
 * process name once its first record has been read. Times are Lamport times.
 */
public final class Timeline {
  private final RunIndex run;
  private final long history;
  private final int number;
  private final Supply supply = new Supply();
  private final Breaks breaks;
  private final HistoryDecoder record = new HistoryDecoder();
  private final Blocks blocks;

  private String process = "";
  private boolean opened;
  private boolean scripted;
  private boolean direct;
  private boolean ended;
  private long known;
  private long position;
  private long wall;
  private long unstamped;

  /** While it has ended: when its process was found dead. */
  private long deadBy;

  /** For each flag, how often it was raised, then how often lowered. */
  private long[] changes = {};

  Timeline(RunIndex run, long history, int number) {
    this.run = run;
    this.history = history;
    this.number = number;
    breaks = new Breaks(run.scratch());
    blocks = new Blocks(run, history, number);
  }

  /**
   * Loads what {@link #readMore} will need into the processor's cache, which is cold again at each
   * tick. In a short loop over many timelines, the misses overlap. The result means nothing.
   */
  long touch() {
    return known + changes.length + record.time() + record.offset() + blocks.touch();
  }

  /** Reads the next unread bytes, as many as fit the buffer. */
  void readMore(byte[] buffer) {
    int length = (int) Math.min(buffer.length, supply.unreadBytes());
    blocks.prefetch(length);
    run.source().read(history, supply.readBytes(), buffer, length);
    record.feed(buffer, 0, length);
    Frontier frontier = run.frontier();
    int accepted = 0;
    long wallBefore = record.wall();
    try {
      for (int type = record.next(); type != HistoryDecoder.INCOMPLETE; type = record.next()) {
        if (type == HistoryDecoder.HEARD) {
          frontier.heard(blocks.addHeard(record), record.sentAt(), number, record.heardAt());
        } else {
          take(type, blocks.add(type, record, wallBefore), wallBefore);
          wallBefore = record.wall();
        }
        if (type != SKIP) {
          blocks.addReceives(record, frontier);
        }
        accepted = record.offset();
        known = record.time();
        // Positions jump at a SKIP, and must be consecutive within a block.
        if (blocks.tailIsFull() || type == SKIP) {
          blocks.startBlock(supply.readBytes() + accepted, record);
        }
      }
    } catch (CorruptHistoryException e) {
      supply.corrupt(String.valueOf(e.getMessage()));
      // A record that was refused is no sign of life.
      record.resume(record.direct(), known, positionAt(known), wallBefore);
    }
    supply.advance(accepted, length);
    position = record.position();
    wall = record.wall();
    frontier.readThrough(number, known);
  }

  private void take(int type, int flag, long wallBefore) {
    switch (type) {
      case OPEN -> {
        process = record.text();
        opened = true;
        direct = record.direct();
        scripted = (record.argument() & OPEN_SCRIPTED) != 0;
        blocks.open(record.offset(), record);
        run.opened(this);
      }
      case PEER -> blocks.addPeer(run.timeline(record.id()).number());
      case FLAG -> blocks.addFlag(run.flagNames().declare(record.text()));
      case RAISE, RAISE_KEY -> {
        if (changeCount(flag, true) == 0) {
          run.firstRaises().add(new RunIndex.FirstRaise(this, flag, record.time()));
        }
        count(flag, true);
      }
      case LOWER, LOWER_KEY -> count(flag, false);
      case DAMAGE -> breaks.damaged(record.time(), record.wall());
      case TAINT -> breaks.taint(record.time());
      case GAP, RESUME, RESTART -> {
        if (type == RESTART) {
          noteDeath(wallBefore);
        }
        breaks.split(record.time(), type);
        run.noteHole(breaks.firstHole());
        ended = false;
      }
      case SKIP -> breaks.skippedTo(record.time());
      case MARK -> {
        if (record.argument() != MARK_ALIVE) {
          ended = true;
          deadBy = record.deadBy();
        }
      }
      case UNSTAMPED -> unstamped += record.argument();
      default -> {
        // A note goes with its event.
      }
    }
  }

  /** A live process that nobody sealed was found dead by its successor. A trace hides nothing. */
  private void noteDeath(long lastSeenWall) {
    long foundWall = ended ? Math.min(deadBy, record.wall()) : record.wall();
    if (!scripted && foundWall > lastSeenWall) {
      breaks.died(record.time(), foundWall);
    }
  }

  private void count(int flag, boolean raised) {
    int index = 2 * flag + (raised ? 0 : 1);
    if (index >= changes.length) {
      changes = Arrays.copyOf(changes, index + 1);
    }
    changes[index]++;
  }

  public long changeCount(int flag, boolean raised) {
    int index = 2 * flag + (raised ? 0 : 1);
    return index < changes.length ? changes[index] : 0;
  }

  /** Whether it has declared the name with this plain flag. */
  public boolean declares(int flag) {
    return blocks.hasFlag(flag);
  }

  public long history() {
    return history;
  }

  /** Its place among the run's timelines, from 0. */
  public int number() {
    return number;
  }

  /** Whether it was played from a trace or a log. */
  public boolean isScripted() {
    return scripted;
  }

  public boolean isOpened() {
    return opened;
  }

  public String process() {
    return process;
  }

  public String describe() {
    return opened ? process : "history " + HistoryIds.format(history);
  }

  /** Whether what it heard must be followed further to make a clock. */
  public boolean isDirect() {
    return direct;
  }

  /** Every record up to this time has been read. */
  public long known() {
    return known;
  }

  /** The process has closed or died, though it may yet restart. */
  public boolean hasEnded() {
    return ended;
  }

  /** The history has ended for good, so its open intervals have no ending event. */
  public boolean isFinal() {
    return ended && supply.isReadToListedEnd() && !run.frontier().isBehind(number);
  }

  /** All that has been read of it is its base's prelude. */
  public boolean isAllTrimmed() {
    return supply.readBytes() <= run.base().length(history, 0);
  }

  /** Nothing beyond {@link #known} will ever be read. */
  public boolean isSpent() {
    return lossCause() != null
        ? supply.unreadBytes() == 0 && !isAwaited()
        : ended && supply.isReadToListedEnd();
  }

  /** The cluster has more of it than has come here: its host says so or, if it is lost, a store. */
  public boolean isAwaited() {
    return lossCause() == null ? supply.lacksListed() : supply.lacks(run.storedLength(history));
  }

  /** Why the rest will never be read, if that is so. */
  public @Nullable String lossCause() {
    String cause = supply.lossCause();
    return cause != null || supply.isListed() ? cause : run.lossOfUnlisted(this);
  }

  public long lastAliveWall() {
    return ended || scripted ? wall : Math.max(wall, supply.lastSighting());
  }

  /** No later event has an earlier wall time than this. */
  public long latestWall() {
    return wall;
  }

  public long unstamped() {
    return unstamped;
  }

  public Supply supply() {
    return supply;
  }

  public Blocks blocks() {
    return blocks;
  }

  public Breaks breaks() {
    return breaks;
  }

  /** How many events there are up to this time; inside a gap, how many before the gap. */
  public long positionAt(long time) {
    Block block = blocks.at(time + 1);
    return block.start.position() + block.eventsThrough(time);
  }

  public long eventsAfter(long time) {
    return time >= known ? 0 : position - positionAt(time);
  }

  /** The time of the event after so many; if that is lost or unread, the least possible. */
  public long timeAfter(long passed) {
    Block block = blocks.after(passed);
    long event = passed - block.start.position();
    if (event < block.eventCount()) {
      return block.time((int) event);
    }
    return block.isLast() ? known + 1 : block.startTime() + 1;
  }

  /** The wall time of the last event at or before this time, or a later one that it had reached. */
  public long wallAt(long time) {
    Block block = blocks.at(time);
    int count = block.eventsThrough(time);
    return count == 0 ? block.start.wall() : block.wall(count - 1);
  }

  /** The last moment at which what the event at this time ends is known to have held. */
  public long lastAliveBefore(long eventTime) {
    Block block = blocks.at(eventTime);
    int count = block.eventsThrough(eventTime);
    return count == 0 ? block.start.wall() : block.lastAlive(count - 1);
  }

  /** The last moment at which what the event at this time ends may have held. */
  public long endsBy(long eventTime) {
    return Math.max(lastAliveBefore(eventTime), breaks.deadBy(eventTime));
  }

  /**
   * The death before the restart at this time or, for a time after {@link #known}, at the end of
   * the history. Null if there is none, or if its moment is known exactly.
   */
  public @Nullable Death deathBefore(long time) {
    if (time > known) {
      return ended && deadBy > wall ? new Death(wall, deadBy) : null;
    }
    long foundWall = breaks.deadBy(time);
    return foundWall == HistoryFormat.NO_WALL ? null : new Death(lastAliveBefore(time), foundWall);
  }

  public @Nullable String noteAt(long eventTime) {
    Block block = blocks.at(eventTime);
    return block.note(block.eventsThrough(eventTime) - 1);
  }

  void save(Saver out) {
    out.put(opened).put(process).put(scripted).put(ended).put(known).put(unstamped);
    out.put(direct).put(position).put(wall).put(deadBy);
    out.put(changes, changes.length);
    supply.save(out);
    breaks.save(out);
    blocks.save(out);
  }

  void load(Loader in) {
    opened = in.nextBoolean();
    process = in.nextText();
    scripted = in.nextBoolean();
    ended = in.nextBoolean();
    known = in.nextLong();
    unstamped = in.nextLong();
    direct = in.nextBoolean();
    position = in.nextLong();
    wall = in.nextLong();
    deadBy = in.nextLong();
    changes = in.nextLongs();
    supply.load(in);
    breaks.load(in);
    if (opened) {
      record.resume(direct, known, position, wall);
    }
    blocks.load(in, supply.readBytes());
  }
}
