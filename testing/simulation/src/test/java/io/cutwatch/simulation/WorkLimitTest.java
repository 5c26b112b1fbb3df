package io.cutwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkLimitTest {
  @Test
  void everyTestIsWatched() {
    assertThat(overruns(Duration.ZERO)).anyMatch(name -> name.contains("everyTestIsWatched"));
  }

  @Test
  void computingCountsAndWaitingDoesNot() throws InterruptedException {
    Duration limit = Duration.ofMillis(300);
    overruns(limit); // Loading its classes is work too.
    WorkLimit.start("this seed");

    Thread.sleep(2 * limit.toMillis());
    assertThat(overruns(limit)).noneMatch(name -> name.startsWith("this seed"));

    long end = cpuNanos() + limit.toNanos();
    while (cpuNanos() <= end) {
      Thread.onSpinWait();
    }
    assertThat(overruns(limit)).anyMatch(name -> name.startsWith("this seed"));
  }

  private static List<String> overruns(Duration limit) {
    return WorkLimit.overruns(limit).stream().map(Throwable::getMessage).toList();
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
