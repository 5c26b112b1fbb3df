package io.cutwatch.server.raft;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ProcessFaultTest extends ClusterFixture {
  private static final int OBSERVER = 3;

  @Test
  void nothingConfirmedIsLostWhenVotersArePausedAndKilled() throws Exception {
    cluster.plan(3);
    for (int node = 0; node < 3; node++) {
      cluster.startChild(node, true);
    }
    cluster.start(OBSERVER, false);
    cluster.startRun(OBSERVER);
    cluster.record(OBSERVER, 100);

    int paused = cluster.leader(OBSERVER);
    cluster.signal(paused, "STOP");
    cluster.record(OBSERVER, 100);
    cluster.signal(paused, "CONT");

    cluster.child(cluster.leader(OBSERVER)).destroyForcibly().waitFor();
    cluster.record(OBSERVER, 100);

    for (int node = 0; node < 3; node++) {
      cluster.child(node).destroyForcibly().waitFor();
    }
    cluster.stop(OBSERVER);
    IntStream.range(0, 3).forEach(node -> cluster.start(node, false));
    IntStream.range(0, 3).forEach(cluster::assertComplete);
  }
}
