package io.cutwatch.store;

import io.cutwatch.store.bytes.Copy;
import io.cutwatch.store.partitions.DamagedFile;
import io.cutwatch.store.partitions.Partition;
import io.cutwatch.store.partitions.RunStorage;
import io.cutwatch.wire.Clock;
import io.cutwatch.wire.HistoryLength;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Placement;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A store's account of the confirmed bytes that it has, for the ledger. Thread-safe. */
public final class StoreAccount {
  /**
   * Where a store stands with the members.
   *
   * @param groups those that belong on it in this epoch
   * @param mayRecord its {@link #lengths} cover all that a leave of this epoch must get from it
   * @param silentMillis for how long it has had no link to each member that it has none to
   * @param unwritableMillis for how long its disk has been full, or has failed to take its log
   */
  public record Standing(
      long epoch,
      Set<Integer> groups,
      boolean mayRecord,
      Map<String, Long> silentMillis,
      long unwritableMillis) {}

  private final StoreCatalog catalog;
  private final FileKeeper files;
  private final Clock clock;
  private volatile @Nullable Standing standing;

  StoreAccount(StoreCatalog catalog, FileKeeper files, Clock clock) {
    this.catalog = catalog;
    this.files = files;
    this.clock = clock;
  }

  void publish(Standing latest) {
    standing = latest;
  }

  /** Null before the store's first view. */
  public @Nullable Standing standing() {
    return standing;
  }

  /** Rises whenever the run's {@link #lengths} may have changed. It costs far less. */
  public long version(String run) {
    return partitionsOf(run).stream().mapToLong(each -> each.coverage.version()).sum();
  }

  /** In the order of the histories' ids. A block that cannot be read was confirmed all the same. */
  public List<HistoryLength> lengths(String run) {
    Map<Long, HistoryLength> lengths = new TreeMap<>();
    // These first, since a block that is salvaged meanwhile moves from here to its partition.
    for (DamagedFile file : catalog.setAside.files()) {
      if (run.equals(file.run())) {
        for (Message.Range block : file.lacking()) {
          raise(lengths, new HistoryLength(block.history(), 0, block.offset() + block.length()));
        }
      }
    }
    for (Copy copy : copies(run)) {
      raise(lengths, new HistoryLength(copy.history(), copy.length(), copy.end()));
    }
    return List.copyOf(lengths.values());
  }

  /** All that it can serve of a run. */
  public List<Copy> copies(String run) {
    return partitionsOf(run).stream().flatMap(each -> each.copies().stream()).toList();
  }

  private static void raise(Map<Long, HistoryLength> lengths, HistoryLength length) {
    lengths.merge(
        length.history(),
        length,
        (a, b) ->
            new HistoryLength(
                a.history(),
                Math.max(a.readable(), b.readable()),
                Math.max(a.confirmed(), b.confirmed())));
  }

  /**
   * Has the store file a history up to a length, and read it back. Repeat it until it returns 0.
   *
   * @return the untrimmed bytes that it has yet to fetch, plus those that it has yet to read back
   */
  public long verify(String name, long history, long length) {
    RunStorage run = catalog.run(name);
    Partition partition = run == null ? null : run.partitions.get(Placement.groupOf(history));
    if (run == null || partition == null) {
      return 2 * length;
    }
    long start = run.start(history);
    long unread = partition.readBack.bytes().countMissing(history, start, length);
    if (unread == 0) {
      return 0;
    }
    partition.readBack.wantUrgently(clock.millis());
    long missing = partition.coverage.countMissing(history, start, length);
    if (missing == 0 && !partition.hasFiled(history, length)) {
      files.fileSoon();
    }
    return missing + unread;
  }

  private Collection<Partition> partitionsOf(String name) {
    RunStorage run = catalog.run(name);
    return run == null ? List.of() : run.partitions.values();
  }
}
