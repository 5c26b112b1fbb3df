package io.cutwatch.server;

import static io.cutwatch.api.Verdict.INCOMPLETE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.Probe;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.probe.spool.SpoolEntry;
import io.cutwatch.probe.spool.SpoolReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backlog's file loses its bytes before it is full. Zeros in their place read as receives. */
class HoledBacklogTest extends HostFixture {
  private static final int BEYOND_THE_SLOTS = 400_000;
  private static final int BEYOND_THE_RESERVE = 40;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theHistoryIsLost(boolean deleted) throws IOException, InterruptedException {
    start(RUN);
    Path file;
    try (Probe a = open(RUN, "spool", "a");
        Probe b = open(RUN, "spool", "b")) {
      file = Path.of(spoolOfA() + ".1");
      a.accept(b.stamp());
      b.flag("leader").set(true);
      workUntil(a, file, 1);
      a.flag("leader").set(true);
      a.flag("leader").set(false);
      workUntil(a, file, BEYOND_THE_SLOTS);
    }
    if (deleted) {
      Files.delete(file);
    } else {
      Files.write(file, new byte[0]);
    }
    try (Probe a = open(RUN, "spool", "a")) {
      work(a, BEYOND_THE_SLOTS);
    }
    ship("h", "spool");
    finish(RUN);

    assertThat(finalWatch(RUN).gaps())
        .as("the gaps of %s", finalWatch(RUN))
        .anyMatch(gap -> gap.reason().contains("before the history was stored in full"));
  }

  /** Only the lost bytes show that a's last life leads after b has stopped. */
  @Test
  void aRestartWithNoRoomStartsAHistoryInDoubt() throws IOException, InterruptedException {
    start(RUN);
    Path file;
    try (Probe a = open(RUN, "spool", "a");
        Probe b = open(RUN, "spool", "b")) {
      file = Path.of(spoolOfA() + ".0");
      b.flag("leader").set(true);
      b.flag("leader").set(false);
      a.accept(b.stamp());
      workUntil(a, file, 1);
    }
    Files.delete(file);
    try (Probe a = open(RUN, "spool", "a")) {
      work(a, BEYOND_THE_SLOTS);
    }
    for (int life = 0; life < BEYOND_THE_RESERVE; life++) {
      live(RUN, "spool", "a", false);
    }
    live(RUN, "spool", "a", true);
    assertThat(new Spool(root.resolve("spool")).run(RUN).histories()).hasSize(3);
    ship("h", "spool");
    finish(RUN);

    assertThat(finalWatch(RUN).verdict()).as("%s", finalWatch(RUN)).isEqualTo(INCOMPLETE);
  }

  private Path spoolOfA() throws IOException {
    for (SpoolEntry entry : new Spool(root.resolve("spool")).run(RUN).histories()) {
      try (SpoolReader reader = entry.open()) {
        if (reader.process().equals("a")) {
          return entry.file();
        }
      }
    }
    throw new IllegalStateException("it has no spool");
  }

  private static void workUntil(Probe probe, Path file, long bytes) {
    while (file.toFile().length() < bytes) {
      work(probe, 1000);
    }
  }

  private static void work(Probe probe, int changes) {
    for (int change = 0; change < changes; change++) {
      probe.flag("busy").set(change % 2 == 0);
    }
  }
}
