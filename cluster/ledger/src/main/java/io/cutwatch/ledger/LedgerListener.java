package io.cutwatch.ledger;

/**
 * Told that the view has changed. A call carries no data: read the view, from where you left off.
 * Calls come one at a time, and must not block. One call may stand for a burst of changes, and may
 * come up to 50 ms after the view shows them.
 */
public interface LedgerListener {
  /** The run was started or deleted, or its facts, watches, spread or conclusions changed. */
  default void runChanged(String run) {}

  /** The run has more detections. */
  default void detectionsAdded(String run) {}

  /** The members or the registered hosts changed. */
  default void clusterChanged() {}
}
