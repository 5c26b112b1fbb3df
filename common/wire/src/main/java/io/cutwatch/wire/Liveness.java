package io.cutwatch.wire;

/** Says, each second, whether a link has been idle or its other end silent. */
final class Liveness {
  enum Step {
    NONE,
    PULSE,
    CLOSE
  }

  private static final int MAX_SILENT_CHECKS = 5;

  private boolean sent;
  private boolean heard;
  private int silentChecks;

  /** Call for each message, but not for a pulse. */
  void sent() {
    sent = true;
  }

  void heard() {
    heard = true;
  }

  /** A link that is not being read cannot be silent. */
  Step check(boolean reading) {
    silentChecks = heard || !reading ? 0 : silentChecks + 1;
    Step step = silentChecks >= MAX_SILENT_CHECKS ? Step.CLOSE : sent ? Step.NONE : Step.PULSE;
    heard = false;
    sent = false;
    return step;
  }
}
