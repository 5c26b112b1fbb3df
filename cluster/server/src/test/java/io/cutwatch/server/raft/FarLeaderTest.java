package io.cutwatch.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class FarLeaderTest extends ClusterFixture {
  @Test
  void itIsMarkedAsSlowAndHandsOverAndIsClearedOnceItIsNear() {
    cluster.relayCalls();
    cluster.found(3);
    int far = cluster.leader(0);
    int near = (far + 1) % 3;
    String name = cluster.address(far).toString();

    cluster.roundTrip(far, Duration.ofMillis(200));
    cluster.until(
        () -> {
          cluster.record(far, 1);
          return cluster.node(near).view().slow().contains(name) && cluster.leader(near) != far;
        });
    assertThat(cluster.node(near).view().slow()).containsExactly(name);

    cluster.roundTrip(far, Duration.ZERO);
    cluster.until(() -> !cluster.node(near).view().slow().contains(name));
    IntStream.range(0, 3).forEach(cluster::assertComplete);
  }
}
