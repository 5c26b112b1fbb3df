package io.cutwatch.ledger;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sorted keys and their values, for what is too large for the heap. One writer, many readers. */
public interface Table extends AutoCloseable {
  byte @Nullable [] get(byte[] key);

  void putAll(List<Map.Entry<byte[], byte[]>> entries);

  /** Deletes the keys in [from, to), compared as unsigned bytes. */
  void deleteRange(byte[] from, byte[] to);

  @Override
  void close();
}
