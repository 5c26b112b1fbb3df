package io.cutwatch.node.checking;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Findings;
import io.cutwatch.checker.HistorySource;
import io.cutwatch.checker.PageFile;
import io.cutwatch.checker.base.Base;
import io.cutwatch.node.histories.Histories;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Feeds a checker from this node's store, which mirrors the run. For its thread alone. */
final class Feed {
  /** Input comes in many small pieces, and each round has a fixed cost. */
  private static final long MIN_ROUND_NANOS = Duration.ofMillis(3).toNanos();

  /** The store tells of a sync history by history. The first news wakes us, and the rest follow. */
  private static final long GATHER_NANOS = 300_000;

  /** Much of a round's cost is for each history, however little it has grown. */
  private static final Duration UNDERSTUDY_ROUND = Duration.ofMillis(100);

  private static final long REST_NANOS = Duration.ofSeconds(30).toNanos();

  private final Base base;
  private final HistorySource source;
  private final Inbox inbox;
  private long roundNanos = System.nanoTime();

  Feed(String run, Base base, Histories histories, Inbox inbox) {
    this.base = base;
    this.inbox = inbox;
    source = HistoryUnreadable.thrownBy(histories, run);
    histories.list(run, inbox);
  }

  Checker start(PageFile pages, long memoryBytes, Findings findings) {
    return Checker.at(base, new Checker.Resources(source, pages, memoryBytes), findings);
  }

  Checker restore(byte[] checkpoint, PageFile pages, long memoryBytes, Findings findings) {
    return Checker.restore(
        checkpoint, base, new Checker.Resources(source, pages, memoryBytes), findings);
  }

  /** Tells the checker what has come since the last call. */
  void drainInto(Checker checker) {
    inbox.drainInto(checker::historyGrew);
  }

  /** Waits until the next step is due, which for an understudy is less soon. */
  void await(boolean understudy) throws InterruptedException {
    if (understudy) {
      inbox.doze(UNDERSTUDY_ROUND);
    }
    LockSupport.parkNanos(roundNanos + MIN_ROUND_NANOS - System.nanoTime());
    inbox.await(Worker.IDLE_STEP.toMillis());
    if (inbox.hasInput()) {
      roundNanos = System.nanoTime();
      LockSupport.parkNanos(GATHER_NANOS);
    }
  }

  /** Nothing has come for long, and the checker would be woken if something did. */
  boolean isLongQuiet() {
    return inbox.quietNanos() > REST_NANOS;
  }
}
