package io.cutwatch.load.tidewater;

import java.util.SplittableRandom;

/** A region's accounts. An account is known by its rank, 0 for the busiest. */
final class Accounts {
  private static final int STANDARD_COUNT = 200_000;
  private static final int NUMBER_BITS = 26;
  private static final long NUMBER_MASK = (1L << NUMBER_BITS) - 1;

  private final int count;
  private final double logOfRange;
  private final long offset;
  private final long oddFactor;
  private final int firstShard;
  private final int shards;

  Accounts(Workload workload, Topology topology, int region) {
    count = STANDARD_COUNT / (workload.shape() == Shape.GROUPS ? topology.regions() : 1);
    logOfRange = Math.log(count + 1);
    SplittableRandom random = new SplittableRandom(workload.seed());
    offset = random.nextLong() + (long) region * count;
    oddFactor = random.nextLong() | 1;
    shards = topology.shardsPerRegion();
    firstShard = region * shards;
  }

  int count() {
    return count;
  }

  /**
   * Draws from Zipf's law with exponent 1, exactly and with no table. The first draw gives k in
   * proportion to ln(1 + 1/k), and the rejection turns that into 1/k.
   */
  int draw(SplittableRandom random) {
    while (true) {
      int k = Math.min(count, (int) Math.exp(random.nextDouble() * logOfRange));
      if (random.nextDouble() * k * Math.log(1 + 1.0 / k) <= Math.log(2)) {
        return k - 1;
      }
    }
  }

  /** The key of the account's lock. Each step is one-to-one, so no two accounts share a number. */
  long number(int account) {
    long scattered = ((account + offset) * oddFactor) & NUMBER_MASK;
    return scattered ^ (scattered >>> (NUMBER_BITS / 2));
  }

  int shard(int account) {
    return firstShard + (int) (number(account) % shards);
  }
}
