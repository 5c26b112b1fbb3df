package io.cutwatch.node.retention;

import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Retention.StoredBase;
import io.cutwatch.node.snapshots.CacheDisk;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * How long this node has known each base, by its steady clock: any wall clock may be wrong, or
 * jump. The ages are kept in a file, or a node that restarts often would never trim. An age is
 * never too high, so losing that file only puts a trim off.
 *
 * <pre>
 * file:  for each base its maker's date and its age, in microseconds; a CRC-32C
 * </pre>
 */
final class BaseAges {
  private static final System.Logger LOG = System.getLogger(BaseAges.class.getName());
  private static final long SAVE_EVERY_MICROS = 2_000_000;

  private final CacheDisk disk;
  private final Path file;

  /** By the maker's date, which a base that is made again for a late watch keeps. */
  private Map<Long, Long> firstSeen = new HashMap<>();

  private long savedMicros;

  BaseAges(CacheDisk disk, Path file, long steadyMicros) {
    this.disk = disk;
    this.file = file;
    savedMicros = steadyMicros;
    try {
      if (disk.exists(file)) {
        var saved = ByteBuffer.wrap(disk.readWhole(file)).asLongBuffer();
        while (saved.remaining() >= 2) {
          firstSeen.put(saved.get(), steadyMicros - saved.get());
        }
      }
    } catch (IOException e) {
      LOG.log(Level.WARNING, "The next trim may be late: {0}", e.getMessage());
    }
  }

  /** Notes the bases that are new among these, and forgets all others. */
  void review(List<Retention> all, long steadyMicros) {
    Map<Long, Long> before = firstSeen;
    firstSeen = new HashMap<>();
    all.stream()
        .flatMap(retention -> retention.bases().stream())
        .map(StoredBase::madeMicros)
        .forEach(made -> firstSeen.put(made, before.getOrDefault(made, steadyMicros)));
    if (!firstSeen.isEmpty() && steadyMicros - savedMicros >= SAVE_EVERY_MICROS) {
      save(steadyMicros);
    }
  }

  private void save(long steadyMicros) {
    savedMicros = steadyMicros;
    ByteBuffer ages = ByteBuffer.allocate(2 * Long.BYTES * firstSeen.size());
    firstSeen.forEach((made, seen) -> ages.putLong(made).putLong(steadyMicros - seen));
    try {
      disk.replace(file, ages.array());
    } catch (IOException e) {
      // A full disk must not stop the trim that would free it.
      LOG.log(Level.DEBUG, "Cannot save the ages of bases", e);
    }
  }

  /** One that has just been reviewed, with each base dated by when this node first saw it. */
  Retention bySteadyClock(Retention retention) {
    List<StoredBase> dated = retention.bases().stream().map(this::redated).toList();
    return new Retention(
        retention.retainMillis(), dated, retention.evidenceBytes(), retention.pause());
  }

  private StoredBase redated(StoredBase base) {
    long seen = Objects.requireNonNull(firstSeen.get(base.madeMicros()));
    return new StoredBase(base.number(), base.bytes(), seen, base.lastWatchId(), base.detections());
  }
}
