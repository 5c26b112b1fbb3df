package io.cutwatch.server;

import static io.cutwatch.node.Patience.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Verdict;
import io.cutwatch.api.WatchReport;
import io.cutwatch.model.Gap;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A caller from outside, who knows only the run's name, sends a stamp of its own making. It looks
 * just like that of a process whose host has no shipper.
 */
@Tag("slow")
class ForgedStampTest extends HostFixture {
  private final Probe outsider =
      ScriptedProbe.open(RUN, "outsider", 0xbad, StampKind.DIRECT).probe();

  @BeforeEach
  void startTheRun() throws InterruptedException {
    ship("h", "spool");
    start(RUN);
    for (int change = 0; change < 100; change++) {
      outsider.flag("anything").set(change % 2 == 0);
    }
  }

  @Test
  void oneThatFailsItsCheckCostsAHarmlessRunNothing() throws InterruptedException {
    byte[] noise = outsider.stamp();
    noise[0] ^= 1;

    assertThat(afterAHarmlessRun(noise).verdict()).isEqualTo(Verdict.NEVER_HELD);
  }

  @Test
  void aSoundOneIsAGapThatNamesItsHistory() throws InterruptedException {
    WatchReport watch = afterAHarmlessRun(outsider.stamp());

    assertThat(watch.verdict()).isEqualTo(Verdict.INCOMPLETE);
    assertThat(watch.gaps()).map(Gap::history).containsExactly(HistoryIds.format(0xbad));
  }

  @Test
  void itHidesNoOverlapInRealTime() throws InterruptedException {
    try (Probe a = open(RUN, "spool", "a");
        Probe b = open(RUN, "spool", "b")) {
      a.flag("leader").set(true);
      b.accept(outsider.stamp());
      b.flag("leader").set(true);
      Thread.sleep(1);
      a.flag("leader").set(false);
    }

    assertThat(finalReport().verdict()).isEqualTo(Verdict.DETECTED);
  }

  private WatchReport afterAHarmlessRun(byte[] stamp) throws InterruptedException {
    live(RUN, "spool", "a", true);
    try (Probe b = open(RUN, "spool", "b")) {
      b.accept(stamp);
      b.flag("leader").set(false);
    }
    return finalReport();
  }

  private WatchReport finalReport() throws InterruptedException {
    finish(RUN);
    assertThat(cluster.client.awaitVerdicts(RUN, PATIENCE)).isTrue();
    return cluster.client.report(RUN, 0).watches().get(0);
  }
}
