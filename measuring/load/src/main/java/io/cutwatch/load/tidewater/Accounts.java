package io.cutwatch.load.tidewater;

import java.util.SplittableRandom;

/** A region's accounts. An account is known by its rank, 0 for the busiest. */
final class Accounts {
  private static final int STANDARD_COUNT = 200_000;
  private static final int NUMBER_BITS = 26;
  private static final long NUMBER_MASK = (1L << NUMBER_BITS) - 1;

  private final int count;
  private final Zipf zipf;
  private final long offset;
  private final long oddFactor;
  private final int firstShard;
  private final int shards;

  Accounts(Workload workload, Topology topology, int region) {
    count = STANDARD_COUNT / (workload.shape() == Shape.GROUPS ? topology.regions() : 1);
    zipf = new Zipf(count);
    SplittableRandom random = new SplittableRandom(workload.seed());
    offset = random.nextLong() + (long) region * count;
    oddFactor = random.nextLong() | 1;
    shards = topology.shardsPerRegion();
    firstShard = region * shards;
  }

  int count() {
    return count;
  }

  int draw(SplittableRandom random) {
    return zipf.draw(random);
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
