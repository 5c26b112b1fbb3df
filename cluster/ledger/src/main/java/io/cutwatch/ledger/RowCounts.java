package io.cutwatch.ledger;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a saved catalog says that the table holds. The rest of the catalog is skipped, since a
 * second copy of it might not fit the heap.
 */
@JsonIgnoreProperties(ignoreUnknown = true)
public final class RowCounts {
  private final Map<String, OfRun> runs = new LinkedHashMap<>();

  @JsonIgnoreProperties(ignoreUnknown = true)
  private record OfRun(
      long id, String name, long detections, @Nullable RetentionRecord retention) {}

  /** As {@link Table#scan}. */
  public interface Rows<E extends Exception> {
    void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) throws E;
  }

  private RowCounts() {}

  public static RowCounts of(byte[] savedCatalog) {
    return Codec.decode(savedCatalog, RowCounts.class);
  }

  /** Names something of which the table has less than the catalog counts. */
  public <E extends Exception> Optional<String> lackingIn(Rows<E> rows) throws E {
    for (OfRun run : runs.values()) {
      if (sum(rows, run, DetectionTable.BY_SEQUENCE, DetectionTable::countIn) < run.detections) {
        return Optional.of("detections of run \"" + run.name + '"');
      }
      if (run.retention != null && lacksBytes(rows, run, run.retention.toRetention())) {
        return Optional.of("bases or evidence of run \"" + run.name + '"');
      }
    }
    return Optional.empty();
  }

  private static <E extends Exception> boolean lacksBytes(Rows<E> rows, OfRun run, Retention kept)
      throws E {
    long baseBytes = kept.bases().stream().mapToLong(Retention.StoredBase::bytes).sum();
    return sum(rows, run, BaseTable.BY_DRAFT, piece -> piece.length) < baseBytes
        || sum(rows, run, BaseTable.BY_DETECTION, evidence -> evidence.length)
            < kept.evidenceBytes();
  }

  private static <E extends Exception> long sum(
      Rows<E> rows, OfRun run, byte kind, ToLongFunction<byte[]> amount) throws E {
    var sum = new AtomicLong();
    rows.scan(
        prefix(run, kind),
        prefix(run, kind + 1),
        (key, value) -> {
          sum.addAndGet(amount.applyAsLong(value));
          return true;
        });
    return sum.get();
  }

  private static byte[] prefix(OfRun run, int kind) {
    return ByteBuffer.allocate(Long.BYTES + 1).putLong(run.id).put((byte) kind).array();
  }
}
