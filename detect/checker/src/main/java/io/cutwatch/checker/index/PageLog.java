package io.cutwatch.checker.index;

import io.cutwatch.checker.TaskRunner;
import java.util.ArrayList;
import java.util.List;

/**
 * The pages of a stretch of the run, in the order in which they were read, with what searches need
 * beside them: who heard from each process, and the landmarks. A <em>pass</em> adds pages from any
 * number of tasks, and then transposes them together.
 */
final class PageLog {
  /** Until a reader misses something, it keeps so much for each live process. */
  private static final long FIRST_BYTES_PER_PROCESS = 16 << 10;

  private static final int PASSES_PER_SHRINKING = 256;

  final Rows rows = new Rows();
  final PageRing ring = rows.ring;
  final RowLists hearers = new RowLists(ring, RowLists.PLACE);
  final LaterPasses laterPasses = new LaterPasses();
  final Frontier frontier = new Frontier();
  final Landmarks landmarks;

  /** It is given every receive of a later time. */
  final long startTime;

  private final RunIndex run;
  private final List<TransposeTask> writers = new ArrayList<>();
  private final List<RowLists> lists = List.of(rows.receives, rows.events.lists, hearers);
  private int timelines;
  private long memoryBytes;
  private long records;

  /** The ring has pages that are not listed yet, and must keep them. */
  private boolean hasPassAhead;

  PageLog(RunIndex run, long startTime) {
    this.startTime = startTime;
    this.run = run;
    landmarks = new Landmarks(run, this);
  }

  /** Call while no task runs. */
  void resize(long bytes) {
    boolean shrinks = bytes < memoryBytes;
    memoryBytes = bytes;
    landmarks.resize(bytes);
    if (!hasPassAhead) {
      makeRoom(shrinks ? Integer.MAX_VALUE : 0);
    }
  }

  /** Returns any tasks of its own, which may run beside the pass's and the shards. */
  List<Runnable> beginPass() {
    hasPassAhead = true;
    return landmarks.searches();
  }

  /** Call while no task runs, before anything concerns so many timelines. */
  void cover(int count) {
    while (timelines < count) {
      frontier.add(timelines++);
    }
    lists.forEach(each -> each.makeRoom(count));
  }

  /**
   * Lists and transposes a pass's pages, once its tasks have ended. Returns how many receives and
   * events they have.
   *
   * @param chores any other work that may run beside that
   */
  long endPass(List<HistoryReader> readers, List<Runnable> chores, TaskRunner tasks) {
    List<MessagesBySender> parts = new ArrayList<>();
    List<Runnable> all = new ArrayList<>(chores);
    long added = 0;
    long earliestReceive = Long.MAX_VALUE;
    for (HistoryReader reader : readers) {
      added += reader.takeCount();
      earliestReceive = Math.min(earliestReceive, reader.earliestReceive);
      parts.add(reader.bySender);
      all.add(reader::listRows);
    }
    records += added;
    laterPasses.add(ring, earliestReceive);
    while (writers.size() < parts.size()) {
      writers.add(new TransposeTask(frontier, hearers, writers.size()));
    }
    for (TransposeTask writer : writers.subList(0, parts.size())) {
      writer.assign(parts, timelines);
      all.add(writer);
    }
    tasks.runAll(all);
    landmarks.update(added, () -> sample(parts), run.liveCount(), timelines);
    hasPassAhead = false;
    makeRoom(1 + timelines / PASSES_PER_SHRINKING);
    return added;
  }

  /** The sender's {@link PackedPoint} word of any one receive, or perhaps 0. */
  private long sample(List<MessagesBySender> parts) {
    long hash = Hashes.mix(records) >>> 1;
    return parts.get((int) (hash % parts.size())).sample(hash >>> Integer.SIZE);
  }

  private void makeRoom(int listsToShrink) {
    long listed = lists.stream().mapToLong(RowLists::bytes).sum();
    ring.endPass(
        FIRST_BYTES_PER_PROCESS * run.liveCount(), Math.max(memoryBytes / 4, memoryBytes - listed));
    lists.forEach(each -> each.shrink(listsToShrink));
  }
}
