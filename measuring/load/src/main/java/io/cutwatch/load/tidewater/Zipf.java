package io.cutwatch.load.tidewater;

import java.util.SplittableRandom;

/** Zipf's law with exponent 1, over ranks from 0. */
public final class Zipf {
  private final int count;
  private final double logOfRange;

  public Zipf(int count) {
    this.count = count;
    logOfRange = Math.log(count + 1);
  }

  /**
   * Draws exactly and with no table. The first draw gives k in proportion to ln(1 + 1/k), and the
   * rejection turns that into 1/k.
   */
  public int draw(SplittableRandom random) {
    while (true) {
      int k = Math.min(count, (int) Math.exp(random.nextDouble() * logOfRange));
      if (random.nextDouble() * k * Math.log(1 + 1.0 / k) <= Math.log(2)) {
        return k - 1;
      }
    }
  }
}
