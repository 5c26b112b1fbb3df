package io.cutwatch.server.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Member;
import io.cutwatch.model.BadInputException;
import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.os.Directories;
import io.cutwatch.server.raft.disk.VoterDisk;
import io.cutwatch.server.raft.log.Request;
import io.cutwatch.server.raft.log.Rpc;
import io.cutwatch.server.raft.log.Seat;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A voter leaves, and a spare member is due its seat. */
@Tag("slow")
@Timeout(300)
class SuccessionTest extends ClusterFixture {
  /** The spare answers, but cannot apply until the leave has ended, so no length of wait passes. */
  @Test
  void aLeaveIsNotDoneWhileALiveSpareHasNoVote() throws IOException {
    foundThree();
    var heldBack = new AtomicBoolean(true);
    cluster.enrol(0, cluster.address(3));
    cluster.startCutOffWhile(3, heldBack::get);

    assertThatThrownBy(() -> leave(2, 0))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(cluster.address(2) + " is still a member");
    assertThat(cluster.node(0).view().members()).hasSize(4);
    assertThat(cluster.node(0).status().voters()).hasSize(3);

    heldBack.set(false);
    leave(2, 0);

    cluster.stop(1, 2);
    Directories.deleteTree(cluster.directory(1));
    cluster.record(0, 10);
    cluster.assertComplete(3);
  }

  /** As one with a full disk does. A client would begin a leave that is unavailable again. */
  @Test
  void aLeaveEndsOrIsRefusedWhileASilentSpareKeepsApplying() throws Exception {
    foundThree();
    cluster.enrol(0, cluster.address(3));
    var leader = cluster.address(cluster.leader(0));
    int leaver = (cluster.leader(0) + 1) % 3;
    UUID group = new VoterDisk(cluster.directory(0).resolve("voter")).identity().group();
    var application = new Request.Apply(group, cluster.address(3), Seat.fresh(leader).id());
    ScheduledExecutorService spare = Executors.newSingleThreadScheduledExecutor();
    try (var rpc = new Rpc(null, Address::ledger)) {
      Runnable apply = () -> rpc.call(leader, application, Boolean.class, Duration.ofMillis(10));
      Runnable handOver =
          () -> {
            String name = cluster.address(leaver).toString();
            long epoch = cluster.node(0).view().epoch();
            cluster.done(cluster.node(0).submit(new Command.RecordLengths(name, Map.of(), epoch)));
            spare.scheduleWithFixedDelay(apply, 0, 5, TimeUnit.MILLISECONDS);
          };

      Throwable outcome =
          catchThrowable(
              () ->
                  cluster.node(0).removeNode(UUID.randomUUID(), cluster.address(leaver), handOver));

      assertThat(outcome)
          .satisfiesAnyOf(
              none -> assertThat(none).isNull(),
              refusal -> assertThat(refusal).isInstanceOf(BadInputException.class));
    } finally {
      spare.shutdownNow();
    }
  }

  @Test
  void aLeaverThatIsAskedItselfHearsOfItsSuccessor() {
    foundThree();
    cluster.enrol(0, cluster.address(3));
    cluster.start(3, false);

    leave(2, 2);

    cluster.stop(1, 2);
    cluster.record(0, 10);
    cluster.assertComplete(3);
  }

  @Test
  void aLeaderThatLeavesIsSucceededToo() {
    foundThree();
    cluster.enrol(0, cluster.address(3));
    cluster.start(3, false);
    int leader = cluster.leader(0);

    leave(leader, 3);

    cluster.stop(leader, (leader + 1) % 3);
    cluster.record(3, 10);
    cluster.assertComplete(3);
  }

  @Test
  void threeVoteOnceOneOfFiveHasLeft() {
    cluster.found(5);
    IntStream.range(0, 5).forEach(cluster::seated);

    leave(4, 0);

    cluster.until(() -> cluster.node(0).status().voters().size() == 3);
    assertThat(cluster.node(0).status().voters()).doesNotContain(cluster.address(4));
  }

  @Test
  void butFiveDoUntilThen() throws InterruptedException {
    cluster.found(5);
    IntStream.range(0, 5).forEach(cluster::seated);

    int follower = (cluster.leader(0) + 1) % 5;
    cluster.done(
        cluster.node(0).submit(new Command.BeginLeave(cluster.address(follower).toString())));
    Thread.sleep(3_000); // The leader looks at its voters several times a second.

    assertThat(cluster.node(0).status().voters()).hasSize(5);
  }

  @Test
  void aDeadSpareKeepsNobodyFromLeaving() {
    foundThree();
    cluster.enrol(0, cluster.address(3));

    leave(2, 0);

    assertThat(cluster.node(0).view().members()).hasSize(3);
  }

  /** Five would vote if nodes 4 and 5 lived. As it is, three do, and node 3 is due no seat. */
  @Test
  void norDoesALiveOneWhoseZoneHasItsVoter() {
    foundThree();
    String zones = "abcabc";
    List<Member> members =
        IntStream.range(0, zones.length())
            .mapToObj(n -> new Member(cluster.address(n).toString(), zones.substring(n, n + 1)))
            .toList();
    cluster.done(cluster.node(0).submit(new Command.PutMembers(members)));
    cluster.start(3, false);

    leave(5, 0);

    assertThat(cluster.node(0).view().members()).hasSize(5);
  }

  private void foundThree() {
    cluster.found(3);
    IntStream.range(0, 3).forEach(cluster::seated);
  }

  /** As a client does, it asks again if the ledger is unavailable. */
  private void leave(int node, int via) {
    RaftLedger asked = cluster.node(via);
    String leaver = cluster.address(node).toString();
    Runnable handOver =
        () ->
            cluster.done(
                asked.submit(new Command.RecordLengths(leaver, Map.of(), asked.view().epoch())));
    UUID request = UUID.randomUUID();
    cluster.until(
        () -> {
          try {
            asked.removeNode(request, cluster.address(node), handOver);
            return true;
          } catch (UnavailableException e) {
            return false;
          }
        });
  }
}
