package io.cutwatch.ledger;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lays the pieces of bases out in the table, among the keys of their run's {@link DetectionTable}.
 *
 * <pre>
 * run 'B' draft offset -> bytes
 * </pre>
 */
final class BaseTable {
  private static final byte BY_DRAFT = 'B';

  private final Table table;

  BaseTable(Table table) {
    this.table = table;
  }

  void put(long run, long draft, long offset, byte[] bytes) {
    table.putAll(List.of(Map.entry(key(run, draft, offset), bytes)));
  }

  byte @Nullable [] get(long run, long draft, long offset) {
    return table.get(key(run, draft, offset));
  }

  void delete(long run, long draft) {
    table.deleteRange(key(run, draft, 0), key(run, draft, Long.MAX_VALUE));
  }

  private static byte[] key(long run, long draft, long offset) {
    return ByteBuffer.allocate(3 * Long.BYTES + 1)
        .putLong(run)
        .put(BY_DRAFT)
        .putLong(draft)
        .putLong(offset)
        .array();
  }
}
