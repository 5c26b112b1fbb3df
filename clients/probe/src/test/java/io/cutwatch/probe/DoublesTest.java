package io.cutwatch.probe;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.spool.SpoolEntry;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A restart follows the other histories that may have been its process. */
@Tag("slow")
class DoublesTest {
  @TempDir Path root;

  static Stream<Arguments> languagesAndStamps() {
    return Stream.of(Application.values())
        .flatMap(each -> each.stampKinds().map(kind -> Arguments.of(each, kind)));
  }

  /** The first restart is held up before it ends the copy, as by a sealer. */
  @ParameterizedTest
  @MethodSource("languagesAndStamps")
  void itDoesThoughAnEarlierRestartWasKilledAsItOpened(Application language, StampKind kind)
      throws Exception {
    Probe parent = open(kind);
    try (Shipment continued = new Shipment(root, "a")) {
      Probe daemon = open(kind);
      parent.close();
      daemon.flag("busy").set(true);
      daemon.close();
      SpoolEntry child = otherThan(continued);
      SpoolTest.overwrite(child, 56, 1); // Only Python can fork.
      try (FileChannel turn = FileChannel.open(Path.of(child.file() + ".lock"), WRITE)) {
        turn.lock(0, 1, false);
        Process killed = language.launch(root, stamps(kind));
        try {
          Shipment.await(() -> continued.shipAll().count("restart") == 1);
        } finally {
          killed.destroyForcibly().waitFor();
        }
      }

      restart(language, kind);

      DecodedHistory history = continued.shipAll();
      if (history.count("damage") == 0) { // Or the kill came so late that it had stopped waiting.
        assertThat(continued.others().get(0).last(2)).containsExactly("restart", "closed");
        assertThat(history.heard.values()).containsExactly(continued.others().get(0).time);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("languagesAndStamps")
  void aCopyIsEndedOnceAndHeardByEachRestart(Application language, StampKind kind)
      throws Exception {
    Probe real = open(kind);
    try (Shipment continued = new Shipment(root, "a")) {
      SpoolEntry copy = outliveACopy(real, continued, kind);
      restart(language, kind);
      DecodedHistory ended = continued.others().get(0);
      try (var reader = copy.open()) {
        reader.release(reader.length());
        assertThat(reader.archive()).isTrue();
      }

      restart(language, kind);
      restart(language, kind);

      assertThat(Shipment.histories(root)).containsExactly(continued.entry);
      assertThat(ended.last(3)).containsExactly("closed", "restart", "closed");
      assertThat(continued.shipAll().count("restart")).isEqualTo(3);
      assertThat(continued.shipAll().count("damage")).isZero();
      assertThat(continued.shipAll().heard.values()).containsExactly(ended.time);
    }
  }

  @ParameterizedTest
  @MethodSource("languagesAndStamps")
  void aCopyThatHasLivedAgainIsEndedAgain(Application language, StampKind kind) throws Exception {
    Probe first = open(kind);
    try (Shipment continued = new Shipment(root, "a")) {
      outliveACopy(first, continued, kind);
      Probe second = open(kind);
      try (Probe copy = open(kind)) {
        copy.flag("busy").set(true);
      }
      second.close();

      restart(language, kind);

      DecodedHistory copy = continued.others().get(0);
      assertThat(copy.last(4)).containsExactly("raise busy", "closed", "restart", "closed");
      assertThat(continued.shipAll().heard.values()).containsExactly(copy.time);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aCopyThatCannotBeHadIsDamage(Application language) throws Exception {
    Probe real = open(StampKind.DEFAULT);
    try (Shipment continued = new Shipment(root, "a")) {
      SpoolEntry copy = outliveACopy(real, continued, StampKind.DEFAULT);
      try (FileChannel pausedSealer = FileChannel.open(Path.of(copy.file() + ".lock"), WRITE)) {
        pausedSealer.lock(0, 1, false);
        restart(language, StampKind.DEFAULT);
      }

      assertThat(continued.shipAll().records).containsSubsequence("restart", "damage", "resume");
    }
  }

  private SpoolEntry outliveACopy(Probe real, Shipment ofReal, StampKind kind) throws Exception {
    long opened = System.currentTimeMillis();
    Shipment.await(() -> System.currentTimeMillis() > opened);
    try (Probe copy = open(kind)) {
      copy.flag("busy").set(true);
    }
    real.close();
    return otherThan(ofReal);
  }

  private SpoolEntry otherThan(Shipment shipment) throws IOException {
    List<SpoolEntry> histories = new ArrayList<>(Shipment.histories(root));
    histories.remove(shipment.entry);
    return histories.get(0);
  }

  private Probe open(StampKind kind) {
    return Shipment.probe(root, "a", kind).open();
  }

  private void restart(Application language, StampKind kind) throws Exception {
    language.start(root, stamps(kind)).destroyForcibly().waitFor();
  }

  private static String[] stamps(StampKind kind) {
    return new String[] {"env", ProbeBuilder.STAMPS_VARIABLE + "=" + kind};
  }
}
