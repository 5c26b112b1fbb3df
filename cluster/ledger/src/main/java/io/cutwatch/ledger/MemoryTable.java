package io.cutwatch.ledger;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A table in the heap. */
final class MemoryTable implements Table {
  private final NavigableMap<byte[], byte[]> values =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

  @Override
  public byte @Nullable [] get(byte[] key) {
    return values.get(key);
  }

  @Override
  public byte @Nullable [] first(byte[] from, byte[] to) {
    Map.Entry<byte[], byte[]> entry = values.subMap(from, true, to, false).firstEntry();
    return entry == null ? null : entry.getValue();
  }

  @Override
  public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
    for (Map.Entry<byte[], byte[]> entry : values.subMap(from, to).entrySet()) {
      if (!visitor.test(entry.getKey(), entry.getValue())) {
        return;
      }
    }
  }

  @Override
  public void putAll(List<Map.Entry<byte[], byte[]>> entries) {
    entries.forEach(entry -> values.put(entry.getKey(), entry.getValue()));
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    values.subMap(from, to).clear();
  }

  List<Map.Entry<byte[], byte[]>> entries() {
    return List.copyOf(values.entrySet());
  }

  @Override
  public void close() {}
}
