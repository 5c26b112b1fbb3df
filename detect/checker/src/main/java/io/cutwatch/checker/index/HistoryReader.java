package io.cutwatch.checker.index;

import io.cutwatch.history.CorruptHistoryException;
import java.util.List;
import java.util.stream.Stream;

/**
 * One task's part of a pass. It encodes the bytes that it is given, and keeps the pages until the
 * index takes them in. It changes nothing that a shard reads, so it can run beside those. No two
 * readers of a pass may have timelines of the same {@link Band}.
 */
final class HistoryReader {
  /** Of the history that it has entered, as far as that has been encoded. */
  final ByteCounts counts;

  private final RunIndex run;
  private final RecordState state;
  private final Transposer transposer;
  private final PageEncoder encoder;

  /** By section, the news of all its pages. */
  private final Draft[] news =
      Stream.generate(Draft::new).limit(Page.SECTIONS).toArray(Draft[]::new);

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
    transposer = new Transposer(log);
    encoder =
        new PageEncoder(
            isNew ? new PageEncoder.Numbering(run.numbers(), run.flagNames()) : null,
            run.forgottenPeers());
    encoder.sink = isNew ? this::add : transposer::add;
  }

  static List<Transposer> transposersOf(List<HistoryReader> readers) {
    return readers.stream().map(reader -> reader.transposer).toList();
  }

  void begin() {
    encoder.runRecords = run.recordsRead();
    bytes = 0;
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
    transposer.sort();
  }

  /** How many it has read in this pass. */
  long bytes() {
    return bytes;
  }

  private void add(Page page) {
    for (int section = Page.RARE; section < Page.SECTIONS; section++) {
      news[section].add(page.words, page.start(section), page.end(section) - page.start(section));
    }
    transposer.add(page);
  }

  /** Gives the timelines their progress and their rare records. Call it while no task runs. */
  void updateTimelines() {
    Progress.takeIn(news[Page.PROGRESS], run);
    var rare = new RareRecords(news[Page.RARE].words, 0, news[Page.RARE].size);
    while (rare.next()) {
      run.numbered(rare.timeline()).take(rare);
    }
    news[Page.PROGRESS].clear();
    news[Page.RARE] = new Draft();
  }

  /** Call this and the next after {@link #updateTimelines}. Tasks may do so at once. */
  void countChanges() {
    tally.takeIn(news[Page.TALLY], run);
    news[Page.TALLY].clear();
  }

  void startBlocks() {
    BlockStarts.takeIn(news[Page.BLOCKS], run::numbered);
    news[Page.BLOCKS].clear();
  }
}
