package io.cutwatch.benchmarks;

import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.Probe;
import java.util.concurrent.locks.LockSupport;

/**
 * One process is silent while another piles up intervals, a million a second. Then it wakes to a
 * message from the middle of the pile. Arguments: the number of intervals, and of keys.
 */
public final class Pile {
  private static final int INTERVALS_PER_MILLISECOND = 1000;

  private Pile() {}

  public static void main(String[] args) {
    long intervals = Long.parseLong(args[0]);
    long keys = Long.parseLong(args[1]);
    try (Probe busy = Probe.open("busy");
        Probe sleeper = Probe.open("sleeper")) {
      KeyedFlag lock = busy.keyedFlag("lock");
      byte[] letter = {};
      for (long i = 0; i < intervals; i++) {
        if (i == intervals / 2) {
          letter = busy.stamp();
        }
        lock.set(i % keys, true);
        lock.set(i % keys, false);
        if (i % INTERVALS_PER_MILLISECOND == 0) {
          LockSupport.parkNanos(1_000_000);
        }
      }
      long key = intervals / 2 % keys;
      sleeper.accept(letter);
      sleeper.keyedFlag("lock").set(key, true);
      System.out.printf("expect key %d, interval %d of busy%n", key, intervals / 2 / keys + 1);
    }
  }
}
