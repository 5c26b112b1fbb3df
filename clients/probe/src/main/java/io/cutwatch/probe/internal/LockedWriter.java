package io.cutwatch.probe.internal;

import java.lang.invoke.VarHandle;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A writer that one thread at a time can have to itself. The lock is not reentrant.
 *
 * <p>At first every call takes it, with one atomic instruction on this object's own word. Once a
 * thread has had to sleep for it, the word stays taken and there is a {@link Sequencer}, for good.
 * Ordinary calls then race through that, and only rare work locks.
 */
@SuppressWarnings("serial")
abstract class LockedWriter extends HistoryWriter {
  private volatile @Nullable Sequencer sequencer;

  /** There is a sequencer, or the next unlock asks for one. */
  private boolean crowded;

  LockedWriter(HistorySink sink, WriterState state, LongSupplier wallMicros) {
    super(sink, state, wallMicros);
  }

  /** Gives a locked sequencer, or null if calls must go on taking the lock, which is held. */
  abstract @Nullable Sequencer newSequencer();

  final @Nullable Sequencer sequencer() {
    return sequencer;
  }

  /** It always fails once there is a sequencer. */
  final boolean tryLock() {
    return get() == 0 && getAndSet(1) == 0;
  }

  final void lock() {
    for (int failures = 0; ; failures++) {
      Sequencer racing = sequencer;
      if (racing != null) {
        racing.lock();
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
  final void markCrowded() {
    crowded = true;
  }

  /** Then does the sink's chores, so that no other thread waits for them. */
  final void unlock() {
    if (!crowded && !hasChores) {
      release();
    } else {
      unlockSlowly();
    }
  }

  private void release() {
    VarHandle.releaseFence(); // The quick compiler would make a full fence of setRelease.
    setPlain(0);
  }

  private void unlockSlowly() {
    boolean doesChores = hasChores;
    hasChores = false;
    try {
      if (crowded && sequencer == null) {
        sequencer = newSequencer();
      }
    } finally {
      Sequencer racing = sequencer;
      crowded = racing != null;
      if (racing == null) {
        release();
      } else {
        racing.unlock();
      }
    }
    if (doesChores) {
      sink.doChores();
    }
  }
}
