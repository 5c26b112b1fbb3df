package io.cutwatch.node.checking;

import io.cutwatch.api.DebuggerException;
import io.cutwatch.checker.scratch.DamagedSnapshotException;
import io.cutwatch.ledger.RunWatch;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Counts a job's failures, and tells which of its watches keep causing them. */
final class JobFailures {
  /** The first two may lie in a snapshot. The next checker starts from its base. */
  static final int HOPELESS = 3;

  /** After so many, the fault is taken to be the whole job's, since each try may read the run. */
  private static final int MAX_OF_WATCHES = 16 * HOPELESS;

  /** A checker that is level so long after a watch's failure has got past its cause. */
  private static final long FORGIVEN_NANOS = Duration.ofMinutes(1).toNanos();

  private final Map<Long, Integer> byWatchId = new HashMap<>();
  private int ofWatches;
  private long latestNanos;

  /** Other threads read it. */
  private final AtomicInteger ofJob = new AtomicInteger();

  private int faultsOfJob;

  /** Whether a disk or the network is to blame, so that the same input may pass later. */
  static boolean mayPass(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(
            cause ->
                cause instanceof IOException
                    || cause instanceof DebuggerException
                    || cause instanceof DamagedSnapshotException
                    // The JVM reports a fault of a mapped file in this way.
                    || cause instanceof InternalError);
  }

  /** Returns those of the watches at work that are not worth another try. */
  List<RunWatch> count(Throwable cause, List<RunWatch> atWork, long nowNanos) {
    boolean passing = mayPass(cause);
    // Any watch may be the one to find the heap full.
    if (passing
        || atWork.isEmpty()
        || cause instanceof OutOfMemoryError
        || ofWatches >= MAX_OF_WATCHES) {
      ofJob.incrementAndGet();
      faultsOfJob += passing ? 0 : 1;
      return List.of();
    }
    ofWatches++;
    latestNanos = nowNanos;
    atWork.forEach(watch -> byWatchId.merge(watch.id(), 1, Integer::sum));
    return atWork.stream().filter(w -> byWatchId.getOrDefault(w.id(), 0) >= HOPELESS).toList();
  }

  /** How many in a row were no watch's. */
  int ofJob() {
    return ofJob.get();
  }

  /** Whether the job's own input keeps failing it. */
  boolean isHopeless() {
    return faultsOfJob >= HOPELESS;
  }

  void checkerIsLevel(long nowNanos) {
    ofJob.set(0);
    faultsOfJob = 0;
    if (ofWatches > 0 && nowNanos - latestNanos >= FORGIVEN_NANOS) {
      ofWatches = 0;
      byWatchId.clear();
    }
  }
}
