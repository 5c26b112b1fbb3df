package io.cutwatch.checker.index;

import io.cutwatch.checker.TaskRunner;
import java.util.ArrayList;
import java.util.List;

/**
 * The records of a stretch of the run, laid out by when they were read and not by process. A
 * <em>slab</em> is what one pass writes. For each process that took part it has <em>rows</em>: of
 * its receives, of who heard from it, and of its events. Rows lie one after the other, so writing
 * them misses no cache, and they never change. See journal/slabs.md.
 */
final class Slabs {
  /** Until a reader misses something, it keeps so much for each live process. */
  private static final long FIRST_BYTES_PER_PROCESS = 24 << 10;

  final ChunkRing ring = new ChunkRing();
  final Directory byReceiver = new Directory(ring, Directory.PLACE);
  final Directory bySender = new Directory(ring, Directory.PLACE);
  final EventRows events = new EventRows(ring);
  final Frontier frontier = new Frontier();
  final Landmarks landmarks;

  /** They are given every receive of a later time. */
  final long startTime;

  private final RunIndex run;
  private final List<SlabWriter> writers = new ArrayList<>();
  private final List<TransposeTask> transposeTasks = new ArrayList<>();
  private long memoryBytes;
  private long records;

  Slabs(RunIndex run, long startTime) {
    this.startTime = startTime;
    this.run = run;
    landmarks = new Landmarks(run, this);
  }

  /** Call while no task runs. */
  void resize(long bytes) {
    memoryBytes = bytes;
    landmarks.resize(bytes);
    makeRoom();
  }

  /** Starts a slab, and returns a writer for each of so many tasks. */
  List<SlabWriter> begin(int tasks) {
    while (writers.size() < tasks) {
      var out = ring.new Writer();
      transposeTasks.add(new TransposeTask(this, out, writers.size()));
      writers.add(new SlabWriter(this, out));
    }
    byReceiver.makeRoom(run.all().size());
    events.directory.makeRoom(run.all().size());
    writers.forEach(SlabWriter::beginPass);
    return writers.subList(0, tasks);
  }

  /**
   * Completes the slab, once the writers' tasks have ended.
   *
   * @param meanwhile any other work that may run beside that
   */
  void finish(List<SlabWriter> used, long newRecords, List<Runnable> meanwhile, TaskRunner tasks) {
    used.forEach(SlabWriter::publishProgress);
    bySender.makeRoom(run.all().size());
    records += newRecords;
    long sample = used.get((int) (records % used.size())).bySender.sample(records);
    transposeTasks.forEach(task -> task.assign(writers, used.size(), run.all().size()));
    List<Runnable> all = new ArrayList<>(transposeTasks.subList(0, used.size()));
    all.addAll(1, meanwhile);
    all.add(1, () -> landmarks.update(newRecords, sample, run.liveCount(), run.all().size()));
    tasks.runAll(all);
    makeRoom();
    byReceiver.restIdleBands();
    bySender.restIdleBands();
    events.directory.restIdleBands();
  }

  private void makeRoom() {
    long tails = byReceiver.bytes() + bySender.bytes() + events.directory.bytes();
    ring.endPass(
        FIRST_BYTES_PER_PROCESS * run.liveCount(), Math.max(memoryBytes / 2, memoryBytes - tails));
  }

  /**
   * Notes that a history's rows will lack its records up to these times. Call it before it has any.
   *
   * @param received its own time at its last such receive
   * @param heard the latest of its times in such a receive of anyone
   */
  void omitReceives(int timeline, long received, long heard) {
    omit(byReceiver, timeline, received, 0, 0);
    omit(bySender, timeline, heard, 0, 0);
  }

  /** The same for its events, which have brought it to this state. */
  void omitEvents(int timeline, long time, long position, long wall) {
    omit(events.directory, timeline, time, position, wall);
  }

  private void omit(Directory directory, int timeline, long time, long position, long wall) {
    if (time > 0) {
      directory.makeRoom(run.all().size());
      directory.add(timeline, time, ChunkRing.GONE, position, wall, ring.new Writer());
    }
  }
}
