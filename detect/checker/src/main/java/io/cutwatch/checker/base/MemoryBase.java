package io.cutwatch.checker.base;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A base in the heap, with the earlier bytes that it refers to, for trimming with no ledger. */
public final class MemoryBase {
  public static final MemoryBase START = new MemoryBase(0, Map.of(), new byte[0]);

  private final long number;
  private final Map<Long, byte[]> stored;
  private final Base base;

  MemoryBase(long number, Map<Long, byte[]> sources, byte[] own) {
    this.number = number;
    Map<Long, byte[]> all = new HashMap<>(sources);
    all.put(number, own);
    stored = all;
    BaseBytes bytes =
        (of, at, length) ->
            Arrays.copyOfRange(requireNonNull(all.get(of)), (int) at, (int) at + length);
    base = Base.read(bytes, number, own.length);
  }

  /** What a maker writes that has this base as its parent. */
  public MemoryBase next(BaseMaker maker, Map<String, Long> watchIds) {
    return next(number + 1, maker, watchIds);
  }

  /** The same, where later bases than this one have taken some numbers. */
  public MemoryBase next(long nextNumber, BaseMaker maker, Map<String, Long> watchIds) {
    return next(nextNumber, maker, watchIds, Forgetting.NEVER);
  }

  public MemoryBase next(BaseMaker maker, Map<String, Long> watchIds, Forgetting forgetting) {
    return next(number + 1, maker, watchIds, forgetting);
  }

  private MemoryBase next(
      long nextNumber, BaseMaker maker, Map<String, Long> watchIds, Forgetting forgetting) {
    var out = new ByteArrayOutputStream();
    Map<Long, byte[]> sources = new HashMap<>(stored);
    sources.keySet().retainAll(maker.write(watchIds, forgetting, out::writeBytes));
    return new MemoryBase(nextNumber, sources, out.toByteArray());
  }

  public Base base() {
    return base;
  }

  /** How much was written for this base. */
  public long ownBytes() {
    return requireNonNull(stored.get(number)).length;
  }

  public long allBytes() {
    return bytesOf(List.of(this));
  }

  /** What a ledger keeps for these bases, which share some bytes. */
  public static long bytesOf(Collection<MemoryBase> bases) {
    Map<Long, byte[]> all = new HashMap<>();
    bases.forEach(base -> all.putAll(base.stored));
    return all.values().stream().mapToLong(bytes -> bytes.length).sum();
  }
}
