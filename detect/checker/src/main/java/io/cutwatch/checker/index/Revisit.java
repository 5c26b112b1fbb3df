package io.cutwatch.checker.index;

import io.cutwatch.checker.TaskRunner;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes a <em>walk</em> through old history, in rising Lamport time, about as cheap as live input.
 * Blocks alone make it many times dearer, since they have no hearers and no landmarks. So once
 * readers have decoded as many blocks as a fresh start costs, it has a {@link Rereading} build the
 * pages again just ahead of the walkers. All walkers that are near each other share that. No answer
 * depends on it.
 */
public final class Revisit {
  static final long NO_LIMIT = Long.MAX_VALUE;

  /** A walker that began more passes ahead than this does not wait. */
  private static final int MOST_PASSES_AHEAD = 12;

  /** Each pass waits a few steps for a walker that is so many behind. */
  private static final int MOST_PASSES_BEHIND = 3;

  private static final int PATIENCE_STEPS = 4;

  /** It ends after so many steps with no walker near. */
  private static final int IDLE_STEPS = 16;

  private static final int MOST_DOUBLINGS = 8;

  private final RunIndex run;
  private long memoryBytes;
  private @Nullable Rereading rereading;

  // Where the walkers have been since the last step.
  private long lowestNear = NO_LIMIT;
  private long highestNear;
  private long lowestOther = NO_LIMIT;

  private boolean spanIsDue;
  private int stepsWaited;
  private int stepsIdle;
  private long blockBytesBefore;

  /** How often in a row it has ended for lack of use. Each time doubles what a start waits for. */
  private int endedUnused;

  /** How often it has gone back since it started. Each time doubles what the next waits for. */
  private int setbacks;

  private long stepsWithNoneBehind;

  Revisit(RunIndex run) {
    this.run = run;
  }

  /** The memory is for its pages and for the latest. */
  void resize(long bytes) {
    memoryBytes = bytes;
    long own = rereading == null ? 0 : bytes * 2 / 3;
    run.log().resize(bytes - own);
    if (rereading != null) {
      rereading.resize(own);
    }
  }

  /**
   * A walker says that its next questions are about points from this time on. It gets the time up
   * to which it had best ask now. If that is lower, it should call again in the next step.
   * Thread-safe.
   *
   * @param began where its walk began. Walkers that set out together stay so
   */
  public synchronized long walkFrom(long time, long began) {
    if (rereading == null
        || time < rereading.timeAfterPasses(-MOST_PASSES_AHEAD)
        || began > rereading.timeAfterPasses(MOST_PASSES_AHEAD)) {
      lowestOther = Math.min(lowestOther, time);
      return NO_LIMIT;
    }
    lowestNear = Math.min(lowestNear, time);
    highestNear = Math.max(highestNear, time);
    return rereading.timeForWalkers();
  }

  /** Null unless it is building pages. Thread-safe. */
  public @Nullable RereadChanges follow(Runnable wake) {
    return rereading == null ? null : new RereadChanges(this, rereading, wake);
  }

  boolean isRereading() {
    return rereading != null;
  }

  boolean goesOnWith(Rereading begun) {
    return begun.equals(rereading);
  }

  /** Call in each step, after the index has read. */
  public void read(TaskRunner tasks) {
    if (rereading != null && mustGoBack(rereading)) {
      end();
      setbacks++;
      start();
    } else if (rereading != null) {
      goOn(rereading, tasks);
    } else if (lowestOther == NO_LIMIT) {
      blockBytesBefore = ++stepsIdle > IDLE_STEPS ? run.cache().decodedBytes() : blockBytesBefore;
      stepsIdle = Math.min(stepsIdle, IDLE_STEPS);
    } else {
      startIfPaidFor();
    }
    lowestNear = NO_LIMIT;
    highestNear = 0;
    lowestOther = NO_LIMIT;
  }

  private void startIfPaidFor() {
    stepsIdle = 0;
    if (isPaidFor(endedUnused) || run.thresholds().shortcuts().forcesRereading()) {
      setbacks = 0;
      start();
    }
  }

  private boolean isPaidFor(int doublings) {
    long startBytes = (long) Blocks.BYTES * run.all().size();
    return run.cache().decodedBytes() - blockBytesBefore
        > startBytes << Math.min(MOST_DOUBLINGS, doublings);
  }

  private void start() {
    rereading = new Rereading(run, lowestOther);
    blockBytesBefore = run.cache().decodedBytes();
    if (rereading.hasMetLatestPages()) {
      end();
    }
    resize(memoryBytes);
  }

  /** A walker that it has left behind is too slow on blocks ever to catch up. */
  private boolean mustGoBack(Rereading begun) {
    if (lowestOther < begun.timeAfterPasses(-MOST_PASSES_AHEAD)) {
      stepsWithNoneBehind = 0;
      return isPaidFor(setbacks);
    }
    if (++stepsWithNoneBehind > IDLE_STEPS) {
      blockBytesBefore = run.cache().decodedBytes();
    }
    return false;
  }

  private void goOn(Rereading begun, TaskRunner tasks) {
    boolean awaitsIndex = begun.awaitsIndex();
    stepsIdle = lowestNear == NO_LIMIT && !awaitsIndex ? stepsIdle + 1 : 0;
    boolean wanted = lowestNear != NO_LIMIT && highestNear > begun.timeAfterPasses(-2);
    boolean waits =
        wanted
            && lowestNear < begun.timeAfterPasses(-MOST_PASSES_BEHIND)
            && stepsWaited < PATIENCE_STEPS;
    stepsWaited = waits ? stepsWaited + 1 : 0;
    if (stepsIdle > IDLE_STEPS || begun.hasMetLatestPages() || begun.isLittleUsed()) {
      endedUnused = begun.isLittleUsed() ? Math.min(MOST_DOUBLINGS, endedUnused + 1) : 0;
      end();
    } else {
      begun.catchUp(tasks);
      spanIsDue = wanted && !waits && !awaitsIndex;
    }
  }

  /**
   * Has the walkers' next span read, if that is due. Call it after {@link #read}, before any task
   * of the index's next pass has run.
   *
   * @param runner runs the tasks, which may be none, beside any that only read the index
   */
  public void readAhead(TaskRunner tasks, Consumer<List<Runnable>> runner) {
    Rereading going = spanIsDue ? rereading : null;
    spanIsDue = false;
    runner.accept(going == null ? List.of() : going.beginSpan(tasks.parallelism()));
    if (going != null) {
      going.endSpan(tasks);
    }
  }

  void end() {
    if (rereading != null) {
      // A search that rests may still refer to its pages.
      rereading.resize(0);
      rereading.dropReadAheads();
    }
    rereading = null;
    blockBytesBefore = run.cache().decodedBytes();
    resize(memoryBytes);
  }

  /** Its pages, if they have been given this time of the history. */
  @Nullable PageLog logWith(int timeline, long time) {
    return rereading != null && rereading.hasRead(timeline, time) ? rereading.log : null;
  }

  /** The best pages in which to seek hearers up to this time. */
  PageLog logUpTo(long time) {
    return rereading != null && rereading.hasReadAll(time) ? rereading.log : run.log();
  }

  @Nullable EventRow copyEventsBeyond(int timeline, long position, FlagFilter filter) {
    EventRow found = rereading == null ? null : rereading.copyBeyond(timeline, position, filter);
    if (found != null) {
      noteUse(timeline);
    }
    return found;
  }

  /** A reader has found some records of the history in its pages. */
  void noteUse(int timeline) {
    if (rereading != null) {
      rereading.noteUse(timeline);
    }
  }

  /** As {@link Landmarks#lastTimeBefore}, by those of its pages. */
  public long lastLandmarkBefore(long time) {
    return rereading == null ? 0 : rereading.log.landmarks.lastTimeBefore(time);
  }

  /** As {@link Landmarks#show}, by those of its pages. */
  public boolean landmarksShow(int from, long time, int target, long least) {
    return rereading != null && rereading.log.landmarks.show(from, time, target, least);
  }
}
