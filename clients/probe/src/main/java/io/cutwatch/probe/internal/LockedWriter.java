package io.cutwatch.probe.internal;

import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A writer that one thread at a time can have to itself. The lock is not reentrant.
 *
 * <p>At first every call takes it, with one atomic instruction on this object's own word. Once a
 * thread has had to sleep for it, the word stays taken and there is a {@link Sequencer}, for good.
 * Ordinary calls then race through that, and only rare work locks.
 *
 * <p>A stack overflow can strike at any call, even one in a {@code finally}. So a holder that meets
 * an error makes no further call: it sets {@link #abandoned}, and whoever next wants the lock
 * inherits it and mends the writer. The last thing that {@link #unlock} does is to let go.
 *
 * <pre>
 * lock();
 * try { work(); unlock(); } catch (Throwable e) { abandoned = true; throw e; }
 * doChores();
 * </pre>
 *
 * <p>An error can also come before the lock is had, and the caller may never repeat the call. So a
 * change or a receive has an outer catch too. That stores, with no call and no allocation, what
 * must still end, and then sets {@link #cutShort}.
 */
@SuppressWarnings("serial")
abstract class LockedWriter extends HistoryWriter {
  static final int DUE = 1;
  private static final int BEING_MENDED = 2;
  private static final AtomicIntegerFieldUpdater<LockedWriter> CUT_SHORT =
      AtomicIntegerFieldUpdater.newUpdater(LockedWriter.class, "cutShort");

  /** A failed call stores {@link #DUE}. It is 0 again once a mend that began later has ended. */
  volatile int cutShort;

  /** The lock is taken, and its holder has left. */
  volatile boolean abandoned;

  private volatile @Nullable Sequencer sequencer;

  /** There is a sequencer, or the next unlock asks for one. */
  private boolean crowded;

  LockedWriter(HistorySink sink, WriterState state, LongSupplier wallMicros) {
    super(sink, state, wallMicros);
  }

  /** Gives a locked sequencer, or null if calls must go on taking the lock, which is held. */
  abstract @Nullable Sequencer newSequencer();

  /** Makes the writer sound again, wherever its last holder stopped. */
  abstract void mend();

  final @Nullable Sequencer sequencer() {
    return sequencer;
  }

  /** It always fails once there is a sequencer. */
  final boolean tryLock() {
    return get() == 0 && getAndSet(1) == 0;
  }

  final void lock() {
    for (int failures = 0; ; failures++) {
      boolean hasSlept = !Backoff.isSpinning(failures);
      Sequencer racing = sequencer;
      boolean inherited = abandoned && inherit();
      if (inherited || (racing == null ? tryLock() : racing.lock())) {
        try {
          takeUp(inherited, racing);
        } catch (Throwable e) {
          abandoned = true;
          throw e;
        }
        crowded |= hasSlept;
        return;
      }
      Backoff.pause(failures);
    }
  }

  private void takeUp(boolean inherited, @Nullable Sequencer racing) {
    if (!inherited && racing != null) {
      racing.sink().reclaim();
    }
    if (inherited || cutShort != 0) {
      cutShort = BEING_MENDED;
      mend();
      CUT_SHORT.compareAndSet(this, BEING_MENDED, 0);
    }
  }

  private synchronized boolean inherit() {
    if (!abandoned) {
      return false;
    }
    abandoned = false;
    return true;
  }

  /** Does rare work with the lock. */
  final void locked(Runnable work) {
    lock();
    try {
      work.run();
      unlock();
    } catch (Throwable e) {
      abandoned = true;
      throw e;
    }
    doChores();
  }

  /** The holder acts as if it had slept for the lock. */
  final void markCrowded() {
    crowded = true;
  }

  final void unlock() {
    if (crowded) {
      unlockCrowded();
    } else {
      release();
    }
  }

  /** Follows {@link #unlock}, so that no other thread waits for them. */
  final void doChores() {
    if (hasChores) {
      hasChores = false;
      sink.doChores();
    }
  }

  private void release() {
    VarHandle.releaseFence(); // The quick compiler would make a full fence of setRelease.
    setPlain(0);
  }

  private void unlockCrowded() {
    Sequencer racing = sequencer;
    if (racing == null) {
      racing = newSequencer();
      sequencer = racing;
    }
    crowded = racing != null;
    if (racing == null) {
      release();
    } else {
      racing.unlock();
    }
  }
}
