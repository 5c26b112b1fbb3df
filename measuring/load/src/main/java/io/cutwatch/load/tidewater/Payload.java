package io.cutwatch.load.tidewater;

import java.util.SplittableRandom;

/** The sizes of messages, the service's own header included. */
public enum Payload {
  /** Uniform from 100 to 300 bytes. */
  STANDARD,
  /** Always 64 bytes. */
  SMALL,
  /** Pareto with shape 1.3, from 50 bytes up to 64 KiB. The mean is about 197. */
  HEAVY;

  static final int MAX_BYTES = 64 << 10;

  public int nextSize(SplittableRandom random) {
    return switch (this) {
      case STANDARD -> random.nextInt(100, 301);
      case SMALL -> 64;
      case HEAVY -> (int) Math.min(MAX_BYTES, 50 / Math.pow(1 - random.nextDouble(), 1 / 1.3));
    };
  }
}
