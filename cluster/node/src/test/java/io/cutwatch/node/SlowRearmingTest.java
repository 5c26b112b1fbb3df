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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An overlap begins, ends and is reported while a re-arming is on its way to the ledger. */
@Timeout(120)
class SlowRearmingTest {
  private static final List<String> ROSTER = List.of("a", "b");
  private static final WatchSpec SPLIT = new WatchSpec("split", "up@a AND up@b", null);

  private final ThreadLocal<Runnable> beforeCommit = ThreadLocal.withInitial(() -> () -> {});
  private long reported;

  @BeforeEach
  void rearmSlowly(@TempDir Path root) {
    Path spool = root.resolve("spool");
    try (var node =
        EmbeddedNode.shipping(root.resolve("node"), spool, "r", unused -> slowLedger())) {
      node.startRun("r", new RunStart(ROSTER, List.of(), List.of(SPLIT)));
      beforeCommit.set(() -> overlap(node, spool));
      node.rearmWatch("r", SPLIT.name(), null);
      node.finishRun("r", RunFinish.of(null));
      assertThat(node.awaitVerdicts("r", PATIENCE)).isTrue();
      reported = detections(node);
    }
  }

  @Test
  void theNewArmingDoesNotReportItAgain() {
    assertThat(reported).isOne();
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

  private static void overlap(EmbeddedNode node, Path spool) {
    // A probe's clock is coarse.
    long soon = Clock.SYSTEM.wallMicros() + 100_000;
    eventually("a moment has passed", () -> Clock.SYSTEM.wallMicros() > soon);
    for (String process : ROSTER) {
      try (Probe probe = Probe.builder(process).run("r").spool(spool).open()) {
        probe.flag("up").set(true);
        probe.flag("up").set(false);
      }
    }
    eventually("it is reported", () -> detections(node) == 1);
  }

  private static long detections(EmbeddedNode node) {
    return node.report("r", 0).watches().get(0).detectionCount();
  }
}
