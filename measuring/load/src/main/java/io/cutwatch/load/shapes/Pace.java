package io.cutwatch.load.shapes;

import java.util.SplittableRandom;

/** Things to do at a fixed rate, whatever became of earlier ones. */
final class Pace {
  private final double perMicro;
  private final long maxBacklog;
  private final double phase;
  private long done;

  Pace(double perSecond, SplittableRandom random) {
    perMicro = perSecond / 1e6;
    maxBacklog = (long) perSecond + 100;
    phase = random.nextDouble();
  }

  /** Gives up what is over a second late, and returns how many that is. */
  long shed(long nowMicros) {
    long shed = Math.max(0, due(nowMicros) - done - maxBacklog);
    done += shed;
    return shed;
  }

  boolean isDue(long nowMicros) {
    return done < due(nowMicros);
  }

  void did(int count) {
    done += count;
  }

  private long due(long nowMicros) {
    return (long) (nowMicros * perMicro + phase);
  }
}
