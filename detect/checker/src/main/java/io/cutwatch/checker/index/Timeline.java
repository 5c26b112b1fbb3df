package io.cutwatch.checker.index;

import static io.cutwatch.probe.internal.HistoryFormat.DAMAGE;
import static io.cutwatch.probe.internal.HistoryFormat.FLAG;
import static io.cutwatch.probe.internal.HistoryFormat.GAP;
import static io.cutwatch.probe.internal.HistoryFormat.LOWER;
import static io.cutwatch.probe.internal.HistoryFormat.LOWER_KEY;
import static io.cutwatch.probe.internal.HistoryFormat.MARK;
import static io.cutwatch.probe.internal.HistoryFormat.MARK_ALIVE;
import static io.cutwatch.probe.internal.HistoryFormat.NOTE;
import static io.cutwatch.probe.internal.HistoryFormat.NO_WALL;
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
import io.cutwatch.history.Death;
import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.model.HistoryIds;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What a checker knows of one history. It exists as soon as any stamp names the history, and has a
 * process name once its first record has been read. Times are Lamport times.
 */
public final class Timeline {
  /** A long scan looks for a summary this often. */
  private static final int RECEIVES_BETWEEN_SUMMARIES = 512;

  private static final int MAX_TOUCHED_WORDS = 256;

  private final RunIndex run;
  private final long history;
  private final int number;
  private final Supply supply;
  private final Breaks breaks;
  private final Blocks blocks;
  private final Summaries summaries;
  final Declarations declared = new Declarations();

  // Its latest records. Older ones are in its blocks.
  private ReceiveWindow receives;
  private EventWindow events;

  /** The offset at which its last block is to end. */
  private long blockDueAt = Long.MAX_VALUE;

  /** A note has been read, but not yet its event. */
  private boolean noted;

  private String process = "";
  private boolean opened;
  private boolean scripted;
  private boolean direct;
  private boolean ended;
  private long known;
  private long position;
  private long wall;
  private long openedWall = NO_WALL;
  private long unstamped;

  /** While it has ended: when its process was found dead. */
  private long deadBy;

  /** For each flag, how often it was raised, then how often lowered. */
  private long[] changes = {};

  Timeline(RunIndex run, long history, int number) {
    this.run = run;
    this.history = history;
    this.number = number;
    supply = new Supply(run.base().length(history, 0), run.base().cutoff(history).offset());
    breaks = new Breaks(run.scratch());
    blocks = new Blocks(run, this);
    summaries = new Summaries(run.scratch(), declared);
    receives = new ReceiveWindow(run.budget(), 0);
    events = new EventWindow(run.budget(), 0, 0, NO_WALL);
  }

  /**
   * Loads what reading will need into the processor's cache, which is cold again at each tick. In a
   * short loop over many timelines, the misses overlap. The result means nothing.
   */
  long touch(int comingBytes) {
    // A receive takes about three bytes, and two words.
    int words = Math.min(MAX_TOUCHED_WORDS, comingBytes * 2 / 3);
    return supply.readBytes() + declared.peers.length + receives.touchAhead(words) + events.touch();
  }

  /** Has the decoder go on from the last record that was read. */
  void resume(HistoryDecoder record) {
    if (opened) {
      record.resume(direct, known, position, wall);
    } else {
      record.reset();
    }
  }

  /** Every record up to the decoder's has been taken. One that was refused is no sign of life. */
  void reached(HistoryDecoder record) {
    known = record.time();
    position = record.position();
    wall = record.wall();
  }

  boolean isBlockDue(long offset) {
    return offset >= blockDueAt;
  }

  /** A note stays with its event, and so do the entries of a vector clock. */
  void startBlockIfWhole(long offset, HistoryDecoder record) {
    if (!noted && receives.time(receives.end() - 1) <= known) {
      startBlock(offset, record);
      summaries.addIfDue(offset, known, run.recordsRead());
    }
  }

  private void startBlock(long offset, HistoryDecoder record) {
    blocks.start(offset, record);
    blockDueAt = offset + Blocks.BYTES;
  }

  /** Takes any record but a receive. It ends at this offset. */
  void take(int type, HistoryDecoder record, long endOffset) {
    switch (type) {
      case RAISE, LOWER, RAISE_KEY, LOWER_KEY -> change(type, record);
      case OPEN -> open(record, endOffset);
      case PEER -> declared.addPeer(run.timeline(record.id()).number());
      case FLAG -> declared.addFlag(run.flagNames().declare(record.text()));
      case NOTE -> noted = true;
      case DAMAGE -> {
        addEvent(type, record);
        breaks.damaged(record.time(), record.wall());
      }
      case TAINT -> breaks.taint(record.time());
      case GAP, RESUME, RESTART -> split(type, record);
      case SKIP -> {
        events.addSkip(record);
        breaks.skippedTo(record.time());
      }
      case MARK -> {
        if (record.argument() != MARK_ALIVE) {
          setEnded(true);
          deadBy = record.deadBy();
        }
      }
      case UNSTAMPED -> unstamped += record.argument();
      default -> throw new IllegalArgumentException("no record has type " + type);
    }
  }

  private void open(HistoryDecoder record, long endOffset) {
    process = record.text();
    opened = true;
    openedWall = record.wall();
    direct = record.direct();
    scripted = (record.argument() & OPEN_SCRIPTED) != 0;
    events = new EventWindow(run.budget(), 0, 0, record.wall());
    startBlock(endOffset, record);
    run.opened(this);
  }

  private void change(int type, HistoryDecoder record) {
    int flag = declared.flag(type, record.argument());
    boolean raised = type == RAISE || type == RAISE_KEY;
    events.addChange(type, flag, record, noted);
    noted = false;
    if (raised && changeCount(flag, true) == 0) {
      run.raisedFirst(new RunIndex.FirstRaise(this, flag, record.time()));
    }
    count(flag, raised);
  }

  private void addEvent(int type, HistoryDecoder record) {
    events.addEvent(type, record, noted, wall);
    noted = false;
  }

  private void split(int type, HistoryDecoder record) {
    addEvent(type, record);
    if (type == RESTART) {
      noteDeath(record);
    }
    breaks.split(record.time(), type);
    run.noteHole(breaks.firstHole());
    setEnded(false);
  }

  private void setEnded(boolean now) {
    if (ended != now) {
      ended = now;
      run.countEnded(now ? 1 : -1);
    }
  }

  /** A live process that nobody sealed was found dead by its successor. A trace hides nothing. */
  private void noteDeath(HistoryDecoder restart) {
    long foundWall = ended ? Math.min(deadBy, restart.wall()) : restart.wall();
    if (!scripted && foundWall > wall) {
      breaks.died(restart.time(), foundWall);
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
    return declared.hasFlag(flag);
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

  public Summaries summaries() {
    return summaries;
  }

  Blocks blocks() {
    return blocks;
  }

  public Breaks breaks() {
    return breaks;
  }

  /** Has the receives just up to this time, which must be above 0, and perhaps later ones. */
  public ReceiveWindow receivesBy(long time) {
    return time > receives.startTime() ? receives : blocks.at(time).receives;
  }

  /** The first time that the window {@link #receivesBy} this one lacks, or 0 if it is the last. */
  public long nextWindowAfter(long time) {
    long end = time > receives.startTime() ? known : blocks.at(time).extent.endTime();
    return end >= known ? 0 : end + 1;
  }

  public int peerCount() {
    return declared.peerCount;
  }

  /**
   * Whether nothing that it had heard by this time is later than these times, which are indexed by
   * timeline. It looks at no record, only at its peers.
   */
  public boolean heardNothingBeyond(long time, long[] known) {
    // The peers' times leave out what was read before a snapshot was loaded.
    boolean whole = summaries.hasWholeVector();
    for (int i = 0; i < declared.peerCount; i++) {
      long peer = declared.peers[i];
      if (known[Heard.timeline(peer)] < (whole ? Math.min(time, Heard.time(peer)) : time)) {
        return false;
      }
    }
    return true;
  }

  /** Gives at least the latest {@link Heard} word of each sender after one time, up to another. */
  public void forEachReceive(long after, long through, LongConsumer action) {
    for (long time = through; time > after; ) {
      ReceiveWindow window = receivesBy(time);
      long next = window.lastBy(time);
      long stop = Math.max(window.first(), next - RECEIVES_BETWEEN_SUMMARIES);
      for (; next > window.first() && window.time(next) > after; next--) {
        if (next <= stop && window.time(next) < window.time(next + 1)) {
          break;
        }
        action.accept(window.heard(next));
      }
      long rest = window.time(next);
      long summarised = rest > after ? summaries.read(rest, time, action) : Summaries.NONE;
      time = summarised == Summaries.NONE ? rest : Math.min(rest, summarised);
    }
  }

  ReceiveWindow recentReceives() {
    return receives;
  }

  EventWindow recentEvents() {
    return events;
  }

  /** Has the last event at or before this time, or else starts with the state after that. */
  private EventWindow eventsBy(long time) {
    long start = events.time(events.first());
    return time > start || start == 0 ? events : blocks.at(time).events;
  }

  /** Has the first event or SKIP that goes beyond this position, if there is one. */
  EventWindow eventsAfterPosition(long passed) {
    return passed >= events.position(events.first()) ? events : blocks.after(passed).events;
  }

  /** How many events have been read, or skipped in gaps. */
  long position() {
    return position;
  }

  /** How many events there are up to this time; inside a gap, how many before the gap. */
  public long positionAt(long time) {
    if (time >= known) {
      return position;
    }
    EventWindow window = eventsBy(time);
    return window.position(window.lastBy(time));
  }

  public long eventsAfter(long time) {
    return position - positionAt(time);
  }

  /** The time of the event after so many; if that is lost or unread, the least possible. */
  public long timeAfter(long passed) {
    if (passed >= position) {
      return known + 1;
    }
    EventWindow window = eventsAfterPosition(passed);
    long last = window.firstBeyond(passed) - 1;
    return window.type(last + 1) == SKIP ? window.time(last) + 1 : window.time(last + 1);
  }

  /** The wall time of the last event at or before this time, or a later one that it had reached. */
  public long wallAt(long time) {
    if (time == 0) {
      return openedWall;
    }
    EventWindow window = eventsBy(time);
    return window.wall(window.lastBy(time));
  }

  /** The last moment at which what the event at this time ends is known to have held. */
  public long lastAliveBefore(long eventTime) {
    EventWindow window = eventsBy(eventTime);
    return window.lastAlive(window.lastBy(eventTime));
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
    return foundWall == NO_WALL ? null : new Death(lastAliveBefore(time), foundWall);
  }

  public @Nullable String noteAt(long eventTime) {
    EventWindow window = eventsBy(eventTime);
    return window.hasNote(window.lastBy(eventTime)) ? blocks.at(eventTime).noteAt(eventTime) : null;
  }

  void save(Saver out) {
    out.put(opened).put(process).put(scripted).put(ended).put(known).put(unstamped);
    out.put(direct).put(position).put(wall).put(openedWall).put(deadBy);
    out.put(changes, changes.length);
    supply.save(out);
    breaks.save(out);
    blocks.save(out.put(blockDueAt).put(noted));
    summaries.save(out);
    run.frontier().save(out, number);
  }

  void load(Loader in) {
    opened = in.nextBoolean();
    process = in.nextText();
    scripted = in.nextBoolean();
    setEnded(in.nextBoolean());
    known = in.nextLong();
    unstamped = in.nextLong();
    direct = in.nextBoolean();
    position = in.nextLong();
    wall = in.nextLong();
    openedWall = in.nextLong();
    deadBy = in.nextLong();
    changes = in.nextLongs();
    supply.load(in);
    breaks.load(in);
    blockDueAt = in.nextLong();
    noted = in.nextBoolean();
    blocks.load(in);
    // The entries of a vector clock are recorded before the event that they belong to.
    long lastReceive = direct || !opened ? known : known + 1;
    summaries.load(in, lastReceive);
    run.frontier().load(in, number);
    run.frontier().readThrough(number, known);
    receives = new ReceiveWindow(run.budget(), lastReceive);
    run.frontier().setReceives(number, receives);
    events = new EventWindow(run.budget(), known, position, opened ? wall : NO_WALL);
  }
}
