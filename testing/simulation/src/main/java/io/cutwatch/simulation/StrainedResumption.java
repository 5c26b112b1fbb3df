package io.cutwatch.simulation;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.base.KeptBases;
import io.cutwatch.checker.base.TrimmedUnreadException;
import io.cutwatch.checker.base.UnknownBaseException;
import io.cutwatch.ledger.Run;
import io.cutwatch.node.checking.Outbox;
import io.cutwatch.node.checking.Resumption;
import io.cutwatch.node.histories.Histories;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** A node's real resumption, with a fast clock and too little memory. No checker may fail in it. */
final class StrainedResumption implements Resumption {
  /** Longer than the second racer holds its input back at each of two steps. */
  private static final long FEED_MILLIS = 60;

  private record Open(Checker checker, Outbox outbox) {}

  private final World world;
  private final String who;
  private final Resumption real;
  private final Histories histories;
  private final Runnable finishBackground;
  private @Nullable Open open;
  private int looksSinceDeclared;
  private long nextLookMillis;

  StrainedResumption(
      World world, String who, Resumption real, Histories histories, Runnable finishBackground) {
    this.world = world;
    this.who = who;
    this.real = real;
    this.histories = histories;
    this.finishBackground = finishBackground;
  }

  @Override
  public @Nullable Checker open(Supplies supplies, long nowNanos) throws IOException {
    Checker checker = real.open(supplies, world.snapshotHaste * nowNanos);
    open = checker == null ? null : new Open(checker, supplies.outbox());
    return checker;
  }

  @Override
  public boolean step(Run run, boolean busy, long nowNanos) throws IOException {
    if (open != null && world.random.nextInt(20) == 0) {
      // Far less than a node would grant, so that small runs overflow their memory and outbox.
      long memoryBytes = 1L << (10 + world.random.nextInt(11));
      open.checker().resize(memoryBytes);
      open.outbox().fitInto(memoryBytes);
    }
    if (world.retention.enabled
        && !hasReadAllFlags()
        && !busy
        && world.time.millis() >= nextLookMillis
        && world.retention.haveAllDeclared(histories)) {
      looksSinceDeclared++;
      nextLookMillis = world.time.millis() + FEED_MILLIS;
    }
    return real.step(run, busy, world.snapshotHaste * nowNanos);
  }

  /** The store has a declaration some steps before a checker that trails is given it. */
  boolean hasReadAllFlags() {
    return looksSinceDeclared > 2;
  }

  @Override
  public KeptBases bases() {
    return real.bases();
  }

  @Override
  public boolean isSaved() {
    return real.isSaved();
  }

  @Override
  public boolean isBorrowing() {
    return real.isBorrowing();
  }

  @Override
  public boolean isIdle() {
    return real.isIdle();
  }

  @Override
  public boolean leave(long nowNanos) throws IOException {
    return real.leave(world.snapshotHaste * nowNanos);
  }

  @Override
  public void close() throws IOException {
    open = null;
    looksSinceDeclared = 0;
    // It would wait for those tasks, and the world's thread cannot.
    finishBackground.run();
    real.close();
  }

  /** Only a store, a lender or a ledger that lacks something may make a checker fail. */
  @Override
  public void failed(Throwable cause) {
    if (!(cause instanceof UncheckedIOException
        || cause instanceof UnknownBaseException
        || cause instanceof TrimmedUnreadException)) {
      throw new AssertionError("a checker failed: " + cause, cause);
    }
    world.note(who + " must start again: " + cause.getMessage());
    real.failed(cause);
  }
}
