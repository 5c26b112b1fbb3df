package io.cutwatch.api;

import java.util.concurrent.CompletableFuture;

/** A flow of detections. It outlasts failures of nodes, even of all of them. */
public interface Subscription extends AutoCloseable {
  /** The sequence number of the last detection handed over, from which to resume. */
  long lastSequence();

  /**
   * Completes on {@link #close}, or fails with what ended the flow: the run is unknown or was
   * deleted, or the subscriber threw.
   */
  CompletableFuture<Void> ended();

  /** Nothing is handed over once this has returned. */
  @Override
  void close();
}
