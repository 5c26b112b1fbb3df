package io.cutwatch.cli.notify;

import io.cutwatch.cli.console.Terminal;

/** How long to wait before the next try. It doubles while nothing gets through. */
final class RetryPause {
  private static final long FIRST_MILLIS = 500;
  private static final long MAX_MILLIS = 60_000;

  private long millis;

  long millis() {
    return millis;
  }

  void succeeded() {
    millis = 0;
  }

  void failed(Exception failure) {
    millis = Math.min(MAX_MILLIS, Math.max(FIRST_MILLIS, 2 * millis));
    Terminal.tell(failure.getMessage() + "; trying again in " + millis + " ms");
  }
}
