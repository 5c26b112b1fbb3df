package io.cutwatch.checker.index;

import io.cutwatch.checker.TaskRunner;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds a {@link PageLog} again from the store, for all histories from some Lamport time on. Each
 * pass takes a <em>span</em> of that time, as the reading of a backlog does.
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

  private final RunIndex run;
  private final List<RereadTask> tasks = new ArrayList<>();
  private final List<RereadTask.Place> places = new ArrayList<>();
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
            Math.max(
                1, Math.min((double) Backlog.MAX_SPAN, (double) run.passBytes() / bytesPerTime));
    through = Math.max(0, firstQuestion - SPANS_BEFORE_START * span);
    log = new PageLog(run, through);
  }

  void resize(long bytes) {
    bufferBytes = bytes / 4;
    log.resize(bytes - bufferBytes);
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

  /**
   * Reads what the index has meanwhile got of the time so far and, if it is to advance, a span
   * more.
   */
  void read(boolean advance, TaskRunner runner) {
    while (places.size() < run.all().size()) {
      places.add(new RereadTask.Place(run.numbered(places.size())));
    }
    log.cover(places.size());
    long until = advance ? through + span : through;
    List<RereadTask.Place> due = new ArrayList<>();
    for (int number = 0; number < places.size(); number++) {
      long done = Math.max(log.startTime, log.frontier.known(number));
      if (done < Math.min(until, run.frontier().known(number))) {
        log.frontier.noteStamps(run.numbered(number));
        due.add(places.get(number));
        run.endedPeers().unshelve(run.numbered(number));
      }
    }
    long bytes = due.isEmpty() ? 0 : decode(due, until, runner);
    if (due.stream().allMatch(place -> place.hasReached(until))) {
      through = until;
      indexedRecords = run.recordsRead();
    }
    if (advance) {
      if (run.opened().stream().anyMatch(each -> each.known() >= until)) {
        span = Backlog.nextSpan(span, bytes, run.passBytes());
      } else {
        // It has passed the index. A span that grew on short passes would never fit those pages.
        run.log().ring.growToPasses(PASSES_TO_MEET);
      }
      review();
    }
  }

  private long decode(List<RereadTask.Place> due, long until, TaskRunner runner) {
    int count = Intake.tasksFor(run.passBytes(), runner.parallelism());
    while (tasks.size() < count) {
      tasks.add(new RereadTask(run, log, tasks.size()));
    }
    List<RereadTask> chosen = tasks.subList(0, count);
    long holders = places.stream().filter(place -> place.timeline.known() > through).count();
    var work =
        new RereadTask.Work(
            due, until, 4 * run.passBytes(), bufferBytes / Math.max(1, holders), chosen.size());
    chosen.forEach(task -> task.assign(work));
    runner.runAll(chosen);
    // All of its memory was set aside, so it may as well be used.
    log.ring.growFully();
    log.endPass(chosen.stream().map(task -> task.transposer).toList(), List.of(), runner);
    long bytes = chosen.stream().mapToLong(task -> task.bytesRead).sum();
    run.countReread(bytes);
    return bytes;
  }

  private void review() {
    if (++passes % PASSES_PER_REVIEW == 0) {
      long read = places.stream().filter(place -> place.readLately).count();
      littleUsed =
          HISTORIES_PER_USE * places.stream().filter(place -> place.usedLately).count() < read;
      for (RereadTask.Place place : places) {
        place.readLately = false;
        place.usedLately = false;
      }
    }
  }

  /** Readers may race here, since all write the same. */
  void noteUse(int timeline) {
    RereadTask.Place place = places.get(timeline);
    if (!place.usedLately) {
      place.usedLately = true;
    }
  }

  boolean isLittleUsed() {
    return littleUsed;
  }

  /** Whether the index's own pages have all that a walker here needs. */
  boolean hasMetLatestPages() {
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
    return timeline < places.size() ? log.rows.events.copyBeyond(timeline, position, filter) : null;
  }

  boolean hasRead(int timeline, long time) {
    return timeline < places.size() && time <= log.frontier.known(timeline);
  }

  /** Whether the time is in its stretch, and it has read all that the index has up to then. */
  boolean hasReadAll(long time) {
    return places.size() == run.all().size()
        && time > log.startTime
        && time <= through
        && indexedRecords == run.recordsRead();
  }
}
