package io.cutwatch.server;

import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Reported;
import io.cutwatch.api.RunStart;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Probe;
import io.cutwatch.shipper.Shipper;
import java.util.List;
import org.junit.jupiter.api.Test;

class FinalOverlapsTest extends HostFixture {
  private static final int KEYS = 10;

  @Test
  void anIntervalGetsNoEndThatLaterHistoryWouldChange() throws Exception {
    ship("h", "spool");
    Shipper away = ship("away", "away");
    var watch = new WatchSpec("clash", "leader@a AND lock[$k]@b", null);
    cluster.client.startRun(RUN, new RunStart(List.of("a", "b"), List.of(), List.of(watch)));
    away.close();
    List<Reported> asMade;
    try (Probe a = open(RUN, "spool", "a");
        Probe b = open(RUN, "spool", "b")) {
      a.flag("leader").set(true);
      for (int key = 0; key < KEYS; key++) {
        b.keyedFlag("lock").set(key, true);
        awaitDetections(key + 1);
      }
      asMade = cluster.client.detections(RUN, null, 0, KEYS);
      a.keyedFlag("lock").set(0, true);
      cluster.client.addWatches(RUN, List.of(new WatchSpec("later", "lock[0]@a", null)));
      awaitDetections(KEYS + 1);
      finish(RUN);

      assertThat(cluster.client.report(RUN, KEYS).watches().get(0).detections()).isEqualTo(asMade);
    }

    ship("away", "away");
    assertThat(finalWatch(RUN).detections())
        .hasSize(KEYS)
        .allMatch(each -> Boolean.TRUE.equals(each.detection().overlappedOnWallClock()));
  }

  /** Release 0.4.0 added just these, and a finished run's report must outlast an upgrade. */
  @Test
  void onOneHostOnlyAnIntervalThatWasLastSeenTooEarlyGetsItsEnd() throws Exception {
    ship("h", "spool");
    var watch = new WatchSpec("clash", "leader@a AND lock[$k]@b", null);
    cluster.client.startRun(RUN, new RunStart(List.of("a", "b"), List.of(), List.of(watch)));
    List<Reported> asMade;
    try (Probe a = open(RUN, "spool", "a");
        Probe b = open(RUN, "spool", "b")) {
      a.flag("leader").set(true);
      for (int key = 0; key < KEYS; key++) {
        b.keyedFlag("lock").set(key, true);
        awaitDetections(key + 1);
      }
      asMade = cluster.client.detections(RUN, null, 0, KEYS);
    }
    finish(RUN);

    assertThat(finalWatch(RUN).detections())
        .map(FinalOverlapsTest::lastToStart)
        .isEqualTo(asMade.stream().map(FinalOverlapsTest::lastToStart).toList());
  }

  private static CutEntry lastToStart(Reported found) {
    return found.detection().cut().get(1);
  }

  private void awaitDetections(int count) {
    eventually("it is detected", () -> cluster.client.report(RUN, 0).lastSequence() >= count);
  }
}
