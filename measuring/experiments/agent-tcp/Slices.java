import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets the loads of several set-ups take turns by the wall clock, so that all meet the same noise.
 * Its arguments are NAME TURN TURNS ROUNDS START_MILLIS. The first third of the rounds is a warm-up.
 */
final class Slices {
  private static final long MILLIS = Long.getLong("slice", 100);

  final LongAdder done = new LongAdder();
  private final String name;
  private final int turn;
  private final int turns;
  private final int rounds;
  private final long start;

  Slices(String[] arguments, int first) {
    name = arguments[first];
    turn = Integer.parseInt(arguments[first + 1]);
    turns = Integer.parseInt(arguments[first + 2]);
    rounds = Integer.parseInt(arguments[first + 3]);
    start = Long.parseLong(arguments[first + 4]);
  }

  void awaitTurn() {
    long now = System.currentTimeMillis();
    long ahead = Math.floorMod(start + turn * MILLIS - now, turns * MILLIS);
    if (ahead <= (turns - 1) * MILLIS) {
      sleepUntil(now + ahead);
    }
  }

  private static void sleepUntil(long millis) {
    while (System.currentTimeMillis() < millis) {
      LockSupport.parkUntil(millis);
    }
  }

  /** Prints the operations a second, and ends the process. */
  void report() {
    long[] rates = new long[rounds];
    for (int round = 0; round < rounds; round++) {
      long begin = start + (round * turns + turn) * MILLIS;
      sleepUntil(begin + MILLIS / 10);
      long before = done.sum();
      long from = System.nanoTime();
      sleepUntil(begin + MILLIS * 9 / 10);
      rates[round] = (done.sum() - before) * 1_000_000_000 / (System.nanoTime() - from);
    }
    long[] warm = Arrays.stream(rates).skip(rounds / 3).sorted().toArray();
    System.out.printf(
        "%-14s mean %,9.0f   least %,8d   median %,8d   most %,8d%n",
        name, Arrays.stream(warm).average().orElse(0), warm[0], warm[warm.length / 2], warm[warm.length - 1]);
    sleepUntil(start + rounds * turns * MILLIS);
    Runtime.getRuntime().halt(0);
  }
}
