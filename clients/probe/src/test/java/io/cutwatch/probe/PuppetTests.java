package io.cutwatch.probe;

import static io.cutwatch.probe.StampKind.DIRECT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cutwatch.probe.spool.SpoolReader;
import io.cutwatch.probe.spool.SpoolReader.State;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Holds the spools of another language's probe to the shipper's reader, through its puppet. */
abstract class PuppetTests {
  @TempDir Path root;
  private Process puppet;

  abstract Application language();

  @AfterEach
  void kill() throws InterruptedException {
    if (puppet != null) {
      puppet.destroyForcibly().waitFor();
    }
  }

  @Test
  void oneHistoryRunsThroughKillsInTheMidstOfWriting() throws Exception {
    Random random = new Random(5);
    int kills = 8;
    start();
    try (Shipment shipment = new Shipment(root, "a")) {
      for (int life = 1; life <= kills; life++) {
        tell("race 8 20000");
        Thread.sleep(random.nextInt(40));
        shipment.ship(random.nextInt(200_000));
        kill();
        assertThat(shipment.reader.state()).isEqualTo(State.DEAD);
        if (life % 2 == 0) {
          assertThat(shipment.reader.seal()).isTrue();
        }
        start();
      }

      try (Probe witness = Shipment.probe(root, "witness", DIRECT).open();
          Shipment told = new Shipment(root, "witness")) {
        witness.acceptText(tell("close"));
        DecodedHistory history = shipment.shipAll();
        assertThat(history.count("restart")).isEqualTo(history.count("sealed")).isEqualTo(kills);
        assertThat(history.count("gap") + history.count("damage")).isZero();
        assertThat(told.shipAll().heard).containsEntry(shipment.entry.id(), history.time);
        assertThat(shipment.reader.state()).isEqualTo(State.ENDED);
      }
    }
  }

  @Test
  void aSuccessorThatBeatsTheShipperSealsWithItsLastSighting() throws Exception {
    start();
    try (Shipment shipment = new Shipment(root, "a")) {
      long seenAlive = shipment.shipAll().wall + 2;
      shipment.reader.sighted(seenAlive);
      kill();
      start();

      assertThat(shipment.shipAll().last(3)).containsExactly("sealed", "restart", "flag busy");
      assertThat(shipment.shipAll().death.lastSeenMicros()).isEqualTo(seenAlive);
      assertThat(shipment.shipAll().death.deadByMicros()).isGreaterThan(seenAlive);
    }
  }

  @Test
  void aPausedProcessKeepsItsHistoryAndGoesOn() throws Exception {
    start();
    tell("race 8 10000");
    shell("kill -STOP " + puppet.pid());
    try (Shipment shipment = new Shipment(root, "a")) {
      assertThat(shipment.reader.state()).isEqualTo(State.ALIVE);
      assertThat(shipment.reader.seal()).isFalse();
      Shipment.probe(root, "a", DIRECT).open().close();
      shipment.shipAll();
      shell("kill -CONT " + puppet.pid());
      tell("await-racers");

      assertThat(shipment.shipAll().position).isEqualTo(2 * 8 * 10_000);
    }
  }

  @Test
  void manyTasksShareOneOrderWhileAnUnevenShipperReads() throws Exception {
    start();
    tell("race 500 200");
    try (Shipment shipment = new Shipment(root, "a")) {
      FutureTask<String> racing = new FutureTask<>(() -> tell("await-racers"));
      new Thread(racing).start();
      for (Random random = new Random(1); !racing.isDone(); Thread.sleep(1)) {
        shipment.ship(random.nextInt(30_000));
      }
      racing.get();

      assertThat(shipment.shipAll().position).isEqualTo(2 * 500 * 200);
      assertThat(shipment.shipAll().trueFlags).isEmpty();
    }
  }

  @Test
  void reachingTheLimitWithNoShipperLeavesAnExactGapThatEndsByItself() throws Exception {
    start("env", "CUTWATCH_SPOOL_LIMIT=16k");
    assertOneExactGap(20_001);
  }

  @Test
  void aWarningToABrokenPipeDoesNotEndTheProgram() throws Exception {
    Shipment.probe(root, "b", DIRECT).open().close();
    Files.createFile(Shipment.histories(root).get(0).file().resolveSibling("finished"));
    String breakThePipe =
        "import os, sys; os.dup2(os.pipe()[1], 2); os.execvp(sys.argv[1], sys.argv[1:])";

    start("python3", "-c", breakThePipe);

    assertThat(tell("toggle 1")).isEqualTo("_w");
  }

  @Test
  @Tag("root")
  void aFullDiskLeavesAnExactGapToo() throws Exception {
    shell("mount -t tmpfs -o size=600k,mode=700 none " + root);
    try {
      start();
      assertOneExactGap(500_001);
    } finally {
      shell("umount -l " + root);
    }
  }

  private void assertOneExactGap(int changes) throws Exception {
    tell("toggle " + changes);
    try (Shipment shipment = new Shipment(root, "a")) {
      Shipment.await(() -> shipment.shipAll().count("resume") == 1);

      assertThat(shipment.shipAll().last(4)).containsExactly("gap", "skip", "raise busy", "resume");
      assertThat(shipment.shipAll().position).isEqualTo(changes + 3);
    }
  }

  /** The first keys exceed the limit and the slots. The second are too many to remember. */
  @ParameterizedTest
  @CsvSource({"2000, 300, resume, 2000", "33000, 1, keys missing, 32768"})
  void manyTrueKeysCauseOneGap(int keys, int digits, String ending, int known) throws Exception {
    start("env", "CUTWATCH_SPOOL_LIMIT=16k");
    tell("raise-many " + keys + " " + digits);
    try (Shipment shipment = new Shipment(root, "a")) {
      Shipment.await(() -> shipment.shipAll().count(ending) == 1);

      assertThat(shipment.shipAll().count("gap")).isOne();
      assertThat(shipment.shipAll().trueFlags).hasSize(known);
    }
  }

  @Test
  void aReleaseOfAKeyWhoseRaiseMayBeForgottenIsAGap() throws Exception {
    start();
    tell("raise-many 33000 1");
    tell("hold-and-release 32999");
    try (Shipment shipment = new Shipment(root, "a")) {
      Shipment.await(() -> shipment.shipAll().count("keys missing") == 1);

      assertThat(shipment.shipAll().count("lower")).isZero();
    }
  }

  @Test
  void aChangeAfterTheCloseGivesAGapEvenFromTheArchive() throws IOException {
    start();
    tell("close");
    try (Shipment shipment = new Shipment(root, "a")) {
      shipment.shipAll();
      assertThat(shipment.reader.archive()).isTrue();
    }

    assertThat(tell("toggle 1")).isEqualTo("_w");
    try (SpoolReader restored = Shipment.histories(root).get(0).open()) {
      assertThat(restored.hasUnrecorded()).isTrue();
    }
  }

  @Test
  void itContinuesAnArchivedHistory() throws IOException {
    Shipment.probe(root, "a", DIRECT).open().close();
    try (Shipment shipment = new Shipment(root, "a")) {
      shipment.shipAll();
      assertThat(shipment.reader.archive()).isTrue();
      start();

      assertThat(Shipment.histories(root)).containsExactly(shipment.entry);
    }
  }

  @Test
  void anEmptyStampIsDamageOnceAProcessOfItsSpoolHasLostOne() throws IOException {
    start();
    tell("accept");
    try (Probe java = Shipment.probe(root, "b", DIRECT).open();
        Shipment shipment = new Shipment(root, "a")) {
      java.stamp(ByteBuffer.allocate(0));
      tell("accept");

      assertThat(shipment.shipAll().last(2)).containsExactly("unstamped 1", "damage");
    }
  }

  @Test
  @Tag("root")
  void itIsSeenAliveFromAnotherContainerThoughItReadsItsSpool() throws Exception {
    start("unshare", "-p", "--kill-child", "--mount-proc");
    try (Shipment shipment = new Shipment(root, "a")) {
      assertThat(shipment.reader.state()).isEqualTo(State.ALIVE);
      tell("read-spool");
      Shipment.await(() -> shipment.reader.state() == State.ALIVE);
      kill();
      Shipment.await(() -> shipment.reader.state() == State.DEAD);
    }
  }

  @Test
  void bothLanguagesStoreOddKeysAlike() throws IOException {
    start();
    String tooLong = "é😀".repeat(300);
    try (Probe java = Shipment.probe(root, "b", DIRECT).open();
        Shipment a = new Shipment(root, "a");
        Shipment b = new Shipment(root, "b")) {
      for (String key :
          List.of("-1", "00", "9".repeat(18), "9".repeat(19), "\ufffd", "a\udcff", tooLong)) {
        java.keyedFlag("k").set(key, true);
        tell("raise " + key.replace("\udcff", "\\xff"));
      }

      assertThat(a.shipAll().trueFlags).hasSize(7).isEqualTo(b.shipAll().trueFlags);
    }
  }

  @Test
  void bothLanguagesNormaliseEveryCharacterAlike() throws IOException {
    assumeTrue(Runtime.version().feature() < 19, "this JVM's own tables are not Unicode 13's");
    List<String> words = new ArrayList<>();
    StringBuilder involved = new StringBuilder();
    for (int character = '!'; character < 0x30000; character++) {
      String alone = Character.toString(character);
      String decomposed = Normalizer.normalize(alone, Normalizer.Form.NFD);
      if (Character.getType(character) != Character.SURROGATE) {
        words.addAll(List.of(alone, decomposed, "a" + alone + "\u0323" + decomposed));
        boolean isMark = Character.getType(character) == Character.NON_SPACING_MARK;
        if (isMark || (!decomposed.equals(alone) && character < 0xac40)) {
          involved.append(alone).append(decomposed);
        }
      }
    }
    int[] pool = involved.codePoints().toArray();
    Random random = new Random(7);
    for (int word = 0; word < 300_000; word++) {
      IntStream drawn = random.ints(5, 0, pool.length).map(index -> pool[index]);
      words.add(new String(drawn.toArray(), 0, 5));
    }
    Path file = Files.writeString(root.resolve("text"), String.join(" ", words));
    start();
    tell("normalise " + file);

    String[] stored = Files.readString(file).split(" ", -1);
    assertThat(IntStream.range(0, words.size()))
        .allMatch(
            at -> stored[at].equals(Normalizer.normalize(words.get(at), Normalizer.Form.NFC)));
  }

  void start(String... wrapper) throws IOException {
    List<String> words = new ArrayList<>(List.of(wrapper));
    words.addAll(language().puppet());
    puppet = language().launch(root, words);
    tell("toggle 0");
  }

  String tell(String command) throws IOException {
    puppet.outputWriter(UTF_8).append(command).append('\n').flush();
    String stamp = puppet.inputReader().readLine();
    assertThat(stamp).isNotEmpty();
    return stamp;
  }

  /** Runs in the directory of all clients. */
  static String shell(String script) throws IOException {
    Process shell =
        new ProcessBuilder("sh", "-c", script)
            .directory(Path.of("..").toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(shell.getInputStream().readAllBytes(), UTF_8);
    assertThat(shell.onExit().join().exitValue()).as("%s: %s", script, output).isZero();
    return output;
  }
}
