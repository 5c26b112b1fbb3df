package io.cutwatch.server;

import static io.cutwatch.api.Verdict.INCOMPLETE;
import static io.cutwatch.api.Verdict.NEVER_HELD;
import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.RunStart;
import io.cutwatch.api.Status;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.spool.Spool;
import java.io.IOException;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Two shippers on this machine, and a pair of intervals that only the wall clock keeps apart. */
@Tag("slow")
class HostClocksTest extends HostFixture {
  private static final int BOOT_START_AT = 216;
  private static final RunStart START =
      new RunStart(
          List.of("a", "b"),
          List.of(),
          List.of(new WatchSpec("clash", "leader@a AND leader@b WITHIN 0ms", null)));

  @Test
  void hostsThatShareAClockNeedNoToleranceThoughTheirShippersComeLate() throws Exception {
    cluster.client.startRun(RUN, START.tolerating(Duration.ofMinutes(1)));
    takeTurns("other");
    ship("one", "one");
    ship("other", "other");
    finish(RUN);

    assertThat(finalWatch(RUN).verdict()).isEqualTo(NEVER_HELD);
    assertThat(clocks()).isEqualTo(new Clocks(60_000_000, List.of()));
  }

  @Test
  void aClockThatWasSetWhileNoShipperRanIsABreach() throws Exception {
    cluster.client.startRun(RUN, START);
    takeTurns("other");
    setBootStartBack("other", 5_000);
    ship("one", "one");
    ship("other", "other");
    finish(RUN);

    assertThat(finalWatch(RUN).verdict()).isEqualTo(INCOMPLETE);
    assertThat(clocks().toleranceMicros()).isEqualTo(Clocks.DEFAULT_TOLERANCE_MICROS);
    assertThat(clocks().breaches())
        .singleElement()
        .matches(
            breach -> breach.cause().startsWith("the clock of host \"other\" was set forward"));
  }

  @Test
  void aClockThatWasSetLeavesOpenAPairOfItsOwnHost() throws Exception {
    cluster.client.startRun(RUN, START.tolerating(Duration.ofHours(1)));
    takeTurns("one");
    setBootStartBack("one", 600_000);

    ship("one", "one");
    finish(RUN);

    assertThat(clocks().breaches()).isEmpty();
    assertThat(finalWatch(RUN).verdict()).isEqualTo(INCOMPLETE);
    assertThat(finalWatch(RUN).gaps())
        .isNotEmpty()
        .allMatch(gap -> gap.reason().contains("host \"one\" was set forward"));
  }

  @Test
  void statusHasTheOffsetOfAnIdleHost() throws InterruptedException {
    ship("one", "one");
    eventually("it is measured", () -> host("one").clock() != null);

    Status.Clock clock = Objects.requireNonNull(host("one").clock());
    assertThat(clock.node()).isEqualTo(cluster.addresses.get(0).toString());
  }

  @Test
  void aNegativeToleranceIsRefused() {
    assertThatThrownBy(() -> cluster.client.startRun(RUN, START.tolerating(Duration.ofMillis(-1))))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("clock tolerance");
  }

  private void takeTurns(String spoolOfB) throws InterruptedException {
    try (Probe a = open(RUN, "one", "a");
        Probe b = open(RUN, spoolOfB, "b")) {
      for (Probe probe : List.of(a, b)) {
        probe.flag("leader").set(true);
        probe.flag("leader").set(false);
        Thread.sleep(1);
      }
    }
  }

  private void setBootStartBack(String spool, long millis) throws IOException {
    Path file = new Spool(root.resolve(spool)).run(RUN).histories().get(0).file();
    try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      var word = channel.map(FileChannel.MapMode.READ_WRITE, BOOT_START_AT, Long.BYTES);
      word.order(ByteOrder.LITTLE_ENDIAN).putLong(0, word.getLong(0) - millis);
    }
  }

  private Clocks clocks() {
    return cluster.client.runs().get(0).clocks();
  }
}
