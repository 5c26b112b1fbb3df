package io.cutwatch.server.raft.log;

import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The failures of a repeated step that neither a disk nor the network explains. Ratis throws such
 * for a moment while it stops, so they are reported only if they last. Thread-safe.
 */
public final class CodeFaults {
  static final Duration LASTING = Duration.ofSeconds(3);

  /** Longer than any step rests between its tries. */
  static final Duration OVER = Duration.ofSeconds(2);

  private static final Logger LOG = LoggerFactory.getLogger(CodeFaults.class);

  private final String step;
  private final LongSupplier nanoTime;
  private long firstNanos;
  private long latestNanos;
  private String reported = "";

  public CodeFaults(String step, LongSupplier nanoTime) {
    this.step = step;
    this.nanoTime = nanoTime;
    latestNanos = nanoTime.getAsLong() - OVER.toNanos();
  }

  /** What a ledger waits for whose step has failed like this. */
  static String describe(String step, Throwable fault) {
    return "a fault of the code to end: " + step + " fails with " + fault;
  }

  static boolean isOne(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .noneMatch(IOException.class::isInstance);
  }

  public synchronized void note(Throwable failure) {
    if (!isOne(failure)) {
      return;
    }
    if (isOver()) {
      firstNanos = nanoTime.getAsLong();
      reported = "";
    }
    latestNanos = nanoTime.getAsLong();
    if (reported.isEmpty() && latestNanos - firstNanos >= LASTING.toNanos()) {
      reported = describe(step, failure);
      LOG.error("The ledger is waiting for {}", reported, failure);
    }
  }

  /** Empty unless a fault lasts. */
  public synchronized String waitingFor() {
    return isOver() ? "" : reported;
  }

  private boolean isOver() {
    return nanoTime.getAsLong() - latestNanos >= OVER.toNanos();
  }
}
