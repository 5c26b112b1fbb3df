package io.cutwatch.audit;

import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.Probe;
import java.util.List;

/** Two processes that never talk and hold the same keys, so that every key is a detection. */
public final class Flood {
  static final List<String> PROCESSES = List.of("flood-x", "flood-y");
  static final int KEYS = 1_000_000;
  static final String WATCH = "flood";
  static final String CONDITION = "flood[$k]@flood-x AND flood[$k]@flood-y";

  private Flood() {}

  /** Takes the number of keys. */
  public static void main(String[] args) throws InterruptedException {
    try (Probe x = Probe.open(PROCESSES.get(0));
        Probe y = Probe.open(PROCESSES.get(1))) {
      List<KeyedFlag> flags = List.of(x.keyedFlag(WATCH), y.keyedFlag(WATCH));
      for (long key = 0, keys = Long.parseLong(args[0]); key < keys; key++) {
        for (KeyedFlag flag : flags) {
          flag.set(key, true);
          flag.set(key, false);
        }
        if (key % 100 == 0) {
          Thread.sleep(1);
        }
      }
    }
  }
}
