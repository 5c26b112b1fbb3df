package io.cutwatch.checker.index;

import io.cutwatch.history.CorruptHistoryException;
import java.util.List;

/**
 * One task's part of a pass. It encodes the bytes that it is given, and keeps the pages until the
 * index takes them in. It changes nothing that a shard reads, so it can run beside those. No two
 * readers of a pass may have timelines of the same {@link Band}.
 */
final class HistoryReader implements ReceiveEncoder.Listener {
  /** Of the history that it has entered, as far as that has been encoded. */
  final ByteCounts counts;

  final MessagesBySender bySender = new MessagesBySender();

  /** The least time of those messages' receives. */
  long earliestReceive = Long.MAX_VALUE;

  private final RunIndex run;
  private final PageLog log;
  private final RecordState state;
  private final PageEncoder encoder;

  /** Otherwise the index has read these bytes before, and needs no news of them. */
  private final boolean isNew;

  private final Tally tally = new Tally();
  private boolean hasRead;
  private long bytes;

  HistoryReader(RunIndex run, ReadTables tables, PageLog log) {
    this.run = run;
    isNew = tables instanceof RunTables;
    counts = new ByteCounts(tables);
    state = new RecordState(tables.encoded, 0);
    this.log = log;
    var numbering = isNew ? new PageEncoder.Numbering(run.numbers(), run.flagNames()) : null;
    encoder = new PageEncoder(numbering, true, run.forgottenPeers(), this);
    encoder.writeTo(log.ring);
  }

  void begin() {
    encoder.runRecords = run.recordsRead();
    bytes = 0;
    bySender.clear();
    earliestReceive = Long.MAX_VALUE;
    // Those of old history were taken when it was new.
    encoder.takeRareRecords();
  }

  void enter(int timeline) {
    leave();
    counts.moveTo(timeline);
    state.moveTo(timeline);
  }

  /** The timeline that it has entered. */
  int timeline() {
    return state.number();
  }

  /** Every record of that history up to this time has been encoded. */
  long known() {
    return state.known();
  }

  /**
   * Reads the history's next records from some bytes, until they or the time run out. Returns how
   * many bytes that was.
   */
  int read(byte[] stored, int from, int to, long untilTime) {
    hasRead = true;
    if (state.declared.isShelved()) {
      encoder.writeWaiting();
      state.declared.unshelvePeers(run.endedPeers().fetch(run.numbered(state.number())));
    }
    int tried = to;
    try {
      encoder.encode(state, stored, from, to, counts.readBytes() - from, untilTime);
      tried = state.known() >= untilTime ? encoder.accepted() : to;
    } catch (CorruptHistoryException e) {
      if (!isNew) {
        throw e;
      }
      encoder.giveUp(state, String.valueOf(e.getMessage()));
      counts.stopReading();
    }
    counts.advance(encoder.accepted() - from, tried - from);
    bytes += encoder.accepted() - from;
    return encoder.accepted() - from;
  }

  /** Ends the history's rows. Entering another does so too. */
  void leave() {
    if (hasRead) {
      hasRead = false;
      encoder.leave(state, counts.readBytes(), counts.triedBytes());
    }
  }

  /** Call at the end of the task. */
  void finish() {
    leave();
    encoder.finish();
  }

  /** How many it has read in this pass. */
  long bytes() {
    return bytes;
  }

  @Override
  public void heard(int timeline, long[] messages, int from, int to) {
    long first = PackedPoint.time(messages[from + MessagesBySender.RECEIVED]);
    earliestReceive = Math.min(earliestReceive, first);
    log.landmarks.heard(timeline, messages, from, to);
  }

  @Override
  public void heardAll(long[] messages, int length) {
    bySender.add(messages, length);
  }

  /** How many receives and events it has read in this pass. Call it once. */
  long takeCount() {
    return encoder.takeCount();
  }

  /** Gives the timelines their progress and their rare records. Call it while no task runs. */
  void updateTimelines() {
    Progress.takeIn(encoder.progress, run);
    RareRecords rare = encoder.takeRareRecords();
    while (rare.next()) {
      run.numbered(rare.timeline()).take(rare);
    }
    encoder.progress.clear();
  }

  /** Call this and the rest after {@link #updateTimelines}. Tasks may do so at once. */
  void listRows() {
    encoder.listIn(log.rows, 0);
    tally.takeIn(encoder.events.tally, run);
    encoder.events.tally.clear();
  }

  void moveChangesTo(List<ChangeList> all) {
    all.addAll(encoder.events.changeLists);
    encoder.events.changeLists.clear();
  }

  void startBlocks() {
    BlockStarts.takeIn(encoder.blocks, run::numbered);
    encoder.blocks.clear();
  }
}
