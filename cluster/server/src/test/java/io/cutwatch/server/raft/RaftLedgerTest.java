package io.cutwatch.server.raft;

import static io.cutwatch.server.raft.TestCluster.RUN;
import static io.cutwatch.server.raft.TestCluster.WATCH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Findings;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Detection;
import io.cutwatch.server.CredentialGenerator;
import io.cutwatch.server.raft.admission.RaftLedgerConfig;
import io.cutwatch.server.raft.log.PeerState;
import io.cutwatch.server.raft.log.Request;
import io.cutwatch.server.raft.log.Rpc;
import io.cutwatch.server.raft.log.Voters;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RaftLedgerTest extends ClusterFixture {
  @Test
  void everyNodeCommitsRefusesAndShowsTheSame() {
    cluster.found(3);
    for (int node = 0; node < 3; node++) {
      cluster.record(node, 50);
      CompletableFuture<Void> refused = cluster.node(node).submit(new Command.DeleteRun("none"));
      assertThatThrownBy(() -> cluster.done(refused)).hasCauseInstanceOf(BadInputException.class);
    }
    IntStream.range(0, 3).forEach(cluster::assertComplete);
  }

  @Test
  void aThousandHostsRegisterAtOnceThroughFollowersAndObservers() {
    cluster.found(3);
    cluster.start(3, false);
    cluster.done(
        CompletableFuture.allOf(
            IntStream.range(0, 1000)
                .mapToObj(i -> cluster.node(i % 4).submit(new Command.RegisterHost("h" + i)))
                .toArray(CompletableFuture[]::new)));
    cluster.done(cluster.node(3).barrier());
    assertThat(cluster.node(3).view().hosts()).hasSize(1000);
  }

  @Test
  void ofManyFoundersOnlyFiveVote() {
    cluster.found(7);
    cluster.record(6, 10);
    IntStream.range(0, 7).forEach(cluster::assertComplete);
    IntStream.range(0, 7)
        .forEach(node -> assertThat(cluster.node(node).status().voters()).hasSize(5));
  }

  @Test
  void aSingleNodeKeepsItsLedger() {
    cluster.found(1);
    cluster.record(0, 10);
    cluster.stop(0);
    cluster.start(0, true);
    cluster.assertComplete(0);
    assertThatThrownBy(
            () -> cluster.node(0).removeNode(UUID.randomUUID(), cluster.address(0), () -> {}))
        .hasMessageContaining("only node");
  }

  @Test
  void theWidestCutsFit() {
    cluster.found(3);
    List<Detection> wide =
        List.of(Findings.of(WATCH, 1, 1000, true), Findings.of(WATCH, 2, 10_000, false));
    cluster.done(Findings.record(cluster.node(1), RUN, TestCluster.WATCH_ID, wide));
    cluster.done(cluster.node(2).barrier());
    for (int i = 0; i < wide.size(); i++) {
      Detection found = cluster.node(2).view().detections(RUN, i, 1).get(0).detection();
      assertThat(found.equals(wide.get(i))).isTrue();
    }
  }

  @Test
  void aNodeWithoutAQuorumDoesNotAnswer() {
    cluster.found(3);
    int leader = cluster.leader(0);
    cluster.done(cluster.node(leader).barrier());
    cluster.stop((leader + 1) % 3, (leader + 2) % 3);
    cluster.assertStalled(leader);
    cluster.start((leader + 1) % 3, false);
    cluster.assertComplete(leader);
  }

  @Test
  void nodesJoinAndLeaveAndOnlyFiveVote() {
    cluster.found(1);
    cluster.record(0, 10);
    for (int node = 1; node < 6; node++) {
      cluster.start(node, false, List.of(cluster.address(node - 1)));
      cluster.enrol(node, cluster.address(node));
      cluster.record(node, 10);
    }
    cluster.until(() -> cluster.node(5).status().voters().size() == 5);
    int leader = cluster.leader(5);
    int stays = (leader + 1) % 6;
    RaftLedger asked = cluster.node(stays);
    String leaver = cluster.address(leader).toString();
    Runnable handOver =
        () ->
            cluster.done(
                asked.submit(new Command.RecordLengths(leaver, Map.of(), asked.view().epoch())));
    asked.removeNode(UUID.randomUUID(), cluster.address(leader), handOver);
    cluster.stop(leader);
    cluster.record(stays, 10);
    for (int node = 0; node < 6; node++) {
      if (node != leader) {
        cluster.seated(node);
        cluster.assertComplete(node);
      }
    }
  }

  @Test
  void snapshotsReachObserversNewVotersAndThoseFarBehind() throws IOException {
    cluster.found(3);
    cluster.seated(2);
    cluster.stop(2);
    cluster.record(0, 2000);
    cluster.outgrowTheLog(0, 1);
    cluster.record(0, 10);

    cluster.start(2, false);
    cluster.start(3, false);
    cluster.seated(2);
    cluster.assertComplete(3);
    cluster.stop(1);
    cluster.assertComplete(2);

    Path table = cluster.files(1, ".*\\.sst").get(0);
    LostDiskTest.flipByte(table, Files.size(table) / 2);
    cluster.start(1, false);
    cluster.seated(1);
    cluster.stop(0);
    cluster.assertComplete(1);

    cluster.stop(1, 2);
    cluster.start(1, false);
    cluster.start(2, false);
    cluster.assertComplete(2);
  }

  @Test
  void onlyHoldersOfTheCredentialGetIn() {
    try (var secure =
        new TestCluster(root.resolve("secure"), CredentialGenerator.create(root.resolve("key")))) {
      secure.found(3);
      secure.record(1, 10);
      secure.start(3, false);
      secure.assertComplete(3);
      var greeting = new Request.Greet(null, Voters.NONE);
      for (Credential other :
          Arrays.asList(null, CredentialGenerator.create(root.resolve("other")))) {
        try (var rpc = new Rpc(other, Address::ledger)) {
          for (int node : List.of(0, 3)) {
            assertThatThrownBy(
                    () ->
                        rpc.await(
                            secure.address(node),
                            greeting,
                            PeerState.class,
                            Duration.ofSeconds(10)))
                .isInstanceOf(IOException.class);
          }
        }
      }
    }
  }

  @Test
  void aPortInUseIsBadInput() {
    cluster.found(1);
    var second = new RaftLedgerConfig(cluster.address(0), root.resolve("2"), true, List.of(), null);
    assertThatThrownBy(() -> RaftLedger.start(second))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("cannot listen on " + cluster.address(0).ledger());
  }
}
