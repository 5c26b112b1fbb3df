package io.cutwatch.server.raft.voting;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Member;
import io.cutwatch.wire.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SeatingTest {
  private final Map<Address, String> zones = new LinkedHashMap<>();
  private final Set<Address> dead = new HashSet<>();
  private List<Address> voters = List.of();

  @Test
  void whateverJoinsDiesAndReturnsTheVotersComeToOutliveAnyZone() {
    for (int seed = 0; seed < 500; seed++) {
      var random = new Random(seed);
      zones.clear();
      dead.clear();
      voters = List.of(join("a"));
      for (int event = 0; event < 20; event++) {
        Address any = List.copyOf(zones.keySet()).get(random.nextInt(zones.size()));
        if (random.nextBoolean()) {
          join(String.valueOf("aaabbcd".charAt(random.nextInt(7))));
        } else if (!dead.add(any) || !outlive("none")) {
          dead.remove(any);
        }
        settle(random);
        if (live().stream().map(zones::get).distinct().count() >= 3) {
          assertThat(outliveAnyZone())
              .as("seed %d: %s of %s, dead %s", seed, voters, zones, dead)
              .isTrue();
        }
      }
    }
  }

  @Test
  void withNoZonesFiveVoteAndADeadVoterKeepsItsSeatUntilThereIsASpare() {
    var random = new Random(1);
    voters = List.of(join(""));
    List<Integer> sizes = new ArrayList<>();
    for (int members = 2; members <= 5; members++) {
      join("");
      settle(random);
      sizes.add(voters.size());
    }
    assertThat(sizes).containsExactly(2, 3, 3, 5);

    dead.add(voters.get(1));
    settle(random);
    assertThat(voters).containsAll(dead);
    Address spare = join("");
    settle(random);
    assertThat(voters).hasSize(5).contains(spare).doesNotContainAnyElementsOf(dead);
  }

  /** Makes changes as a leader does until none is due. None may make things worse. */
  private void settle(Random random) {
    for (int changes = 0; ; changes++) {
      assertThat(changes).isLessThan(10);
      boolean outlived = outliveAnyZone();
      Optional<List<Address>> next = nextVoters(random);
      if (next.isEmpty()) {
        return;
      }
      voters = next.get();
      assertThat(outliveAnyZone() || !outlived)
          .as("%s of %s, dead %s", voters, zones, dead)
          .isTrue();
    }
  }

  private Optional<List<Address>> nextVoters(Random random) {
    List<Member> members = new ArrayList<>();
    zones.forEach((node, zone) -> members.add(new Member(node.toString(), Map.of(), zone)));
    var seating = new Seating(members, Set.of(), dead::contains);
    List<Address> applicants = live();
    Collections.shuffle(applicants, random);
    Address leader = applicants.stream().filter(voters::contains).findFirst().orElseThrow();
    applicants.removeAll(voters);
    List<Address> seats = new ArrayList<>(voters);
    for (Address applicant : applicants) {
      Optional<List<Address>> rest = seating.beside(applicant, seats, leader);
      if (rest.isPresent() && seating.needsPartner(applicant, seats)) {
        seats.add(applicant);
      } else if (rest.isPresent()) {
        seats.retainAll(rest.get());
        seats.add(applicant);
        return Optional.of(seats);
      }
    }
    return seating.fewer(voters, leader);
  }

  private Address join(String zone) {
    var node = new Address("node" + zones.size(), 7400);
    zones.put(node, zone);
    return node;
  }

  private List<Address> live() {
    List<Address> live = new ArrayList<>(zones.keySet());
    live.removeAll(dead);
    return live;
  }

  private boolean outliveAnyZone() {
    return zones.values().stream().allMatch(this::outlive);
  }

  private boolean outlive(String zone) {
    long left =
        voters.stream().filter(n -> !dead.contains(n) && !zone.equals(zones.get(n))).count();
    return 2 * left > voters.size();
  }
}
