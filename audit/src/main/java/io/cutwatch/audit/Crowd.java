package io.cutwatch.audit;

import io.cutwatch.probe.Probe;

/** Many processes that come and go. No watch is about them, but they make the run a large one. */
public final class Crowd {
  private Crowd() {}

  /** Takes a prefix for the names, and their number. */
  public static void main(String[] args) {
    for (int i = 0; i < Integer.parseInt(args[1]); i++) {
      try (Probe probe = Probe.open(args[0] + "-" + i)) {
        probe.flag("present").set(true);
      }
    }
  }
}
