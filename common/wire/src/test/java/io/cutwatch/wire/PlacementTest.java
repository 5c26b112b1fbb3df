package io.cutwatch.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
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

  /** Stored data is found again only while this holds. */
  @Test
  void withNoZonesTheHoldersAreTheThreeBestScores() {
    Placement ten = placement(10);
    for (int group = 0; group < Placement.GROUPS; group++) {
      long key = group;
      Comparator<Address> byScore = Comparator.comparingLong(store -> Placement.score(store, key));
      assertThat(ten.storesOfGroup(group))
          .isEqualTo(ten.stores().stream().sorted(byScore.reversed()).limit(3).toList());
    }
  }

  @Test
  void holdersAndStandInsTakeAsManyZonesAsAnswerAndNoHolderThatAnswersIsReplaced() {
    var random = new Random(1);
    for (int round = 0; round < 2_000; round++) {
      int zones = 1 + random.nextInt(5);
      Map<Address, ClusterView.Member> members = new LinkedHashMap<>();
      for (int i = 3 + random.nextInt(10); i > 0; i--) {
        var store = new Address("node", 7001 + 3 * i);
        members.put(store, member(store, false, "z" + random.nextInt(zones)));
      }
      var placement = new Placement(List.copyOf(members.values()));
      int group = random.nextInt(Placement.GROUPS);
      int share = 1 + random.nextInt(3);
      List<Address> up =
          members.keySet().stream().filter(any -> random.nextInt(share) == 0).toList();

      List<Address> chosen = placement.choose(group, up::contains);

      assertThat(chosen).hasSize(Math.min(3, up.size())).doesNotHaveDuplicates().isSubsetOf(up);
      assertThat(placement.storesOfGroup(group)).filteredOn(up::contains).isSubsetOf(chosen);
      assertThat(zonesOf(chosen, members)).isEqualTo(Math.min(3, zonesOf(up, members)));
    }
  }

  @Test
  void twoStoresOfOneZoneConfirmOnlyOnceFewerThanThreeZonesArePresent() {
    List<Address> stores = placement(4).stores();
    for (boolean absent : List.of(false, true)) {
      var placement =
          new Placement(
              List.of(
                  member(stores.get(0), false, "a"),
                  member(stores.get(1), false, "a"),
                  member(stores.get(2), false, "b"),
                  member(stores.get(3), absent, "c")));
      assertThat(placement.areApart(stores.get(0), stores.get(1))).isEqualTo(absent);
      assertThat(placement.areApart(stores.get(0), stores.get(2))).isTrue();
      assertThat(placement.storesOfGroup(0).contains(stores.get(3))).isEqualTo(!absent);
    }
  }

  private static long zonesOf(
      Collection<Address> stores, Map<Address, ClusterView.Member> members) {
    return stores.stream().map(members::get).map(ClusterView.Member::zone).distinct().count();
  }

  private static ClusterView.Member member(Address store, boolean absent, String zone) {
    return new ClusterView.Member(store.toString(), store, false, absent, zone);
  }

  private static Placement placement(int stores) {
    return new Placement(
        IntStream.range(0, stores)
            .mapToObj(i -> new ClusterView.Member("n" + i, new Address("node", 7001 + 3 * i)))
            .toList());
  }
}
