package io.cutwatch.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Codec;
import io.cutwatch.server.raft.log.Request;
import io.cutwatch.server.raft.log.Rpc;
import io.cutwatch.wire.Address;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class UnreadableEntryTest extends ClusterFixture {
  @Test
  void anEntryOfALaterReleaseIsNotBlamedOnTheDisk() {
    cluster.found(1);
    byte[] entry = Codec.encode("of a later release");
    entry[0]++;

    try (var rpc = new Rpc(null, Address::ledger)) {
      cluster.until(
          () -> {
            assertThat(
                    rpc.agrees(
                        cluster.address(0), new Request.Append(UUID.randomUUID(), entry, false)))
                .isFalse();
            return cluster
                .node(0)
                .status()
                .waitingFor()
                .matches("a fault of the code.*not a version.*");
          });
    }
  }
}
