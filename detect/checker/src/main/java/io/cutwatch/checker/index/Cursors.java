package io.cutwatch.checker.index;

import io.cutwatch.model.Pieces;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A cursor in each history, and the tasks that move them on by a pass and write a {@link PageLog}.
 * The {@link Intake} has one set for new history, and a {@link Rereading} another for old.
 */
final class Cursors {
  /** A pass whose time was set too far ends at so many times its length. */
  private static final int MOST_PASSES = 4;

  /** Less than this is not worth another thread: about half a millisecond. */
  private static final int BYTES_PER_TASK = 48 << 10;

  private static final int MAX_TASKS = 32;

  /** Each task knows only of the room that it takes itself, so few pages may wait for them. */
  private static final int ROOM_PER_ARRIVALS = 8;

  /**
   * What a pass reads.
   *
   * @param due the timelines that have unread bytes
   * @param inStep those that are read only up to the time, and not to their ends
   * @param bytes about how much that is
   */
  record Plan(BitSet due, BitSet inStep, long untilTime, long bytes) {}

  /** The heap that all its {@link ReadAhead}s take. */
  private long aheadBytes;

  private final RunIndex run;
  private final ReadTables tables;
  private final PageLog log;
  private final Arrivals arrivals;
  private final List<HistoryReader> readers = new ArrayList<>();

  // Of the last pass that began.
  private final List<DecodeTask> tasks = new ArrayList<>();
  private int readerCount;
  private long mostBytes;
  private volatile long bytesInStep;

  Cursors(RunIndex run, ReadTables tables, PageLog log) {
    this.run = run;
    this.tables = tables;
    this.log = log;
    arrivals = new Arrivals(tables);
  }

  /** Takes a page with each piece's timeline, as far as the {@link ReadAhead}s have this room. */
  void offer(Pieces page, int[] timelines, long roomBytes) {
    arrivals.add(page, timelines);
    if (arrivals.heapBytes() > roomBytes / ROOM_PER_ARRIVALS) {
      aheadBytes += arrivals.keep(0, 1, aheadBytes, roomBytes);
      arrivals.clear();
    }
  }

  /** Returns the pass's tasks. The {@link ReadAhead}s should take about so much of the heap. */
  List<Runnable> beginPass(Plan plan, long roomBytes, int parallelism) {
    long worthwhile = Math.min(MAX_TASKS, plan.bytes / BYTES_PER_TASK);
    readerCount = (int) Math.max(1, Math.min(parallelism, worthwhile));
    mostBytes = MOST_PASSES * run.passBytes();
    bytesInStep = 0;
    // Busy histories fetch most often, and so get most of the room.
    long heldBytes = aheadBytes + arrivals.heapBytes();
    double growth = heldBytes > roomBytes ? 0.5 : heldBytes > roomBytes / 2 ? 1 : 2;
    long firstBytes = roomBytes / 4 / plan.due.cardinality();
    var work = new DecodeTask.Work(this, plan, roomBytes, firstBytes, growth, readerCount);
    while (readers.size() < readerCount) {
      readers.add(new HistoryReader(run, tables, log));
    }
    for (HistoryReader reader : readers()) {
      reader.begin();
      tasks.add(new DecodeTask(run, tables, tasks.size(), reader, work));
    }
    List<Runnable> all = new ArrayList<>(tasks);
    all.addAll(log.beginPass());
    return all;
  }

  /** As {@link Arrivals#keep}, for a task of the pass. */
  long keepArrivals(int task, long roomBytes) {
    return arrivals.keep(task, readerCount, aheadBytes, roomBytes);
  }

  synchronized void countInStep(long bytes) {
    bytesInStep += bytes;
  }

  boolean mayReadOn() {
    return bytesInStep < mostBytes;
  }

  /** Call once the tasks have ended. Returns how much they read in step. */
  long endPass() {
    tasks.forEach(task -> aheadBytes += task.heapBytesTaken);
    tasks.clear();
    arrivals.clear();
    return bytesInStep;
  }

  /** Those that have the last pass's pages. */
  List<HistoryReader> readers() {
    return List.copyOf(readers.subList(0, readerCount));
  }
}
