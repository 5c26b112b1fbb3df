package io.cutwatch.curator;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a recipe guards: its path, and the flag that says that this process holds it. */
final class Resource {
  private final String path;
  private final ReleaseStamps stamps;
  private final HoldCounts.Key flag;
  private final HoldCounts counts;

  Resource(String path, ReleaseStamps stamps, HoldCounts.Key flag, HoldCounts counts) {
    this.path = path;
    this.stamps = stamps;
    this.flag = flag;
    this.counts = counts;
  }

  HoldCounts.Key flag() {
    return flag;
  }

  /** Call this once ZooKeeper has granted the resource, before the application is told. */
  Hold acquired() {
    return acquired(startReading());
  }

  StampRead startReading() {
    return stamps.startReading(path);
  }

  Hold acquired(StampRead read) {
    ReleaseStamps.Found found = read.await();
    stamps.accept(found);
    counts.add(flag);
    return new Hold(found);
  }

  /** One grant of the resource. Its callers make one call at a time. */
  final class Hold {
    private final ReleaseStamps.Found found;
    private boolean raised = true;
    private volatile @Nullable StampWrite write;

    private Hold(ReleaseStamps.Found found) {
      this.found = found;
    }

    void lowerFlag() {
      if (raised) {
        raised = false;
        counts.remove(flag);
      }
    }

    /** Call this before the recipe deletes its node, and waits for that. It does not wait. */
    void release() {
      leaveStamp(StampWrite::bypassEventThread);
    }

    /** The same, for a recipe that does not wait for its delete. */
    void releaseInBackground() {
      leaveStamp(StampWrite::bypassEventThreadInTurn);
    }

    private void leaveStamp(Consumer<StampWrite> bypass) {
      lowerFlag();
      StampWrite started = stamps.leave(path, found);
      write = started;
      if (started != null) {
        bypass.accept(started);
      }
    }

    /** Waits for the stamp of a release, if there was one. Any thread may call this. */
    void finishStamp() {
      StampWrite started = write;
      if (started != null) {
        started.finish();
      }
    }
  }
}
