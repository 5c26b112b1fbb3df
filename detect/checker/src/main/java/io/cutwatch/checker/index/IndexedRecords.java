package io.cutwatch.checker.index;

import static io.cutwatch.history.HistoryFormat.NO_WALL;
import static io.cutwatch.history.HistoryFormat.SKIP;

import io.cutwatch.checker.base.Cutoff;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.HistoryDecoder;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The records that have been read of one history, found by Lamport time or by position. It is a
 * superclass of {@link Timeline}, not a field, because reading visits every timeline at each tick
 * and a second object would cost a cache miss for each.
 */
public abstract sealed class IndexedRecords permits Timeline {
  /** A long scan looks for a summary this often. */
  private static final int RECEIVES_BETWEEN_SUMMARIES = 512;

  final RunIndex run;
  private final long history;
  private final ReadProgress readProgress;
  private final Blocks blocks;
  private final Summaries summaries;
  final Declarations declared = new Declarations();

  // The history's latest records. Older ones are in its blocks.
  private ReceiveWindow receives;
  private EventWindow events;

  /** The offset at which its last block is to end. */
  private long blockDueAt = Long.MAX_VALUE;

  /** A note has been read, but not yet its event. */
  private boolean noted;

  private boolean opened;
  private boolean direct;
  private long known;
  private long position;
  private long wall;
  private long openedWall = NO_WALL;

  IndexedRecords(RunIndex run, long history) {
    this.run = run;
    this.history = history;
    readProgress =
        new ReadProgress(run.base().length(history, 0), run.base().cutoff(history).offset());
    blocks = new Blocks(run, this);
    summaries = new Summaries(run.scratch(), declared);
    receives = new ReceiveWindow(run.budget(), 0);
    events = new EventWindow(run.budget(), 0, 0, NO_WALL);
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

  /** Where the base's cut lies among the {@link ReadProgress}'s offsets. */
  long cutOffset() {
    return readProgress.place(run.base().cutoff(history).offset());
  }

  /** Where the base's prelude starts among them. That is below 0 only after a trim. */
  long preludeOffset() {
    return cutOffset() - run.base().length(history, 0);
  }

  /** The index has a later base. A reader must see the cut's events as its prelude has them. */
  void trimmed(Cutoff cutoff) {
    blocks.trimmed();
    if (events.position(events.first()) < cutoff.position()) {
      events.dropThrough(cutoff.position());
    }
  }

  /** Frees the scratch that only history before the base's cut needed. */
  void freeTrimmed() {
    blocks.freeTrimmed();
    summaries.freeThrough(run.base().cutoff(history).time());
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

  /** Takes the OPEN record, which ends at this offset. */
  void startRecords(HistoryDecoder open, long endOffset) {
    opened = true;
    openedWall = open.wall();
    direct = open.direct();
    events = new EventWindow(run.budget(), 0, 0, open.wall());
    startBlock(endOffset, open);
  }

  void expectNotedEvent() {
    noted = true;
  }

  void addChange(int type, int flag, Key key, HistoryDecoder record) {
    events.addChange(type, flag, key, record, noted);
    noted = false;
  }

  void addEvent(int type, HistoryDecoder record) {
    events.addEvent(type, record, noted, wall);
    noted = false;
  }

  public long history() {
    return history;
  }

  public boolean isOpened() {
    return opened;
  }

  /** Whether what it heard must be followed further to make a clock. */
  public boolean isDirect() {
    return direct;
  }

  /** Every record up to this time has been read. */
  public long known() {
    return known;
  }

  /** No later event has an earlier wall time than this. */
  public long latestWall() {
    return wall;
  }

  public ReadProgress readProgress() {
    return readProgress;
  }

  public Summaries summaries() {
    return summaries;
  }

  Blocks blocks() {
    return blocks;
  }

  /** Has the receives just up to this time, which must be above 0, and perhaps later ones. */
  public ReceiveWindow receivesBy(long time) {
    if (time > receives.startTime()) {
      return receives;
    }
    receives.noteMiss();
    return blocks.at(time).receives;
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
      if (known[PackedPoint.timeline(peer)]
          < (whole ? Math.min(time, PackedPoint.time(peer)) : time)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Gives at least the latest {@link PackedPoint} word of each sender after one time, up to
   * another.
   */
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
    if (time > start || start == 0) {
      return events;
    }
    events.noteMiss();
    return blocks.at(time).events;
  }

  /** Has the first event or SKIP that goes beyond this position, if there is one. */
  EventWindow eventsAfterPosition(long passed) {
    if (passed >= events.position(events.first())) {
      return events;
    }
    events.noteMiss();
    return blocks.after(passed).events;
  }

  /** How many events have been read, or skipped in gaps. */
  public long position() {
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

  public @Nullable String noteAt(long eventTime) {
    EventWindow window = eventsBy(eventTime);
    return window.hasNote(window.lastBy(eventTime)) ? blocks.at(eventTime).noteAt(eventTime) : null;
  }

  void save(Saver out) {
    out.put(opened).put(direct).put(known).put(position).put(wall).put(openedWall);
    readProgress.save(out);
    blocks.save(out.put(blockDueAt).put(noted));
    summaries.save(out);
  }

  void load(Loader in) {
    opened = in.nextBoolean();
    direct = in.nextBoolean();
    known = in.nextLong();
    position = in.nextLong();
    wall = in.nextLong();
    openedWall = in.nextLong();
    readProgress.load(in);
    blockDueAt = in.nextLong();
    noted = in.nextBoolean();
    blocks.load(in);
    // The entries of a vector clock are recorded before the event that they belong to.
    long lastReceive = direct || !opened ? known : known + 1;
    summaries.load(in, lastReceive);
    receives = new ReceiveWindow(run.budget(), lastReceive);
    events = new EventWindow(run.budget(), known, position, opened ? wall : NO_WALL);
  }
}
