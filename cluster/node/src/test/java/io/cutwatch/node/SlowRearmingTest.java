package io.cutwatch.node;

import static io.cutwatch.node.Patience.PATIENCE;
import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Probe;
import io.cutwatch.wire.Clock;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An overlap begins, ends and is reported while a re-arming is on its way to the ledger. */
@Timeout(120)
class SlowRearmingTest {
  private static final List<String> ROSTER = List.of("a", "b");
  private static final WatchSpec SPLIT = new WatchSpec("split", "up@a AND up@b", null);

  private final ThreadLocal<Runnable> beforeCommit = ThreadLocal.withInitial(() -> () -> {});
  @TempDir private Path root;

  @Test
  void theNewArmingDoesNotReportItAgain() {
    try (var node = openNode()) {
      node.startRun("r", new RunStart(ROSTER, List.of(), List.of(SPLIT)));
      beforeCommit.set(
          () -> {
            overlap();
            eventually("it is reported", () -> detections(node) == 1);
          });
      node.rearmWatch("r", SPLIT.name(), null);
      node.finishRun("r", RunFinish.of(null));
      assertThat(node.awaitVerdicts("r", PATIENCE)).isTrue();
      assertThat(detections(node)).isOne();
    }
  }

  /** ALL waits for the roster, so no arming reports until both re-armings are committed. */
  @Test
  void norIsItReportedTwiceIfALaterRearmingIsCommittedFirst() {
    try (var node = openNode()) {
      node.startRun("r", RunStart.watching(List.of(new WatchSpec("all", "ALL up@*", null))));
      beforeCommit.set(
          () -> {
            overlap();
            letAMomentPass();
            node.rearmWatch("r", "all", null);
          });

      node.rearmWatch("r", "all", null);

      node.finishRun("r", RunFinish.of(ROSTER));
      assertThat(node.awaitVerdicts("r", PATIENCE)).isTrue();
      assertThat(detections(node)).isOne();
    }
  }

  private EmbeddedNode openNode() {
    return EmbeddedNode.shipping(
        root.resolve("node"), root.resolve("spool"), "r", unused -> slowLedger());
  }

  private Ledger slowLedger() {
    Ledger real = LocalLedger.inMemory();
    return (Ledger)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Ledger.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("submit")) {
                Runnable meanwhile = beforeCommit.get();
                beforeCommit.remove();
                meanwhile.run();
              }
              return method.invoke(real, arguments);
            });
  }

  /** A probe's clock is coarse. */
  private static void letAMomentPass() {
    long soon = Clock.SYSTEM.wallMicros() + 100_000;
    eventually("a moment has passed", () -> Clock.SYSTEM.wallMicros() > soon);
  }

  private void overlap() {
    letAMomentPass();
    for (String process : ROSTER) {
      try (Probe probe = Probe.builder(process).run("r").spool(root.resolve("spool")).open()) {
        probe.flag("up").set(true);
        probe.flag("up").set(false);
      }
    }
  }

  private static long detections(EmbeddedNode node) {
    return node.report("r", 0).watches().get(0).detectionCount();
  }
}
