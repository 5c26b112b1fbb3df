package io.cutwatch.ledger;

import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Sorted keys and their values, for what is too large for the heap. One writer, many readers. */
public interface Table extends AutoCloseable {
  byte @Nullable [] get(byte[] key);

  /** The value of the first key in [from, to). */
  byte @Nullable [] first(byte[] from, byte[] to);

  /** Shows the entries of [from, to) in order, for as long as the visitor returns true. */
  void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor);

  void putAll(List<Map.Entry<byte[], byte[]>> entries);

  /** Deletes the keys in [from, to), compared as unsigned bytes. */
  void deleteRange(byte[] from, byte[] to);

  /** Asks that the space of a range that was deleted for good be given back soon. */
  default void reclaim(byte[] from, byte[] to) {}

  @Override
  void close();
}
