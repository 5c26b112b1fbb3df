package io.cutwatch.checker;

/**
 * The shards that a checker matches at once. It <em>trails</em> with the rest, since another
 * checker leads those. Every checker gives a watch or a key to a shard of the same parity.
 */
public enum Lead {
  ALL,
  EVEN,
  ODD,
  NONE;

  boolean includes(int shard) {
    return this == ALL || this == (shard % 2 == 0 ? EVEN : ODD);
  }
}
