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
      int group = groupWhere(placement, false);
      long history = (long) group << 42;
      Partition surplus = node.store.catalog.partition(RUN, group);
      surplus.files.add(segment -> segment.add(history, 0, new byte[LENGTH], 0, LENGTH));
      List<String> owners = placement.storesOfGroup(group).stream().map(Address::host).toList();
      node.ticks(20);
      for (int i = 0; i < owners.size(); i++) {
        var follow =
            new Message.Follow(
                owners.get(i), placement.fingerprint(), List.of(), List.of(), List.of());
        node.store.accept(new SteppedStore.TestLink()).received(follow);
        var verified = List.of(new Extent(0, i < ownersWithIt ? LENGTH : 0));
        var holding = new Message.Holding(history, 0, LENGTH, 0, List.of(), verified);
        node.fromPeer(owners.get(i), new Message.Holdings(RUN, group, List.of(holding)));
      }
      node.disk.full = () -> full;
      ship(node, groupWhere(placement, true));

      node.ticks(20 + (int) (StoreLimits.DEFAULT.surplusMillis() / Store.TICK_MILLIS));

      assertThat(surplus.segments.all().isEmpty()).isEqualTo(dropped);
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
