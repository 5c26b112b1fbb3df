package io.cutwatch.checker.index;

import io.cutwatch.checker.index.RunIndex.FirstRaise;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.model.HistoryIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a checker knows of one history. It exists as soon as any stamp names the history, and has a
 * process name once its first record has been read. Times are Lamport times.
 */
public abstract class Timeline {
  final RunIndex run;
  private final long history;
  private final int number;
  private final Supply supply = new Supply();
  private final Breaks breaks;

  String process = "";
  boolean opened;
  boolean scripted;
  boolean direct;
  boolean ended;
  long known;
  long position;
  long wall;
  long unstamped;

  /** For each flag, how often it was raised, then how often lowered. */
  long[] changes = {};

  final List<FirstRaise> firstRaises = new ArrayList<>(0);

  protected Timeline(RunIndex run, long history, int number) {
    this.run = run;
    this.history = history;
    this.number = number;
    breaks = new Breaks(run.scratch());
  }

  void count(int flag, boolean raised, long more) {
    int index = 2 * flag + (raised ? 0 : 1);
    if (index >= changes.length) {
      changes = Arrays.copyOf(changes, index + 1);
    }
    changes[index] += more;
  }

  public long changeCount(int flag, boolean raised) {
    int index = 2 * flag + (raised ? 0 : 1);
    return index < changes.length ? changes[index] : 0;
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

  /** How many events there are up to {@link #known}. */
  public long position() {
    return position;
  }

  public long unstamped() {
    return unstamped;
  }

  public Supply supply() {
    return supply;
  }

  public abstract Blocks blocks();

  /** The same blocks, though perhaps without what they heard. */
  protected Blocks events() {
    return blocks();
  }

  public Breaks breaks() {
    return breaks;
  }

  /** How many events there are up to this time; inside a gap, how many before the gap. */
  public long positionAt(long time) {
    Block block = events().at(time + 1);
    return block.start.position() + block.eventsThrough(time);
  }

  public long eventsAfter(long time) {
    return time >= known ? 0 : position - positionAt(time);
  }

  /** The time of the event after so many; if that is lost or unread, the least possible. */
  public long timeAfter(long passed) {
    Block block = events().after(passed);
    long event = passed - block.start.position();
    if (event < block.eventCount()) {
      return block.time((int) event);
    }
    return block.isLast() ? known + 1 : block.startTime() + 1;
  }

  /** The wall time of the last event at or before this time, or a later one that it had reached. */
  public long wallAt(long time) {
    Block block = events().at(time);
    int count = block.eventsThrough(time);
    return count == 0 ? block.start.wall() : block.wall(count - 1);
  }

  /** The last moment at which what the event at this time ends is known to have held. */
  public long lastAliveBefore(long eventTime) {
    Block block = events().at(eventTime);
    int count = block.eventsThrough(eventTime);
    return count == 0 ? block.start.wall() : block.lastAlive(count - 1);
  }

  public @Nullable String noteAt(long eventTime) {
    Block block = events().at(eventTime);
    return block.note(block.eventsThrough(eventTime) - 1);
  }

  void save(Saver out) {
    out.put(opened).put(process).put(scripted).put(ended).put(known).put(unstamped);
    out.put(direct).put(position).put(wall);
    out.put(changes, changes.length);
    supply.save(out);
    breaks.save(out);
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
    changes = in.nextLongs();
    supply.load(in);
    breaks.load(in);
  }

  /** Whether it may have declared the name with this plain flag. */
  public boolean declares(int flag) {
    return true;
  }
}
