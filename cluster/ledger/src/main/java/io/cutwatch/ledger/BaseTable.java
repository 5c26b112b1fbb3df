package io.cutwatch.ledger;

import static io.cutwatch.ledger.Command.PutBasePiece.PIECE_BYTES;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lays the pieces of bases, and {@link Evidence}, out in the table, among the keys of their run's
 * {@link DetectionTable}.
 *
 * <pre>
 * run 'B' draft offset -> bytes
 * run 'E' sequence 0   -> evidence
 * </pre>
 */
final class BaseTable {
  static final byte BY_DRAFT = 'B';
  static final byte BY_DETECTION = 'E';

  private final Table table;

  BaseTable(Table table) {
    this.table = table;
  }

  void put(long run, long draft, long offset, byte[] bytes) {
    List<Map.Entry<byte[], byte[]>> pieces = new ArrayList<>();
    for (int from = 0; from < bytes.length; from += PIECE_BYTES) {
      byte[] piece = Arrays.copyOfRange(bytes, from, Math.min(bytes.length, from + PIECE_BYTES));
      pieces.add(Map.entry(key(run, BY_DRAFT, draft, offset + from), piece));
    }
    table.putAll(pieces);
  }

  byte @Nullable [] get(long run, long draft, long offset) {
    return table.get(key(run, BY_DRAFT, draft, offset));
  }

  void delete(long run, long draft) {
    table.deleteRange(key(run, BY_DRAFT, draft, 0), key(run, BY_DRAFT, draft, Long.MAX_VALUE));
  }

  /** Returns false if the detection has some already. */
  boolean putEvidence(long run, long sequence, byte[] bytes) {
    byte[] key = key(run, BY_DETECTION, sequence, 0);
    boolean first = table.get(key) == null;
    if (first) {
      table.putAll(List.of(Map.entry(key, bytes)));
    }
    return first;
  }

  byte @Nullable [] evidenceFrom(long run, long sequence) {
    return table.first(
        key(run, BY_DETECTION, sequence, 0), key(run, BY_DETECTION, Long.MAX_VALUE, 1));
  }

  private static byte[] key(long run, byte kind, long number, long offset) {
    return ByteBuffer.allocate(3 * Long.BYTES + 1)
        .putLong(run)
        .put(kind)
        .putLong(number)
        .putLong(offset)
        .array();
  }
}
