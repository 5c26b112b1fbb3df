package io.cutwatch.ledger;

import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A table that starts in the heap, so that a short check never pays for opening one on disk. */
final class SpillingTable implements Table {
  private static final long HEAP_BYTES = 8 << 20;
  private static final long ENTRY_OVERHEAD_BYTES = 80;

  private final Supplier<Table> openDisk;
  private volatile Table current = new MemoryTable();
  private long bytes;

  SpillingTable(Supplier<Table> openDisk) {
    this.openDisk = openDisk;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return current.get(key);
  }

  @Override
  public byte @Nullable [] first(byte[] from, byte[] to) {
    return current.first(from, to);
  }

  @Override
  public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
    current.scan(from, to, visitor);
  }

  @Override
  public void putAll(List<Map.Entry<byte[], byte[]>> entries) {
    if (bytes > HEAP_BYTES && current instanceof MemoryTable heap) {
      Table disk = openDisk.get();
      disk.putAll(heap.entries());
      current = disk;
    }
    entries.forEach(
        entry -> bytes += ENTRY_OVERHEAD_BYTES + entry.getKey().length + entry.getValue().length);
    current.putAll(entries);
  }

  @Override
  public void deleteRange(byte[] from, byte[] to) {
    current.deleteRange(from, to);
  }

  @Override
  public void reclaim(byte[] from, byte[] to) {
    current.reclaim(from, to);
  }

  @Override
  public void close() {
    current.close();
  }
}
