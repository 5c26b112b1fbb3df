package io.cutwatch.model;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Some of a run's <em>buckets</em>: those whose number leaves this remainder. The bucket of a key
 * or a watch never changes, so a share can be split with no bucket going to another.
 */
public record Share(int index, int of) {
  public static final Share WHOLE = new Share(0, 1);

  public boolean has(long bucket) {
    return Math.floorMod(bucket, of) == index;
  }

  public boolean contains(Share other) {
    return other.of % of == 0 && has(other.index);
  }

  /** Equal parts. The first keeps this one's index, and no share outside has that of another. */
  public List<Share> split(int ways) {
    return IntStream.range(0, ways).mapToObj(n -> new Share(index + n * of, of * ways)).toList();
  }

  @Override
  public String toString() {
    return of == 1 ? "whole" : "share-" + index + "/" + of;
  }
}
