package io.cutwatch.store.mirror;

import io.cutwatch.store.bytes.BlockPool;
import io.cutwatch.store.bytes.Memtable;
import io.cutwatch.store.bytes.Read;
import io.cutwatch.store.bytes.RecentBytes;
import io.cutwatch.wire.Page;
import io.cutwatch.wire.PageCursor;
import io.cutwatch.wire.Placement;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A mirror's bytes in memory, in an older and a newer half. Each group's are apart, or every read
 * of a backlog would wait for the transposing of the whole run. Thread-safe.
 */
public final class MirrorCache {
  private final List<RecentBytes> byGroup;

  MirrorCache(BlockPool pool) {
    byGroup = Stream.generate(() -> new RecentBytes(pool, null)).limit(Placement.GROUPS).toList();
  }

  /** Takes a page, all of whose pieces are of one group. */
  public void add(Page page) {
    var piece = new PageCursor(page);
    if (piece.next()) {
      of(piece.history()).add(page);
    }
  }

  public long bytes() {
    return byGroup.stream().mapToLong(RecentBytes::bytes).sum();
  }

  void read(Read read, boolean queuedPagesToo) {
    if (queuedPagesToo) {
      of(read.history).transpose();
    }
    of(read.history).read(read);
  }

  void transpose() {
    byGroup.stream().filter(RecentBytes::hasQueue).forEach(RecentBytes::transpose);
  }

  long newerBytes() {
    return bytes()
        - byGroup.stream()
            .map(RecentBytes::frozen)
            .filter(Objects::nonNull)
            .mapToLong(Memtable::size)
            .sum();
  }

  /** Drops the older half, whose place the newer takes. */
  void age() {
    for (RecentBytes group : byGroup) {
      group.dropFrozen();
      group.freeze();
    }
  }

  private RecentBytes of(long history) {
    return byGroup.get(Placement.groupOf(history));
  }
}
