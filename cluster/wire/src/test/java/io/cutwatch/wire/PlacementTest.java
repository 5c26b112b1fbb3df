package io.cutwatch.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
  @Test
  void spreadsThreeCopiesEvenlyAndANewStoreMovesAtMostOne() {
    Placement ten = placement(10);
    Placement eleven = placement(11);
    Map<Address, Integer> copies = new HashMap<>();
    for (long history = 0; history < 10_000; history++) {
      List<Address> before = ten.storesOf(history);
      assertThat(before).hasSize(3).doesNotHaveDuplicates();
      assertThat(eleven.storesOf(history)).filteredOn(before::contains).hasSizeGreaterThan(1);
      before.forEach(store -> copies.merge(store, 1, Integer::sum));
    }
    assertThat(copies.values()).hasSize(10).allMatch(count -> Math.abs(count - 3_000) < 200);
  }

  @Test
  void historiesWhoseIdsStartAlikeShareTheirStores() {
    Placement ten = placement(10);

    assertThat(ten.storesOf(0xabc_000000001L)).isEqualTo(ten.storesOf(0xabc_fedcba987L));
    assertThat(ten.storesOf(0xabc_000000001L)).isNotEqualTo(ten.storesOf(0xabd_000000001L));
  }

  @Test
  void onlyALoneStoreConfirmsByItself() {
    assertThat(placement(1).quorum()).isEqualTo(1);
    assertThat(placement(2).quorum()).isEqualTo(2);
  }

  private static Placement placement(int stores) {
    return new Placement(
        IntStream.range(0, stores)
            .mapToObj(i -> new ClusterView.Member("n" + i, new Address("node", 7001 + 3 * i)))
            .toList());
  }
}
