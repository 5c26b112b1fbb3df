package io.cutwatch.probe;

import static io.cutwatch.probe.StampKind.DIRECT;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.spool.SpoolReader;
import io.cutwatch.probe.spool.SpoolReader.State;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Calls that cannot be recorded must leave a gap. */
class UnrecordedChangesTest {
  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({"DIRECT,true", "DIRECT,false", "VECTOR,true", "VECTOR,false"})
  void aChangeAfterTheCloseLosesTheClockAndGivesAGap(StampKind kind, boolean keyed)
      throws IOException {
    Probe probe = Shipment.probe(root, "a", kind).open();
    set(probe, keyed, true);
    probe.close();
    try (Shipment shipment = new Shipment(root, "a")) {
      set(probe, keyed, true);
      assertThat(shipment.reader.state()).isEqualTo(State.ENDED);
      assertThat(probe.stamp()).hasSizeGreaterThan(1);

      shipment.shipAll();
      set(probe, keyed, false);

      assertThat(probe.stamp()).hasSize(1);
      assertThat(shipment.reader.archive()).isFalse();
      assertThat(shipment.reader.state()).isEqualTo(State.DEAD);
      assertThat(shipment.reader.seal()).isTrue();
      assertThat(shipment.reader.state()).isEqualTo(State.ENDED);
      assertThat(shipment.shipAll().last(4)).containsExactly("closed", "gap", "skip", "sealed");
    }
  }

  @ParameterizedTest
  @EnumSource
  void aChangeAfterTheCloseBringsItsSpoolBackFromTheArchive(StampKind kind) throws IOException {
    Probe probe = Shipment.probe(root, "a", kind).open();
    probe.close();
    try (Shipment shipment = new Shipment(root, "a")) {
      shipment.shipAll();
      assertThat(shipment.reader.archive()).isTrue();
    }

    probe.flag("x").set(true);

    try (SpoolReader restored = Shipment.histories(root).get(0).open()) {
      assertThat(restored.state()).isEqualTo(State.DEAD);
    }
  }

  @ParameterizedTest
  @CsvSource({"DIRECT,true", "DIRECT,false", "VECTOR,true", "VECTOR,false"})
  void aReceiveAfterTheCloseIsDamageInTheNextLife(StampKind kind, boolean archived)
      throws IOException {
    Probe probe = Shipment.probe(root, "a", kind).open();
    probe.close();
    try (Probe sender = Shipment.probe(root, "b", kind).open();
        Shipment shipment = new Shipment(root, "a")) {
      if (archived) {
        shipment.shipAll();
        assertThat(shipment.reader.archive()).isTrue();
      }
      sender.flag("x").set(true);
      probe.accept(sender.stamp());
      assertThat(shipment.reader.hasUnrecorded()).as("a gap, even with no restart").isFalse();
    }

    try (Probe restarted = Shipment.probe(root, "a", kind).open();
        Probe receiver = Shipment.probe(root, "c", kind).open();
        Shipment received = new Shipment(root, "c")) {
      receiver.accept(restarted.stamp());
      assertThat(received.shipAll().records).contains("taint");
    }
  }

  @ParameterizedTest
  @EnumSource
  void theRestOfAPartialStampsMessageMayComeUntilTheNextLife(StampKind kind) throws IOException {
    try (Probe probe = Shipment.probe(root, "a", kind).open()) {
      probe.acceptText(probe.stampText() + Probe.PARTIAL_MARK);
    }
    Shipment.probe(root, "a", kind).open().close();

    try (Shipment shipment = new Shipment(root, "a")) {
      assertThat(shipment.shipAll().last(6))
          .containsExactly("doubt", "closed", "restart", "damage", "resume", "closed");
    }
  }

  @ParameterizedTest
  @EnumSource
  void aPartialStampOfAnotherRunIsNoDoubt(StampKind kind, @TempDir Path other) throws IOException {
    try (Probe probe = Shipment.probe(root, "a", kind).open();
        Probe stranger = Shipment.probe(other, "b", kind).run("another").open()) {
      probe.acceptText(stranger.stampText() + Probe.PARTIAL_MARK);
    }

    try (Shipment shipment = new Shipment(root, "a")) {
      assertThat(shipment.shipAll().records).endsWith("closed").doesNotContain("damage");
    }
  }

  @ParameterizedTest
  @EnumSource
  void receivesAfterTheCloseAreOneDamageHoweverManyRestartsFollow(StampKind kind)
      throws IOException {
    Probe probe = Shipment.probe(root, "a", kind).open();
    probe.close();
    probe.accept(new byte[1]);
    probe.accept(new byte[1]);

    Shipment.probe(root, "a", kind).open().close();
    Shipment.probe(root, "a", kind).open().close();

    try (Shipment shipment = new Shipment(root, "a")) {
      assertThat(shipment.shipAll().last(6))
          .containsExactly("restart", "damage", "resume", "closed", "restart", "closed");
    }
  }

  @ParameterizedTest
  @EnumSource
  void aStampWithNoRoomAtAllIsAGapAndDamageAtReceiversOfItsSpool(StampKind kind)
      throws IOException {
    try (Probe sender = Shipment.probe(root, "a", kind).open();
        Probe receiver = Shipment.probe(root, "b", kind).open();
        Shipment sent = new Shipment(root, "a");
        Shipment received = new Shipment(root, "b")) {
      ByteBuffer full = ByteBuffer.allocate(8).position(8);
      receiver.accept(full);
      sender.stamp(full);
      receiver.accept(full);

      assertThat(sent.shipAll().last(3)).containsExactly("gap", "skip", "resume");
      assertThat(received.shipAll().last(2)).containsExactly("unstamped 1", "damage");
    }
  }

  @Test
  void onAnotherHostItPassesForAnOutsidersAndItsSenderHasTheGap(@TempDir Path otherHost)
      throws IOException {
    try (Probe sender = Shipment.probe(root, "a", DIRECT).open();
        Probe receiver = Shipment.probe(otherHost, "b", DIRECT).open();
        Shipment sent = new Shipment(root, "a");
        Shipment received = new Shipment(otherHost, "b")) {
      ByteBuffer full = ByteBuffer.allocate(8).position(8);
      sender.stamp(full);
      receiver.accept(full);

      assertThat(sent.shipAll().count("gap")).isOne();
      assertThat(received.shipAll().records).contains("unstamped 1");
    }
  }

  @Test
  void trueKeysThatExceedTheSpoolLimitCauseOneGap() throws Exception {
    try (Probe probe = Shipment.probe(root, "a", DIRECT).spoolLimit(20_000).open();
        Shipment shipment = new Shipment(root, "a")) {
      KeyedFlag held = probe.keyedFlag("held");
      for (int key = 0; key < 20_000; key++) {
        held.set(key, true);
      }

      Shipment.await(() -> shipment.shipAll().count("resume") == 1);
      assertThat(shipment.shipAll().trueFlags).hasSize(20_000);
      assertThat(shipment.shipAll().count("gap")).isOne();
    }
  }

  private static void set(Probe probe, boolean keyed, boolean value) {
    if (keyed) {
      probe.keyedFlag("x").set("key", value);
    } else {
      probe.flag("x").set(value);
    }
  }
}
