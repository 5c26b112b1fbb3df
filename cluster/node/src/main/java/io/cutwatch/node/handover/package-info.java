/**
 * Keeps confirmed history safe while the members change. The {@code LengthRecorder} tells the
 * ledger what must exist, the {@code CopyVerifier} what this node has read back, and a {@code
 * Leave} waits for both. The {@code AbsenceMarker} finds the nodes that stay silent. All take their
 * time and their ledger as arguments, so the simulator runs them.
 */
package io.cutwatch.node.handover;
