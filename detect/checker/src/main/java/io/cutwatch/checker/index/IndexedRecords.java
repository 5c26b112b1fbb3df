package io.cutwatch.checker.index;

import static io.cutwatch.history.HistoryFormat.NO_WALL;
import static io.cutwatch.history.HistoryFormat.SKIP;

import io.cutwatch.checker.base.Cutoff;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.HistoryDecoder;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The records that have been read of one history, found by Lamport time or by position. */
public abstract sealed class IndexedRecords extends RecordState permits Timeline {
  /** A long scan looks for a summary this often. */
  private static final int RECEIVES_BETWEEN_SUMMARIES = 512;

  final RunIndex run;
  final DeclaredFlags flags;
  private final long history;
  private final ReadProgress readProgress;
  private final Blocks blocks;
  private final Summaries summaries;
  // The events up to here are read from the blocks: they were trimmed, or read before a snapshot.
  private long blocksTime;
  private long blocksPosition;

  private long openedWall = NO_WALL;

  /** The peer that {@link #heardNothingBeyond} looks at first. Any thread may set it. */
  private int lastNewsBringer;

  IndexedRecords(RunIndex run, long history, int number) {
    super(run.tables().indexed, number);
    flags = run.tables().flags[number];
    this.run = run;
    this.history = history;
    readProgress =
        new ReadProgress(
            run.tables(),
            number,
            run.base().length(history, 0),
            run.base().cutoff(history).offset());
    blocks = new Blocks(run, this);
    summaries = new Summaries(run.scratch(), declared);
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
    blocksTime = Math.max(blocksTime, cutoff.time());
    blocksPosition = Math.max(blocksPosition, cutoff.position());
  }

  /** Frees the scratch that only history before the base's cut needed. */
  void freeTrimmed() {
    blocks.freeTrimmed();
    summaries.freeThrough(run.base().cutoff(history).time());
  }

  /** Takes the OPEN record, which ends at this offset. */
  void startRecords(HistoryDecoder open, long endOffset) {
    openedWall = open.wall();
    blocks.start(new Block.Start(endOffset, open.time(), open.position(), open.wall()));
  }

  /** The encoders' state of the history. It is the same as this while no pass is ahead. */
  private RecordState encoded() {
    return new RecordState(run.tables().encoded, number());
  }

  /** Moves its peers from the heap to the scratch. For this and the next, no pass may be ahead. */
  void shelvePeers() {
    summaries.savePeersWithTimes();
    encoded().declared.shelvePeers(peerCount());
    run.tables().mirror(number());
  }

  void unshelvePeers(long[] peers) {
    encoded().declared.unshelvePeers(peers);
    run.tables().mirror(number());
  }

  void declareFlag(int flag) {
    long before = flags.heapBytes();
    flags.add(flag);
    run.countFlagBytes(flags.heapBytes() - before);
  }

  public long history() {
    return history;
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

  public int peerCount() {
    return declared.peerCount();
  }

  private long peerWord(int peer) {
    return declared.isShelved() ? summaries.shelvedPeer(peer) : declared.peerWord(peer);
  }

  /**
   * Whether nothing that it had heard by this time is later than these times, which are indexed by
   * timeline. It looks at no record, only at its peers.
   */
  public boolean heardNothingBeyond(long time, long[] known) {
    // The peers' times leave out what was read before a snapshot was loaded. An encoder may be
    // raising them, which can only turn a yes into a no.
    boolean whole = summaries.hasWholeVector();
    int count = declared.peerCount();
    for (int left = count, i = lastNewsBringer; left > 0; left--, i++) {
      i = i < count ? i : 0;
      long peer = peerWord(i);
      if (known[PackedPoint.timeline(peer)]
          < (whole ? Math.min(time, PackedPoint.time(peer)) : time)) {
        lastNewsBringer = i;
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
    var receives = new Receives(run);
    for (long time = through; time > after; ) {
      receives.read(number(), after, time, RECEIVES_BETWEEN_SUMMARIES);
      int next = 0;
      for (; next < receives.size() && receives.time(next) > after; next++) {
        action.accept(receives.heard(next));
      }
      long rest = receives.time(next);
      long summarised = rest > after ? summaries.read(rest, time, action) : Summaries.NONE;
      time = summarised == Summaries.NONE ? rest : Math.min(rest, summarised);
    }
  }

  /**
   * The {@link PackedPoint} word of the sender of its last receive after one time and up to
   * another, if it has one.
   */
  public OptionalLong lastReceive(long after, long through) {
    var receives = new Receives(run);
    for (long time = through; time > after; time = receives.rest()) {
      receives.read(number(), after, time, 1);
      if (receives.size() > 0 && receives.time(0) > after) {
        return OptionalLong.of(receives.heard(0));
      }
    }
    return OptionalLong.empty();
  }

  /**
   * The time up to which it has at most a few hundred receives after this one, which is below
   * {@link #known}.
   */
  public long soonAfter(long time) {
    return blocks.extentAt(time + 1).endTime();
  }

  /** At the last entry by this time, or at a SKIP with the state after that. */
  private EventRow stateBy(long time) {
    EventRow found = stateInLogs(time);
    return found != null ? found : blocks.at(time).eventBy(time);
  }

  private @Nullable EventRow stateInLogs(long time) {
    if (time <= 0) {
      return EventRow.ofState(0, 0, openedWall);
    }
    PageLog again = run.revisit().logWith(number(), time + 1);
    EventRow found = again == null ? null : again.rows.events.stateBy(number(), time, openedWall);
    if (found == null && time > blocksTime) {
      found = run.log().rows.events.stateBy(number(), time, openedWall);
    }
    return found;
  }

  /** At the event of this time. */
  private EventRow eventAt(long time) {
    EventRow state = stateBy(time);
    return state.type() == SKIP && state.time() > 0 ? blocks.at(time).eventBy(time) : state;
  }

  /**
   * A few entries, from the first event or SKIP that goes beyond this position. There must be one.
   * It may leave out changes that the filter does not admit.
   */
  EventRow copyEventsBeyond(long passed, FlagFilter filter) {
    EventRow found = copyFromLogs(passed, filter);
    return found != null ? found : copyFromBlock(passed, filter);
  }

  @Nullable EventRow copyFromLogs(long passed, FlagFilter filter) {
    EventRow found = run.revisit().copyEventsBeyond(number(), passed, filter);
    if (found == null && passed >= blocksPosition) {
      found = run.log().rows.events.copyBeyond(number(), passed, filter);
    }
    return found;
  }

  EventRow copyFromBlock(long passed, FlagFilter filter) {
    return blocks.after(passed).copyBeyond(passed, filter);
  }

  /** How many events there are up to this time; inside a gap, how many before the gap. */
  public long positionAt(long time) {
    return hasNoEventAfter(time) ? position() : stateBy(time).position();
  }

  private boolean hasNoEventAfter(long time) {
    return time >= lastEntryTime() && (time > blocksTime || time >= known());
  }

  /** An estimate, since a checker that is behind must not wait for the store to say how far. */
  public long eventsAfter(long time) {
    if (hasNoEventAfter(time)) {
      return 0;
    }
    EventRow found = stateInLogs(time);
    if (found != null) {
      return position() - found.position();
    }
    Block.Extent block = blocks.extentAt(time);
    double passed = Math.min(1, (time - block.time()) / (block.endTime() - block.time() + 1.0));
    return position()
        - block.position()
        - (long) (passed * (block.endPosition() - block.position()));
  }

  /** The time of the event after so many; if that is lost or unread, the least possible. */
  public long timeAfter(long passed) {
    if (passed >= position()) {
      return known() + 1;
    }
    EventRow next = copyEventsBeyond(passed, FlagFilter.ALL);
    return next.type() == SKIP ? timeBeforeSkip(passed, next.time()) + 1 : next.time();
  }

  /** That of the last entry up to this position, given that of the SKIP which goes beyond it. */
  private long timeBeforeSkip(long passed, long skipTime) {
    EventRow reaching = passed == 0 ? null : copyEventsBeyond(passed - 1, FlagFilter.ALL);
    long reachedAt = reaching != null && reaching.position() == passed ? reaching.time() : 0;
    return Math.max(reachedAt, stateBy(skipTime - 1).time());
  }

  /** The wall time of the last event at or before this time, or a later one that it had reached. */
  public long wallAt(long time) {
    return stateBy(time).wall();
  }

  /** The last moment at which what the event at this time ends is known to have held. */
  public long lastAliveBefore(long eventTime) {
    return eventAt(eventTime).lastAlive();
  }

  public @Nullable String noteAt(long eventTime) {
    boolean hasNote = mayHaveNote(eventTime) && eventAt(eventTime).hasNote();
    return hasNote ? blocks.at(eventTime).noteAt(eventTime) : null;
  }

  @Override
  void save(Saver out) {
    super.save(out.put(openedWall));
    readProgress.save(out);
    blocks.save(out);
    summaries.save(out);
    flags.save(out);
    run.frontier().save(out, number());
  }

  @Override
  void load(Loader in) {
    openedWall = in.nextLong();
    super.load(in);
    readProgress.load(in);
    blocks.load(in);
    RecordState encoded = encoded();
    encoded.copyFrom(this);
    encoded.declared.band().summaryMarks()[2 * Band.slotOf(number())] = blockStart();
    // The entries of a vector clock are recorded before the event that they belong to.
    summaries.load(in, encoded.declared, isDirect() || !isOpened() ? known() : known() + 1);
    flags.load(in);
    run.countFlagBytes(flags.heapBytes());
    IntStream.range(0, flags.count()).map(flags::flag).forEach(encoded.declared::addFlag);
    run.tables().mirror(number());
    blocksTime = known();
    blocksPosition = position();
    PageLog log = run.log();
    log.frontier.load(in, number());
    log.frontier.readThrough(number(), known());
    log.rows.startAfter(number(), lastReceiveTime(), known(), position(), latestWall());
    log.hearers.add(number(), log.frontier.lastHeard(number()), PageRing.GONE, 0, 0);
  }
}
