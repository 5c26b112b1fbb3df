package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Holdup;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HoldupCausesTest {
  @ParameterizedTest
  @CsvSource({
    "CPU, 3.8, 0.2, CPU",
    "CPU, 2, 2, THREAD",
    "CPU, 14, 2, CPU",
    "CPU, 0, 0, CPU",
    "STORE, 1, 3, STORE",
    "STORE, 3.8, 0.2, CPU",
    "HOST, 3.8, 0.2, HOST",
    "WATCH, 1, 3, WATCH"
  })
  void moreCoresAreAdvisedOnlyToANodeThatHasNoneToSpare(
      Holdup.Cause seen, double ownCores, double idleCores, Holdup.Cause told) {
    Job job = Job.whole("r");
    var pace = new NodeHealth.Pace(1, 0, true, new Holdup(seen, List.of(), 2_000));
    var checking = new NodeHealth.Checking(job, true, false, null, 0, pace);
    var cores = new NodeHealth.Cores(ownCores, idleCores);
    Holdup holdup =
        new NodeHealth(null, 0, 0, null, List.of(checking), List.of(), cores).holdup(job);

    assertThat(holdup.cause()).isEqualTo(told);
    assertThat(holdup.describe().contains("more cores")).isEqualTo(told == Holdup.Cause.CPU);
  }
}
