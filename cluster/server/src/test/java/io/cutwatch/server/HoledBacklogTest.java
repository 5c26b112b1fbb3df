package io.cutwatch.server;

import static io.cutwatch.api.Verdict.INCOMPLETE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.RunStart;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.probe.spool.SpoolEntry;
import io.cutwatch.probe.spool.SpoolReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backlog's file loses its bytes. Zeros in their place must not read as receives. */
@Tag("slow")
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

  /** As when the file is truncated just before the probe writes its next block. */
  @Test
  void zerosInPlaceOfAMatchAreANamedGap() throws IOException, InterruptedException {
    start(RUN);
    Path file;
    try (Probe a = open(RUN, "spool", "a");
        Probe b = open(RUN, "spool", "b")) {
      file = Path.of(spoolOfA() + ".1");
      a.accept(b.stamp());
      b.flag("leader").set(true);
      workUntil(a, file, 1);
      work(a, BEYOND_THE_SLOTS / 2);
      a.flag("leader").set(true);
      a.flag("leader").set(false);
      workUntil(a, Path.of(spoolOfA() + ".2"), 1);
    }
    Files.write(file, new byte[(int) Files.size(file)]);
    ship("h", "spool");
    finish(RUN);

    assertThat(finalWatch(RUN).gaps())
        .anyMatch(gap -> gap.process().equals("a") && gap.reason().contains("spool was damaged"));
  }

  /** The first history ends with its flag down, and no RESTART ever ends that interval. */
  @ParameterizedTest
  @EnumSource
  void aHistoryThatIsPassedOverMatchesNothingLater(StampKind kind) throws Exception {
    var early = new WatchSpec("early", "NOT up@a AND x@b", null);
    cluster.client.startRun(RUN, new RunStart(List.of("a", "b"), List.of(), List.of(early)));
    Supplier<Probe> openA =
        () -> Probe.builder("a").run(RUN).spool(root.resolve("spool")).stamps(kind).open();
    try (Probe b = Probe.builder("b").run(RUN).spool(root.resolve("spool")).stamps(kind).open()) {
      Path blocked;
      try (Probe a = openA.get()) {
        blocked = Files.createDirectory(Path.of(spoolOfA() + ".0")); // As a full disk does.
        a.flag("up").set(true);
        b.accept(a.stamp());
        work(a, BEYOND_THE_SLOTS);
      }
      while (new Spool(root.resolve("spool")).run(RUN).histories().size() == 2) {
        try (Probe a = openA.get()) {
          if (new Spool(root.resolve("spool")).run(RUN).histories().size() > 2) {
            a.flag("up").set(true);
            b.accept(a.stamp());
            b.flag("x").set(true);
            b.flag("x").set(false);
          }
        }
      }
      Files.delete(blocked);
    }
    ship("h", "spool");
    finish(RUN);

    assertThat(finalWatch(RUN).verdict()).as("%s", finalWatch(RUN)).isEqualTo(INCOMPLETE);
  }

  /** Only the lost bytes show that a's last life leads after b has stopped. */
  @Test
  void aRestartWithNoRoomStartsATaintedHistory() throws IOException, InterruptedException {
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
