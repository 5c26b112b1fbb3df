package io.cutwatch.probe.internal;

import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives one thread a probe to itself. Not reentrant.
 *
 * <p>At first every call takes it, with one atomic instruction on this object's own word. Once a
 * thread has had to sleep for it, the word stays taken and there is a {@link Sequencer}, for good.
 * Ordinary calls then race through that, and only rare work locks.
 */
@SuppressWarnings("serial")
final class ProbeLock extends AtomicInteger {
  private final HistorySink sink;
  private final WriterState state;
  private final Supplier<@Nullable Sequencer> startRacing;
  private volatile @Nullable Sequencer sequencer;

  /** There is a sequencer, or the next unlock asks for one. */
  private boolean crowded;

  /**
   * @param startRacing gives a locked sequencer, or null if calls must go on taking the lock
   */
  ProbeLock(HistorySink sink, WriterState state, Supplier<@Nullable Sequencer> startRacing) {
    this.sink = sink;
    this.state = state;
    this.startRacing = startRacing;
  }

  @Nullable Sequencer sequencer() {
    return sequencer;
  }

  /** It always fails once there is a sequencer. */
  boolean tryLock() {
    return get() == 0 && getAndSet(1) == 0;
  }

  void lock() {
    for (int failures = 0; ; failures++) {
      Sequencer racing = sequencer;
      if (racing != null) {
        racing.lock(state);
        return;
      }
      if (tryLock()) {
        crowded = !Backoff.isSpinning(failures);
        return;
      }
      Backoff.pause(failures);
    }
  }

  /** The holder acts as if it had slept for the lock. */
  void markCrowded() {
    crowded = true;
  }

  /** Then does the sink's chores, so that no other thread waits for them. */
  void unlock() {
    if (crowded || sink.hasChores()) {
      unlockSlowly();
    } else {
      unlockPlainly();
    }
  }

  /** Enough after {@link #tryLock}, if only the {@link Tail} was written. */
  void unlockPlainly() {
    VarHandle.releaseFence(); // The quick compiler would make a full fence of setRelease.
    setPlain(0);
  }

  private void unlockSlowly() {
    boolean hasChores = sink.hasChores();
    try {
      if (crowded && sequencer == null) {
        sequencer = startRacing.get();
      }
    } finally {
      Sequencer racing = sequencer;
      crowded = racing != null;
      if (racing == null) {
        unlockPlainly();
      } else {
        racing.unlock(state);
      }
    }
    if (hasChores) {
      sink.doChores();
    }
  }
}
