package io.cutwatch.probe;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.internal.RecordingProbe;
import io.cutwatch.probe.scripted.ScriptedProbe;
import io.cutwatch.probe.spool.SpoolReader.State;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Real processes, killed with SIGKILL at whatever instruction they have reached. */
class KillTest {
  private static final long PEER = 0xbeef;

  @TempDir Path root;
  private Process child;
  private int racers;

  /** Hears of a peer, says so with its stamp, and then idles or writes as fast as it can. */
  static final class Victim {
    private Victim() {}

    public static void main(String[] arguments) throws IOException {
      StampKind kind = StampKind.parse(arguments[1]);
      Probe probe = Shipment.probe(Path.of(arguments[0]), "victim", kind).open();
      Probe peer = ScriptedProbe.open(Shipment.RUN, "peer", PEER, kind).probe();
      KeyedFlag work = probe.keyedFlag("work");
      Flag tick = peer.flag("tick");
      work.set("first", true);
      tick.set(true);
      probe.accept(peer.stamp());
      System.out.println(probe.stampText());
      int racers = Integer.parseInt(arguments[3]);
      for (int racer = 0; racer < racers; racer++) {
        ((RecordingProbe) probe).startRacing();
        String key = "racer-" + racer;
        new Thread(() -> IntStream.range(0, 1_000_000).forEach(n -> work.set(key, n % 2 == 0)))
            .start();
      }
      for (long key = 0; Boolean.parseBoolean(arguments[2]) && key < 2_000_000; key++) {
        tick.set(key % 2 == 1);
        probe.accept(peer.stamp());
        work.set(key, true, "a note");
        work.set(key, false);
      }
      System.exit(System.in.read()); // Until the test ends, however it does.
    }
  }

  @AfterEach
  void kill() throws InterruptedException {
    child.destroyForcibly().waitFor();
  }

  @ParameterizedTest
  @EnumSource
  void aKilledProcessIsSealedWithAllThatItHadHeard(StampKind kind) throws Exception {
    start(kind, false);
    try (Shipment shipment = new Shipment(root, "victim")) {
      assertThat(shipment.reader.state()).isEqualTo(State.ALIVE);
      assertThat(shipment.reader.seal()).isFalse();
      long seenAlive = shipment.shipAll().wall + 1234;
      shipment.reader.sighted(seenAlive);

      kill();
      assertThat(shipment.reader.state()).isEqualTo(State.DEAD);
      assertThat(shipment.reader.seal()).isTrue();
      assertThat(shipment.reader.seal()).isTrue();
      assertThat(shipment.reader.state()).isEqualTo(State.ENDED);
      assertThat(shipment.shipAll().last(3)).containsExactly("peer beef", "heard beef@1", "sealed");
      assertThat(shipment.shipAll().wall).isEqualTo(seenAlive);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aSuccessorThatBeatsTheShipperSealsWithItsLastSighting(StampKind kind) throws Exception {
    start(kind, false);
    try (Shipment shipment = new Shipment(root, "victim")) {
      long seenAlive = shipment.shipAll().wall + 2;
      shipment.reader.sighted(seenAlive);
      shipment.reader.sighted(seenAlive - 1);
      kill();

      Shipment.probe(root, "victim", kind).open().close();

      DecodedHistory history = shipment.shipAll();
      assertThat(history.records).containsSequence("sealed", "restart");
      assertThat(history.death.lastSeenMicros()).isEqualTo(seenAlive);
      assertThat(history.death.deadByMicros()).isGreaterThan(seenAlive);
    }
  }

  @ParameterizedTest
  @CsvSource({"VECTOR, 0", "DIRECT, 0", "DIRECT, 4"})
  void oneHistoryRunsThroughKillsInTheMidstOfWriting(StampKind kind, int otherThreads)
      throws Exception {
    racers = otherThreads;
    Random random = new Random(5);
    int kills = 6;
    start(kind, true);
    try (Shipment shipment = new Shipment(root, "victim")) {
      for (int life = 1; life <= kills; life++) {
        Thread.sleep(random.nextInt(40));
        shipment.ship(random.nextInt(200_000));
        kill();
        if (life % 2 == 0) {
          assertThat(shipment.reader.seal()).isTrue();
        }
        if (life < kills) {
          start(kind, true);
        }
      }

      try (Probe heir = Shipment.probe(root, "victim", kind).open()) {
        DecodedHistory history = shipment.shipAll();
        assertThat(history.count("restart")).isEqualTo(kills);
        assertThat(history.count("gap") + history.count("damage")).isZero();
        assertThat(Shipment.histories(root)).hasSize(1);

        // The clock that was kept in the mapping must be the one that the records add up to.
        ScriptedProbe witness = ScriptedProbe.open(Shipment.RUN, "witness", 1, kind);
        witness.probe().accept(heir.stamp());
        witness.probe().close();
        DecodedHistory told = DecodedHistory.of(witness);
        assertThat(told.heard).containsEntry(shipment.entry.id(), history.time);
        if (kind == StampKind.VECTOR) {
          assertThat(told.heard).containsEntry(PEER, history.heard.get(PEER));
        }
      }
    }
  }

  @Test
  void lookingAtASpoolFromItsOwnJvmDoesNotUnlockIt() throws Exception {
    try (Probe first = Shipment.probe(root, "victim", StampKind.DIRECT).open()) {
      try (Shipment shipment = new Shipment(root, "victim")) {
        assertThat(shipment.reader.state()).isEqualTo(State.ALIVE);
        assertThat(shipment.reader.seal()).isFalse();
      }

      assertThat(start(StampKind.DIRECT, false)).isNotEqualTo(first.stampText());
      assertThat(Shipment.histories(root)).hasSize(2);
    }
  }

  private String start(StampKind kind, boolean busy) throws IOException {
    child =
        Application.startJvm(
            Victim.class,
            root.toString(),
            kind.toString(),
            Boolean.toString(busy),
            Integer.toString(racers));
    BufferedReader output = child.inputReader();
    String stamp = output.readLine();
    assertThat(stamp).isNotEmpty();
    return stamp;
  }
}
