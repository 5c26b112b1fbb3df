package io.cutwatch.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Member;
import io.cutwatch.wire.Address;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class VotersByZoneTest extends ClusterFixture {
  /** A letter for each node. */
  private String zones = "";

  @Test
  void fiveVotersOfOneZoneBecomeThreeThatOutliveIt() {
    found("aaaaa");
    join("bc");
    awaitVoters(5, "abc");
    cluster.record(0, 10);
    IntStream.range(0, 7).forEach(cluster::assertComplete);

    cluster.stop(nodesOf('a'));
    cluster.record(5, 10);
    cluster.assertComplete(6);
  }

  @Test
  void nineNodesThatJoinZoneByZoneOutliveTheLeadersZone() {
    found("aaa");
    join("bbb");
    awaitVoters(5, "aa[ab]bb");
    join("ccc");
    awaitVoters(8, "aabbc");
    cluster.record(8, 10);

    char lost = zones.charAt(cluster.leader(8));
    cluster.stop(nodesOf(lost));
    int survivor = lost == 'c' ? 0 : 8;
    cluster.record(survivor, 10);
    cluster.assertComplete(survivor);
  }

  /** Two of four voters would be in the zone that is lost. */
  @Test
  void aZoneMayBeLostWhileAFourthVoterWaitsForAFifth() {
    found("abc");
    zones += "ab";
    enrol(3, 4);
    cluster.start(3, false);
    awaitRaftServer(3);
    // Many times what it takes to seat a voter, which is a few commits.
    IntStream.range(0, 500).forEach(any -> cluster.record(3, 1));
    assertThat(voters(1)).isEqualTo("abc");

    cluster.stop(nodesOf('a'));
    cluster.record(1, 10);

    IntStream.of(0, 3, 4).forEach(node -> cluster.start(node, false));
    awaitVoters(1, "aabbc");
    IntStream.range(0, 5).forEach(cluster::assertComplete);
  }

  @Test
  void anotherOfItsZoneTakesTheSeatOfAnApplicantThatDies() {
    found("aab");
    join("c");
    awaitRaftServer(3);
    cluster.stop(3);
    cluster.record(0, 10);

    join("c");
    cluster.seated(4);
    awaitVoters(2, "abc");
    cluster.record(4, 10);
    IntStream.of(0, 1, 2, 4).forEach(cluster::assertComplete);
  }

  @Test
  void theNextLeaderFinishesAMove() {
    found("aab");
    join("c");
    awaitRaftServer(3);
    int leader = cluster.leader(2);
    cluster.stop(leader);
    cluster.record(3, 10);

    cluster.start(leader, false);
    awaitVoters(3, "abc");
    IntStream.range(0, 4).forEach(cluster::assertComplete);
  }

  private void found(String founders) {
    zones = founders;
    cluster.found(founders.length());
    enrol(IntStream.range(0, founders.length()).toArray());
  }

  private void join(String more) {
    for (char zone : more.toCharArray()) {
      int node = zones.length();
      zones += zone;
      cluster.start(node, false);
      enrol(node);
    }
  }

  private void enrol(int... nodes) {
    List<Member> members =
        IntStream.of(nodes)
            .mapToObj(n -> new Member(cluster.address(n).toString(), Map.of(), zoneOf(n)))
            .toList();
    cluster.done(cluster.node(0).submit(new Command.PutMembers(members)));
  }

  private void awaitRaftServer(int node) {
    cluster.until(() -> Files.exists(cluster.directory(node).resolve("voter")));
  }

  private void awaitVoters(int asSeenBy, String pattern) {
    cluster.until(() -> voters(asSeenBy).matches(pattern));
  }

  /** Their zones, in order. During a change, those of the old and the new voters. */
  private String voters(int asSeenBy) {
    List<Address> voters = cluster.node(asSeenBy).status().voters();
    return IntStream.range(0, zones.length())
        .filter(node -> voters.contains(cluster.address(node)))
        .mapToObj(this::zoneOf)
        .sorted()
        .collect(Collectors.joining());
  }

  private String zoneOf(int node) {
    return zones.substring(node, node + 1);
  }

  private int[] nodesOf(char zone) {
    return IntStream.range(0, zones.length()).filter(node -> zones.charAt(node) == zone).toArray();
  }
}
