package io.cutwatch.properties;

import io.cutwatch.checker.index.Shortcuts;
import io.cutwatch.checker.index.Thresholds;
import java.util.Random;

/**
 * Shrinks a checker's turns, batches and widths, so that small runs take the paths of large ones.
 */
final class Limits {
  /** With shorter turns, a long recording would take too many steps. */
  private static final int BYTES_PER_TURN_EFFORT = 16;

  private Limits() {}

  /** A third are the usual ones. */
  static Thresholds draw(Random random, Recording recording) {
    return draw(random, recording.histories().stream().mapToLong(h -> h.bytes().length).sum());
  }

  static Thresholds draw(Random random, long recordedBytes) {
    return random.nextInt(3) == 0
        ? Thresholds.USUAL
        : shrunk(random, recordedBytes / BYTES_PER_TURN_EFFORT);
  }

  static Thresholds shrunk(Random random, long leastTurnEffort) {
    return new Thresholds(
        Math.max(leastTurnEffort, 1L << random.nextInt(6, 16)),
        random.nextInt(2, 5),
        random.nextInt(-1, 10),
        random.nextInt(1, 4),
        10_000_000L << random.nextInt(8),
        1 << random.nextInt(4),
        Shortcuts.USUAL);
  }
}
