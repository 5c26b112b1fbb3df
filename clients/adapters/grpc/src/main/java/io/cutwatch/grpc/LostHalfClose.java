package io.cutwatch.grpc;

import io.cutwatch.probe.Probe;
import io.grpc.Context;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A half-close whose stamp did not arrive, as in a graceful shutdown. It becomes a gap if the
 * process changes a flag or sends a message while it handles the half-close. To answer the call is
 * not enough, since its client knows its own past. Thread-safe.
 */
final class LostHalfClose {
  private final Probe probe;
  private final BooleanSupplier callClosed;
  private final Thread handler = Thread.currentThread();
  private volatile boolean handlerReturned;
  private volatile @Nullable Thread answering;
  private boolean recorded;

  /** Call this on the thread that delivers the half-close, in the call's context. */
  LostHalfClose(Probe probe, BooleanSupplier callClosed) {
    this.probe = probe;
    this.callClosed = callClosed;
  }

  void deliver(Runnable callback) {
    Runnable stopListening = probe.beforeEachUse(this::used);
    try {
      callback.run();
    } finally {
      handlerReturned = true;
      // A call's context is cancelled when the call ends, in whatever way.
      Context.current().addListener(ended -> stopListening.run(), Runnable::run);
    }
  }

  byte[] stampForAnswer() {
    answering = Thread.currentThread();
    try {
      return probe.stamp();
    } finally {
      answering = null;
    }
  }

  private void used() {
    Thread user = Thread.currentThread();
    boolean isHandling = !callClosed.getAsBoolean() || (user.equals(handler) && !handlerReturned);
    if (isHandling && !user.equals(answering)) {
      recordOnce();
    }
  }

  /** No thread gets past this while another is still recording the gap. */
  private synchronized void recordOnce() {
    if (!recorded) {
      recorded = true;
      probe.acceptLost();
    }
  }
}
