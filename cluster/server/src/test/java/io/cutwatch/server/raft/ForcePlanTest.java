package io.cutwatch.server.raft;

import io.cutwatch.wire.Address;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The best backup is that of a node which became a voter after the founders' were taken. */
@Tag("slow")
class ForcePlanTest extends ClusterFixture {
  private static final int LATECOMER = 3;

  @BeforeEach
  void backUpEach() throws IOException {
    cluster.found(3);
    IntStream.range(0, 3).forEach(cluster::seated);
    cluster.enrol(0, cluster.address(LATECOMER));
    cluster.start(LATECOMER, false);
    for (int node = 0; node < 3; node++) {
      cluster.record(node, 10);
      cluster.backUp(node);
      if (node < 2) {
        cluster.start(node, false);
        cluster.seated(node);
      }
    }
    cluster.seated(LATECOMER);
    cluster.record(LATECOMER, 10);
    cluster.assertStored(LATECOMER);
    cluster.backUp(LATECOMER);
    cluster.stop(0, 1);
    for (int node = 0; node <= LATECOMER; node++) {
      cluster.restore(node);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void allGoOnFromItWhateverPeersTheyKnow(int known) {
    startAndForceAll(known);

    IntStream.rangeClosed(0, LATECOMER).forEach(cluster::assertComplete);
  }

  @Test
  void twoBackupsThatShareNoMajorityMakeOneLedger() throws IOException {
    cluster.wipe(1);
    cluster.wipe(2);

    startAndForceAll(3);

    cluster.record(LATECOMER, 10);
    IntStream.rangeClosed(0, LATECOMER).forEach(cluster::assertComplete);
  }

  private void startAndForceAll(int known) {
    List<Address> peers = IntStream.range(0, known).mapToObj(cluster::address).toList();
    IntStream.rangeClosed(0, LATECOMER).forEach(node -> cluster.start(node, false, peers));
    cluster.force(0, 1, 2, LATECOMER);
  }
}
