package io.cutwatch.load.shapes;

import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;

/** Things to do at a given rate, whatever became of earlier ones. */
final class Pace {
  private final double perMicro;
  private final long maxBacklog;
  private final double phase;
  private final LongUnaryOperator steadyMicros;
  private long done;

  Pace(double perSecond, SplittableRandom random) {
    this(perSecond, 1, LongUnaryOperator.identity(), random);
  }

  Pace(double meanPerSecond, Bursts bursts, SplittableRandom random) {
    this(meanPerSecond, Bursts.FACTOR, bursts::steadyMicros, random);
  }

  private Pace(
      double perSecond, int peak, LongUnaryOperator steadyMicros, SplittableRandom random) {
    this.steadyMicros = steadyMicros;
    perMicro = perSecond / 1e6;
    maxBacklog = (long) (peak * perSecond) + 100;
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
    return (long) (steadyMicros.applyAsLong(nowMicros) * perMicro + phase);
  }
}
