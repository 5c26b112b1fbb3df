package io.cutwatch.checker.index;

import io.cutwatch.checker.TaskRunner;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Builds a {@link PageLog} again from the store, for all histories from some Lamport time on. Each
 * pass takes a <em>span</em> of that time, as the reading of a backlog does, and by the same {@link
 * Cursors}.
 */
final class Rereading {
  /** It starts so far before the first question, for the sake of searches and landmarks. */
  private static final int SPANS_BEFORE_START = 4;

  /** The index's pages need about so many passes to hold those spans. */
  private static final int PASSES_TO_MEET = 2 * SPANS_BEFORE_START;

  private static final int PASSES_PER_REVIEW = 16;

  /**
   * Blocks are cheaper if readers want fewer of the histories that it reads than one in so many.
   */
  private static final int HISTORIES_PER_USE = 8;

  final PageLog log;
  final ChangeLogs changes;

  private final RunIndex run;
  private final ReadTables tables;
  private final Cursors cursors;

  // By timeline.
  private int timelines;
  private final BitSet begun = new BitSet();
  private final BitSet due = new BitSet();
  private final BitSet readLately = new BitSet();
  private boolean[] usedLately = {};
  private long[] positions = {};

  private long bufferBytes;
  private long span;

  /** It has all records up to this time that the index had when it had read so many. */
  private long through;

  private long indexedRecords;
  private int passes;
  private boolean littleUsed;

  Rereading(RunIndex run, long firstQuestion) {
    this.run = run;
    double bytesPerTime = 0;
    for (Timeline timeline : run.opened()) {
      if (timeline.known() >= firstQuestion) {
        Block.Extent block = timeline.blocks().extentAt(firstQuestion);
        bytesPerTime +=
            (block.endOffset() - block.offset()) / (block.endTime() - block.time() + 1.0);
      }
    }
    span =
        (long)
            Math.max(1, Math.min((double) Backlog.MAX_SPAN, (double) passBytes() / bytesPerTime));
    through = Math.max(0, firstQuestion - SPANS_BEFORE_START * span);
    log = new PageLog(run, through);
    changes = run.changes().forPagesOf(log.ring);
    tables = new ReadTables(new RecordTables(run.tables().indexed));
    cursors = new Cursors(run, tables, log);
  }

  private long passBytes() {
    return Math.min(run.passBytes(), run.thresholds().shortcuts().forcedRereadBytes());
  }

  void resize(long bytes) {
    bufferBytes = bytes / 4;
    log.resize(bytes - bufferBytes);
  }

  /** A matcher that follows it may find out only much later that it has ended. */
  void dropReadAheads() {
    Arrays.fill(tables.readAheads, null);
  }

  long timeAfterPasses(int count) {
    return through + count * span;
  }

  /** A scan looks for its next event before that is due, so walkers keep half a pass behind. */
  long timeForWalkers() {
    return through - span / 2;
  }

  /**
   * Whether the index is about to read more of a late history in the next span. Hearers that are
   * added afterwards lie out of order, which doubles the cost of a search.
   */
  boolean awaitsIndex() {
    return run.watermark()
        .late()
        .mapToObj(run::numbered)
        .anyMatch(late -> late.known() < through + span && late.readProgress().unreadBytes() > 0);
  }

  /** Reads what the index has meanwhile got of the time so far. */
  void catchUp(TaskRunner runner) {
    List<Runnable> tasks = beginPass(through, runner.parallelism());
    if (!tasks.isEmpty()) {
      runner.runAll(tasks);
    }
    endPass(through, runner);
  }

  /** Returns the tasks that encode a span more. They may run beside the shards. */
  List<Runnable> beginSpan(int parallelism) {
    return beginPass(through + span, parallelism);
  }

  /** Call once those have ended, and no other task runs. */
  void endSpan(TaskRunner runner) {
    long until = through + span;
    long bytes = endPass(until, runner);
    if (run.opened().stream().anyMatch(each -> each.known() >= until)) {
      span = Backlog.nextSpan(span, bytes, passBytes());
    } else {
      // It has passed the index. A span that grew on short passes would never fit those pages.
      run.log().ring.growToPasses(PASSES_TO_MEET);
    }
    review();
  }

  private List<Runnable> beginPass(long until, int parallelism) {
    while (timelines < run.all().size()) {
      tables.add(timelines++);
    }
    usedLately = Arrays.copyOf(usedLately, timelines);
    positions = Arrays.copyOf(positions, timelines);
    log.cover(timelines);
    for (int number = 0; number < timelines; number++) {
      due.set(number, isShortOf(until, number));
    }
    if (due.isEmpty()) {
      return List.of();
    }
    var state = new RecordState(tables.encoded, 0);
    var counts = new ByteCounts(tables);
    due.stream().forEach(number -> prepare(run.numbered(number), state, counts));
    readLately.or(due);
    var plan = new Cursors.Plan(due, due, until, run.passBytes());
    return cursors.beginPass(plan, bufferBytes, parallelism);
  }

  /** Returns how many bytes the pass had. */
  private long endPass(long until, TaskRunner runner) {
    long bytes = due.isEmpty() ? 0 : takeIn(runner);
    if (due.stream().noneMatch(number -> isShortOf(until, number))) {
      through = until;
      indexedRecords = run.recordsRead();
    }
    return bytes;
  }

  private boolean isShortOf(long time, int timeline) {
    long done = begun.get(timeline) ? log.frontier.known(timeline) : log.startTime;
    return done < Math.min(time, run.frontier().known(timeline));
  }

  private long takeIn(TaskRunner runner) {
    var state = new RecordState(tables.encoded, 0);
    long bytes = cursors.endPass();
    for (int number = due.nextSetBit(0); number >= 0; number = due.nextSetBit(number + 1)) {
      state.moveTo(number);
      log.frontier.readThrough(number, state.known());
      positions[number] = state.position();
    }
    // All of its memory was set aside, so it may as well be used.
    log.ring.growFully();
    List<ChangeList> lists = new ArrayList<>();
    cursors.readers().forEach(reader -> reader.moveChangesTo(lists));
    log.endPass(cursors.readers(), List.of(() -> changes.add(lists)), runner);
    run.countReread(bytes);
    return bytes;
  }

  /** Lets a history's cursor go as far as the index has read. It starts at a block. */
  private void prepare(Timeline timeline, RecordState state, ByteCounts counts) {
    int number = timeline.number();
    state.moveTo(number);
    counts.moveTo(number);
    counts.grew(timeline.readProgress().readBytes(), 0);
    run.endedPeers().unshelve(timeline);
    if (!begun.get(number)) {
      begun.set(number);
      Block.Extent block = timeline.blocks().extentAt(log.startTime);
      state.rewind(timeline, block);
      counts.reach(block.offset(), block.offset());
      log.frontier.noteStamps(timeline);
      log.rows.startAfter(number, block.time(), block.time(), block.position(), block.wall());
    }
  }

  private void review() {
    if (++passes % PASSES_PER_REVIEW == 0) {
      long used = IntStream.range(0, timelines).filter(number -> usedLately[number]).count();
      littleUsed = HISTORIES_PER_USE * used < readLately.cardinality();
      readLately.clear();
      Arrays.fill(usedLately, false);
    }
  }

  /** Readers may race here, since all write the same. */
  void noteUse(int timeline) {
    if (!usedLately[timeline]) {
      usedLately[timeline] = true;
    }
  }

  boolean isLittleUsed() {
    return littleUsed;
  }

  /** Whether the index's own pages have all that a walker here needs. */
  boolean hasMetLatestPages() {
    if (run.thresholds().shortcuts().forcesRereading()) {
      return run.opened().stream().allMatch(each -> each.known() <= through);
    }
    var receives = new Receives(run);
    long time = Math.max(log.startTime + 1, timeAfterPasses(-SPANS_BEFORE_START));
    return run.opened().stream()
        .mapToInt(Timeline::number)
        .allMatch(
            number ->
                receives.readFrom(run.log().rows, number, time - 1, time, 1)
                    && run.log().rows.events.stateBy(number, time, 0) != null);
  }

  @Nullable EventRow copyBeyond(int timeline, long position, FlagFilter filter) {
    return timeline < timelines ? log.rows.events.copyBeyond(timeline, position, filter) : null;
  }

  long timeReached(int timeline) {
    return Math.max(log.startTime, timeline < timelines ? log.frontier.known(timeline) : 0);
  }

  long positionReached(int timeline) {
    return timeline < timelines ? positions[timeline] : 0;
  }

  boolean hasRead(int timeline, long time) {
    return timeline < timelines && time <= log.frontier.known(timeline);
  }

  /** Whether the time is in its stretch, and it has read all that the index has up to then. */
  boolean hasReadAll(long time) {
    return timelines == run.all().size()
        && time > log.startTime
        && time <= through
        && indexedRecords == run.recordsRead();
  }
}
