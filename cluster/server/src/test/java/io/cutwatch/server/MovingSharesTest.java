package io.cutwatch.server;

import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.HttpNode;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Status;
import io.cutwatch.ledger.Command;
import io.cutwatch.model.Share;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.RemotePeer;
import io.cutwatch.wire.Address;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Six real nodes in three zones. The victims are those that the status names. */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Isolated
@Tag("slow")
class MovingSharesTest {
  private static final int NODES = 6;
  private static final int ZONES = 3;

  private TestCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path root) throws InterruptedException {
    cluster = new TestCluster(root, NODES, null);
    cluster.startShipper();
    IntStream.range(0, NODES)
        .forEach(node -> submit(new Command.SetZone(name(node), "z" + node % ZONES)));
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void theKeeperIsInTheThirdZoneAndGoesOnFromItsCopyWhenBothRacersStop() throws Exception {
    try (var app = new KeyedApp(cluster, "kept", KeyedApp.START)) {
      app.playRound();
      // So light a run would not take its first snapshot for half a minute.
      eventually(
          "a keeper has a snapshot",
          () -> {
            share(app, 0).checkers().forEach(node -> lendSnapshot(node, Job.whole(app.run)));
            return share(app, 0).keeper() != null;
          });
      Status.Share before = share(app, 0);
      String keeper = Objects.requireNonNull(before.keeper());
      assertThat(Stream.concat(before.racers().stream(), Stream.of(keeper)))
          .map(node -> number(node) % ZONES)
          .doesNotHaveDuplicates();

      before.racers().forEach(node -> cluster.stop(number(node)));
      app.playRound();
      assertThat(share(app, 0).checkers()).contains(keeper);
      before.racers().forEach(node -> cluster.start(number(node), NodeConfig.Start.RESTART));
      app.playRound();
      app.finish();
    }
  }

  @Test
  void aRunWithARetentionAndNoRosterIsSplitTwiceWhileADonorAndAnHeirStop() throws Exception {
    try (var app =
        new KeyedApp(
            cluster,
            "split",
            RunStart.watching(KeyedApp.WATCHES).retaining(Duration.ofSeconds(1)))) {
      app.playRound();
      submit(
          new Command.SplitShare(
              app.run, Share.WHOLE, List.of(share(app, 0).racers(), idlePair(app))));
      awaitShares(app, "share-0/2", "share-1/2");
      app.playRound();

      Status.Share donor = share(app, 1);
      List<String> heirs = idlePair(app);
      submit(new Command.SplitShare(app.run, new Share(1, 2), List.of(donor.racers(), heirs)));
      List<Integer> victims = List.of(number(donor.racers().get(0)), number(heirs.get(0)));
      victims.forEach(cluster::stop);
      app.playRound();
      awaitShares(app, "share-0/2", "share-1/4", "share-3/4");
      app.playRound();
      victims.forEach(node -> cluster.start(node, NodeConfig.Start.RESTART));
      app.playRound();
      app.finish();
    }
  }

  private static void lendSnapshot(String node, Job job) {
    var peer = new RemotePeer(new HttpNode(Address.parse(node), null));
    peer.endLease(job, peer.offer(job).lease());
  }

  private void awaitShares(KeyedApp app, String... parts) {
    eventually(
        "the move has ended",
        () -> shares(app).stream().map(Status.Share::part).toList().equals(List.of(parts)));
  }

  private List<String> idlePair(KeyedApp app) {
    List<String> racers = shares(app).stream().flatMap(share -> share.racers().stream()).toList();
    return IntStream.range(0, NODES)
        .mapToObj(this::name)
        .filter(node -> !racers.contains(node))
        .limit(2)
        .toList();
  }

  private Status.Share share(KeyedApp app, int number) {
    return shares(app).get(number);
  }

  private List<Status.Share> shares(KeyedApp app) {
    return cluster.client.status().runs().stream()
        .filter(run -> run.name().equals(app.run))
        .flatMap(run -> run.shares().stream())
        .toList();
  }

  private void submit(Command command) {
    cluster.ledger(0).submit(command).join();
  }

  private String name(int node) {
    return cluster.addresses.get(node).toString();
  }

  private int number(String node) {
    return cluster.addresses.indexOf(Address.parse(node));
  }
}
