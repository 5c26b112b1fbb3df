package io.cutwatch.server;

import static io.cutwatch.api.Verdict.NEVER_HELD;
import static io.cutwatch.node.Patience.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A caller from outside, who knows only the run's name, sends a stamp of its own making. */
class ForgedStampTest extends HostFixture {
  @BeforeEach
  void acceptItInAHarmlessRun() throws InterruptedException {
    ship("h", "spool");
    start(RUN);
    Probe outsider = ScriptedProbe.open(RUN, "outsider", 0xbad, StampKind.DIRECT).probe();
    outsider.flag("anything").set(true);
    live(RUN, "spool", "a", true);
    try (Probe b = open(RUN, "spool", "b")) {
      b.accept(outsider.stamp());
      b.flag("leader").set(false);
    }
    finish(RUN);
    assertThat(cluster.client.awaitVerdicts(RUN, PATIENCE)).isTrue();
  }

  @Test
  @ExpectedToFail(value = "stamps are not authenticated", withExceptions = AssertionError.class)
  void itDoesNotCostTheRunItsVerdict() {
    var watch = cluster.client.report(RUN, 0).watches().get(0);
    assertThat(watch.verdict()).as("with the gaps %s", watch.gaps()).isEqualTo(NEVER_HELD);
  }
}
