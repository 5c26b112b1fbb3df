package io.cutwatch.node.checking;

/**
 * A detection was found before its checker had heard of a jump or a breach. A snapshot or a base
 * that is being made counts on it, or its watch has left the checker. So the checker goes back to
 * its last snapshot.
 */
final class ClocksChangedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  ClocksChangedException() {
    super("it has heard news of the hosts' clocks, and starts again");
  }
}
