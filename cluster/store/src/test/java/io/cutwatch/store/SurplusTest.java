package io.cutwatch.store;

import static io.cutwatch.store.SteppedStore.RUN;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.store.partitions.Partition;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Extent;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.StreamId;
import io.cutwatch.wire.Stretch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A store of five has a segment of a group that now belongs on three others. */
class SurplusTest {
  private static final int LENGTH = 100;

  @ParameterizedTest
  @CsvSource({"false, 3, true", "false, 2, false", "true, 3, true", "true, 2, false"})
  void itIsDroppedOnlyOnceAllHaveItThoughThisDiskIsFull(
      boolean full, int ownersWithIt, boolean dropped, @TempDir Path directory) throws IOException {
    try (var node =
        new SteppedStore(new CountingDisk(directory), StoreLimits.DEFAULT, "b", "c", "d", "e")) {
      Placement placement = node.store.catalog.placement();
      Partition surplus = surplusFrom(0, node);
      verify(node, surplus, rank -> new Extent(0, rank < ownersWithIt ? LENGTH : 0));

      node.disk.full = () -> full;
      ship(node, groupWhere(placement, true));

      node.ticks(20 + (int) (StoreLimits.DEFAULT.surplusMillis() / Store.TICK_MILLIS));

      assertThat(surplus.segments.all().isEmpty()).isEqualTo(dropped);
    }
  }

  @ParameterizedTest
  @CsvSource({"500, 600, true", "501, 600, false", "0, 599, false"})
  void aStandInsBytesGoOnceJustThoseAreReadBack(
      long from, long to, boolean dropped, @TempDir Path directory) throws IOException {
    try (var node =
        new SteppedStore(new CountingDisk(directory), StoreLimits.DEFAULT, "b", "c", "d", "e")) {
      Partition surplus = surplusFrom(500, node);
      verify(node, surplus, holder -> new Extent(from, to));

      node.ticks(20 + (int) (StoreLimits.DEFAULT.surplusMillis() / Store.TICK_MILLIS));

      assertThat(surplus.segments.all().isEmpty()).isEqualTo(dropped);
    }
  }

  private static Partition surplusFrom(long offset, SteppedStore node) throws IOException {
    int group = groupWhere(node.store.catalog.placement(), false);
    Partition surplus = node.store.catalog.partition(RUN, group);
    surplus.files.add(
        segment -> segment.add((long) group << 42, offset, new byte[LENGTH], 0, LENGTH));
    node.ticks(20);
    return surplus;
  }

  private static void verify(SteppedStore node, Partition surplus, IntFunction<Extent> byRank) {
    Placement placement = node.store.catalog.placement();
    List<Address> holders = placement.storesOfGroup(surplus.group);
    for (int i = 0; i < holders.size(); i++) {
      String holder = holders.get(i).host();
      var follow =
          new Message.Follow(holder, placement.fingerprint(), List.of(), List.of(), List.of());
      node.store.accept(new SteppedStore.TestLink()).received(follow);
      var holding =
          new Message.Holding(
              (long) surplus.group << 42, 0, 1_000, 0, List.of(), List.of(byRank.apply(i)));
      node.fromPeer(holder, new Message.Holdings(RUN, surplus.group, List.of(holding)));
    }
  }

  private static int groupWhere(Placement placement, boolean belongsHere) {
    return IntStream.range(1, Placement.GROUPS)
        .filter(group -> placement.belongsOn("a", group) == belongsHere)
        .findFirst()
        .orElseThrow();
  }

  private static void ship(SteppedStore node, int group) {
    var page = SteppedStore.page((long) group << 42, 0, LENGTH, 0);
    var stretch = new Stretch(new StreamId(RUN, group, 1), 0, 0, List.of(page));
    node.shipper(new SteppedStore.TestLink()).received(new Message.Pages(List.of(stretch)));
  }
}
