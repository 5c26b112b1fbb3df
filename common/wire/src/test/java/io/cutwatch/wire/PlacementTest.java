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
    for (int group = 0; group < Placement.GROUPS; group++) {
      List<Address> before = ten.storesOfGroup(group);
      assertThat(before).hasSize(3).doesNotHaveDuplicates();
      assertThat(eleven.storesOfGroup(group)).filteredOn(before::contains).hasSizeGreaterThan(1);
      before.forEach(store -> copies.merge(store, 1, Integer::sum));
    }
    assertThat(copies.values()).hasSize(10).allMatch(count -> count > 9 && count < 29);
  }

  @Test
  void historiesWhoseIdsStartAlikeShareTheirStores() {
    Placement ten = placement(10);

    assertThat(ten.storesOf(0xabc_000000001L)).isEqualTo(ten.storesOf(0xa80_fedcba987L));
    assertThat(ten.storesOf(0xabc_000000001L)).isNotEqualTo(ten.storesOf(0xac0_000000001L));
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
