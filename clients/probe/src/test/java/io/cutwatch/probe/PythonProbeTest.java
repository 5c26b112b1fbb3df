package io.cutwatch.probe;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cutwatch.probe.internal.Unicode13;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.probe.spool.SpoolReader;
import io.cutwatch.probe.spool.SpoolReader.State;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Holds the Python probe's spools to the shipper's reader, and runs its own tests. */
class PythonProbeTest {
  static final Path CLIENT = Path.of("..", "python").toAbsolutePath();

  /** Runs each line of its input, and answers with the probe's stamp. */
  private static final String PUPPET =
      """
      import cutwatch, sys
      probe = cutwatch.open_probe("a")
      busy = probe.flag("busy")
      for line in sys.stdin:
          exec(line)
          print(probe.stamp_text(), flush=True)
      """;

  private static final String NO_MORE_FILES =
      "resource.setrlimit(resource.RLIMIT_NOFILE, (0, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))";

  @TempDir Path root;
  private Process python;

  @BeforeAll
  static void needsPython() {
    assumeTrue(Application.isInstalled("python3"), "python3 is not installed");
  }

  @AfterEach
  void kill() throws InterruptedException {
    python.destroyForcibly().waitFor();
  }

  @Test
  void itsOwnTestsPass() throws Exception {
    python =
        new ProcessBuilder("python3", "-m", "unittest", "discover", "-s", "tests")
            .directory(CLIENT.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(python.getInputStream().readAllBytes(), UTF_8);

    assertThat(python.waitFor()).as(output).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void itContinuesAnArchivedHistoryAndLetsItBeArchivedAgain(StampKind kind) throws Exception {
    Shipment.probe(root, "a", kind).open().close();
    try (Shipment shipment = new Shipment(root, "a")) {
      shipment.shipAll();
      long length = shipment.reader.length();
      assertThat(shipment.reader.archive()).isTrue();

      start(kind.toString(), "");
      tell("busy.set(True); probe.close()");

      assertThat(Shipment.histories(root)).containsExactly(shipment.entry);
      try (SpoolReader restored = shipment.entry.open()) {
        assertThat(restored.length()).isGreaterThan(length);
        restored.release(restored.length());
        assertThat(restored.archive()).isTrue();
      }
    }
  }

  @Test
  void aSecondThreadsRaiseIsCountedOnceInAnInterval() throws IOException {
    start("", "");
    tell("import threading; lock = probe.keyed_flag('lock'); busy.set(True); busy.set(True)");
    for (String raise : List.of("busy.set(True)", "lock.set(7, True)")) {
      tell(raise);
      for (int time = 0; time < 2; time++) {
        tell("t = threading.Thread(target=lambda: " + raise + "); t.start(); t.join()");
      }
    }

    try (Shipment shipment = new Shipment(root, "a")) {
      assertThat(shipment.shipAll().last(4))
          .containsExactly("raise busy", "twice busy", "raise lock[7]", "twice lock");
    }
  }

  @Test
  void bothLanguagesHaveTheSameDefaultStamps() throws IOException {
    start("", "");
    tell("pass");

    try (Shipment shipment = new Shipment(root, "a")) {
      assertThat(shipment.reader.kind()).isEqualTo(StampKind.DEFAULT);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aHistoryPassesBetweenTheLanguagesThroughKillsAndSeals(StampKind kind) throws Exception {
    start(kind.toString(), "");
    try (Probe peer = Shipment.probe(root, "peer", kind).open();
        Shipment peerShipment = new Shipment(root, "peer")) {
      peer.flag("up").set(true);
      tell("for i in range(150_000): busy.set(i % 2 == 0)");
      tell("probe.accept_text('" + peer.stampText() + "')");
      try (Shipment shipment = new Shipment(root, "a")) {
        assertThat(shipment.reader.state()).isEqualTo(State.ALIVE);
        kill();
        assertThat(shipment.reader.seal()).isTrue();
        assertThat(shipment.shipAll().position).isEqualTo(150_000);
        assertThat(shipment.shipAll().heard).containsEntry(peerShipment.entry.id(), 1L);

        Shipment.probe(root, "a", kind).open().close();
        start(kind.toString(), "");
        tell("busy.set(True)");
        long seenAlive = shipment.shipAll().wall + 1;
        shipment.reader.sighted(seenAlive);
        kill();
        start(kind.toString(), "");
        peer.acceptText(tell("probe.close()"));
        peer.flag("up").set(false);

        DecodedHistory history = shipment.shipAll();
        assertThat(history.records.subList(150_000, history.records.size()))
            .containsSubsequence(
                "sealed",
                "restart",
                "closed",
                "restart",
                "raise busy",
                "sealed",
                "restart",
                "closed");
        assertThat(history.death.lastSeenMicros()).isEqualTo(seenAlive);
        assertThat(history.death.deadByMicros()).isGreaterThan(seenAlive);
        assertThat(shipment.reader.state()).isEqualTo(State.ENDED);
        assertThat(peerShipment.shipAll().heard).containsEntry(shipment.entry.id(), history.time);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void threadsAndSignalHandlersShareOneOrderWhileAnUnevenShipperReads(StampKind kind)
      throws Exception {
    start(kind.toString(), "");
    tell("import itertools, signal, threading; sys.setswitchinterval(1e-5)");
    tell(
        "peer, lock, keys = cutwatch.open_probe('b'), probe.keyed_flag('lock'), itertools.count()");
    tell("hold = lambda key: (lock.set(key, True, 'n' * 200), lock.set(key, False))");
    tell("talk = lambda: (peer.accept(probe.stamp()), probe.accept(peer.stamp()))");
    tell("work = lambda: [(hold(next(keys)), talk()) for _ in range(2000)]");
    tell("signal.signal(signal.SIGALRM, lambda *_: hold(next(keys)))");
    tell("threads = [threading.Thread(target=work) for _ in range(3)]");
    try (Shipment shipment = new Shipment(root, "a")) {
      FutureTask<String> working =
          new FutureTask<>(
              () ->
                  tell(
                      "signal.setitimer(0, 0.01, 0.01); [t.start() for t in threads]; work();"
                          + " signal.setitimer(0, 0); [t.join() for t in threads]"));
      new Thread(working).start();
      Random random = new Random(1);
      while (!working.isDone()) {
        shipment.ship(random.nextInt(1000));
        Thread.sleep(1);
      }
      working.get();
      tell("busy.set(True, str(next(keys)))");

      DecodedHistory history = shipment.shipAll();
      long held = history.count("raise lock");
      assertThat(history.records).contains("note " + held);
      assertThat(history.position).isEqualTo(2 * held + 1);
      assertThat(history.trueFlags).containsExactly("busy");
    }
  }

  @Test
  void aLivingJavaNamesakeMeansASeparateHistory() throws IOException {
    try (Probe java = Shipment.probe(root, "a", StampKind.DIRECT).open()) {
      start("direct", "");

      assertThat(tell("pass")).isNotEqualTo(java.stampText());
      assertThat(Shipment.histories(root)).hasSize(2);
    }
  }

  @Test
  void reachingTheLimitLeavesAnExactGapThatALaterCallEnds() throws Exception {
    start("direct", "16k");
    tell("for i in range(20_001): busy.set(i % 2 == 0)");
    try (Shipment shipment = new Shipment(root, "a")) {
      Shipment.await(
          () -> {
            tell("busy.set(True)");
            return shipment.shipAll().count("resume") == 1;
          });

      assertThat(shipment.shipAll().last(4)).containsExactly("gap", "skip", "raise busy", "resume");
      assertThat(shipment.shipAll().position).isEqualTo(20_004);
    }
  }

  @Test
  void bothLanguagesShortenALongKeyAlike() throws IOException {
    Probe java = Shipment.probe(root, "b", StampKind.DIRECT).open();
    java.keyedFlag("k").set("\ud800" + "é😀".repeat(300), true);
    java.close();
    start("direct", "");
    tell("probe.keyed_flag('k').set('\\ud800' + '\\xe9\\U0001f600' * 300, True)");

    try (Shipment a = new Shipment(root, "a");
        Shipment b = new Shipment(root, "b")) {
      assertThat(a.shipAll().trueFlags).hasSize(1).isEqualTo(b.shipAll().trueFlags);
    }
  }

  @Test
  void bothLanguagesNormaliseEveryCharacterAlike() throws IOException {
    assumeTrue(Runtime.version().feature() < 19, "this JVM's own tables are not Unicode 13's");
    StringBuilder text = new StringBuilder();
    for (int character = 0; character < 0x30000; character++) {
      String alone = Character.toString(character);
      if (Character.getType(character) != Character.SURROGATE) {
        text.append('a').append(alone).append('\u0323');
        text.append(Normalizer.normalize(alone, Normalizer.Form.NFD)).append(' ');
      }
    }
    String expected = Normalizer.normalize(text, Normalizer.Form.NFC);
    Path file = Files.writeString(root.resolve("text"), text);
    start("", "");
    tell("import pathlib; file = pathlib.Path('" + file + "')");
    tell("file.write_bytes(cutwatch.unicode13.nfc(file.read_bytes().decode()).encode())");

    assertThat(Files.readString(file).equals(expected)).as("Python's").isTrue();
    assertThat(Unicode13.nfc(text.toString()).equals(expected)).as("Java's").isTrue();

    tell("probe.keyed_flag('k').set('a\\u1ac1\\u0323', True)");
    try (Shipment shipment = new Shipment(root, "a")) {
      assertThat(shipment.shipAll().trueFlags).containsExactly("k[a\u1ac1\u0323]");
    }
  }

  @Test
  void bothLanguagesHaveTheSameDefaultSpool() throws IOException {
    start("", "");
    tell("import os; del os.environ['CUTWATCH_SPOOL']; os.environ['HOME'] = '" + root + "'");
    tell("cutwatch.open_probe('b')");

    assertThat(Shipment.histories(Spool.defaultRoot(Map.of("HOME", root.toString())))).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource
  void eachForkedChildRecordsAHistoryThatFollowsItsParents(StampKind kind) throws Exception {
    start(kind.toString(), "");
    tell("busy.set(True); busy.set(False)");
    try (Shipment parent = new Shipment(root, "a")) {
      tell(inChild("busy.set(True)"));
      tell(inChild("busy.set(True)"));

      assertThat(parent.shipAll().position).isEqualTo(2);
      assertThat(parent.others())
          .hasSize(2)
          .allSatisfy(
              child -> {
                assertThat(child.heard).isEqualTo(Map.of(parent.entry.id(), 2L));
                assertThat(child.last(1)).containsExactly("raise busy");
                assertThat(child.count("gap") + child.count("damage")).isZero();
              });
    }
  }

  @Test
  void aChildThatLowersItsParentsFlagLeavesAGap() throws Exception {
    start("", "");
    tell("busy.set(True)");
    try (Shipment parent = new Shipment(root, "a")) {
      tell(inChild("busy.set(False)"));

      assertThat(parent.others().get(0).last(3)).containsExactly("gap", "skip", "resume");
    }
  }

  @ParameterizedTest
  @CsvSource({"direct, true", "direct, false", "vector, true", "vector, false"})
  void aChildThatCanOpenNoSpoolLeavesAGapInItsParentsHistory(String stamps, boolean parentCloses)
      throws Exception {
    start(stamps, "");
    tell("import resource; busy.set(True)");
    try (Shipment parent = new Shipment(root, "a")) {
      tell(inChild(NO_MORE_FILES + ", busy.set(True)"));
      if (parentCloses) {
        tell("probe.close()");
      } else {
        kill();
        assertThat(parent.reader.seal()).isTrue();
      }

      assertThat(parent.others()).isEmpty();
      assertThat(parent.shipAll().last(4))
          .containsExactly("raise busy", "gap", "skip", parentCloses ? "closed" : "sealed");
    }
  }

  @Test
  void aChildThatCanOpenNoSpoolFailsOnceItsParentHasEndedAndLaterShowsTheLoss() throws Exception {
    start("", "");
    tell("import os, resource, unittest; ready, told = os.pipe()");
    tell("limit = resource.getrlimit(resource.RLIMIT_NOFILE)");
    try (Shipment parent = new Shipment(root, "a")) {
      tell(
          "(probe.close(), os.write(told, b'x'), os.wait()) if os.fork() else (os.read(ready, 1), "
              + NO_MORE_FILES
              + ", unittest.TestCase().assertRaises(OSError, busy.set, True)"
              + ", resource.setrlimit(resource.RLIMIT_NOFILE, limit), busy.set(True), os._exit(0))");

      assertThat(parent.others().get(0).last(3)).containsExactly("damage", "resume", "raise busy");
      assertThat(parent.reader.seal()).isTrue();
      assertThat(parent.shipAll().last(4)).containsExactly("closed", "gap", "skip", "sealed");
    }
  }

  @Test
  void aChildDoesNotKeepItsDeadParentAlive() throws Exception {
    start("", "");
    tell("import os, time; ready, told = os.pipe()");
    tell("os.read(ready, 1) if os.fork() else (os.write(told, b'x'), time.sleep(60), os._exit(0))");
    List<ProcessHandle> children = python.children().toList();
    try (Shipment parent = new Shipment(root, "a")) {
      kill();

      assertThat(children).singleElement().matches(ProcessHandle::isAlive);
      assertThat(parent.reader.state()).isEqualTo(State.DEAD);
    } finally {
      children.forEach(ProcessHandle::destroyForcibly);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRestartContinuesItsOwnHistoryAndNotItsWorkers(Application restart) throws Exception {
    start("", "");
    tell("pass");
    try (Shipment parent = new Shipment(root, "a")) {
      tell(inChild("busy.set(True)"));
      for (var history : Shipment.histories(root)) {
        try (SpoolReader shipper = history.open()) {
          assertThat(shipper.seal()).isEqualTo(!history.equals(parent.entry));
        }
      }
      tell("busy.set(True)");
      kill();
      python = restart.start(root);

      assertThat(parent.shipAll().count("restart")).isOne();
      assertThat(parent.others().get(0).count("restart")).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRestartContinuesItsOwnHistoryAndNotThatOfASecondCopy(Application restart) throws Exception {
    start("", "");
    tell("pass");
    try (Shipment real = new Shipment(root, "a")) {
      tell("cutwatch.open_probe('a').close()");
      tell("busy.set(True)");
      kill();
      python = restart.start(root);

      assertThat(real.shipAll().count("restart")).isOne();
      assertThat(real.shipAll().count("closed")).isZero();
      assertThat(real.others().get(0).last(2)).containsExactly("restart", "closed");
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRestartHasHeardTheCopyThatReplacedAnotherThoughThatLeftLast(Application restart)
      throws Exception {
    Probe replaced = Shipment.probe(root, "a", StampKind.DEFAULT).open();
    try (Shipment continued = new Shipment(root, "a")) {
      start("", "");
      tell("busy.set(True)");
      kill();
      replaced.close();
      python = restart.start(root);

      DecodedHistory crashed = continued.others().get(0);
      assertThat(crashed.last(3)).containsExactly("sealed", "restart", "closed");
      assertThat(continued.shipAll().heard.values()).containsExactly(crashed.time);
    }
  }

  @Test
  void eachLifeOfAChildsOwnProbeBeginsOnceItHasHeardItsParent() throws Exception {
    start("", "");
    String child = inChild("cutwatch.open_probe('b').close()");
    tell("busy.set(True)");
    tell(child);
    tell("busy.set(False)");
    tell(child);
    Shipment.probe(root, "b", StampKind.DEFAULT).open().close();

    try (Shipment own = new Shipment(root, "b")) {
      DecodedHistory history = own.shipAll();
      assertThat(history.records).containsSubsequence("resume", "restart", "resume", "restart");
      // The third life is no child, so it has nothing to wait for.
      assertThat(history.last(2)).containsExactly("restart", "closed");
      assertThat(history.count("resume")).isEqualTo(2);
      assertThat(history.heard.values()).containsExactly(2L);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRestartFollowsADaemonThatOutlivedItsParent(Application restart) throws Exception {
    start("", "");
    tell("pass");
    try (Shipment parent = new Shipment(root, "a")) {
      tell(inChild("busy.set(True)"));
      kill();
      python = restart.start(root);

      DecodedHistory daemon = parent.others().get(0);
      assertThat(daemon.last(3)).containsExactly("sealed", "restart", "closed");
      assertThat(parent.shipAll().heard.values()).containsExactly(daemon.time);
      assertThat(parent.shipAll().records).containsSubsequence("restart", "resume");
    }
  }

  @Test
  void aProcessThatClosesItsDescriptorsLivesForReadersThatCannotSeeIt() throws Exception {
    start("", "");
    tell("import os; os.closerange(3, 1024)");
    try (Shipment shipment = new Shipment(root, "a")) {
      assertThat(shipment.reader.state()).isEqualTo(State.ALIVE);
      OwnSpoolTest.moveToAnotherContainer(Path.of(shipment.entry.file() + ".owner"));
      assertThat(shipment.reader.seal()).isFalse();

      kill();
      assertThat(shipment.reader.state()).isEqualTo(State.DEAD);
    }
  }

  @Test
  void aProcessThatReplacesItselfContinuesItsHistory() throws Exception {
    start("", "");
    tell(
        "import os; os.execv(sys.executable, [sys.executable, '-c', 'import cutwatch;"
            + " print(cutwatch.open_probe(\"a\").stamp_text())'])");

    try (Shipment shipment = new Shipment(root, "a")) {
      assertThat(shipment.shipAll().count("restart")).isOne();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aChangeAfterTheCloseLosesTheClockAndGivesAGapEvenFromTheArchive(StampKind kind)
      throws Exception {
    start(kind.toString(), "");
    tell("busy.set(True); probe.close()");
    try (Shipment shipment = new Shipment(root, "a")) {
      assertThat(tell("busy.set(True)")).hasSizeGreaterThan(2);
      shipment.shipAll();
      assertThat(shipment.reader.archive()).isTrue();

      assertThat(tell("busy.set(False)")).isEqualTo("_w");
      assertThat(shipment.reader.seal()).isTrue();
      assertThat(shipment.shipAll().last(4)).containsExactly("closed", "gap", "skip", "sealed");
    }
  }

  @Test
  void anEmptyStampIsDamageOnceAProcessOfItsSpoolHasLostOne() throws Exception {
    start("", "");
    tell("probe.accept(b'')");
    try (Probe java = Shipment.probe(root, "b", StampKind.DEFAULT).open();
        Shipment shipment = new Shipment(root, "a")) {
      java.stamp(ByteBuffer.allocate(0));
      tell("probe.accept(b'')");

      assertThat(shipment.shipAll().last(2)).containsExactly("unstamped 1", "damage");
    }
  }

  /** The first keys exceed the limit and the slots. The second are too many to remember. */
  @ParameterizedTest
  @CsvSource({"2000, 300, resume, 2001", "17000, 1, keys missing, 16385"})
  void manyTrueKeysCauseOneGap(int keys, int digits, String ending, int known) throws Exception {
    start("", "16k");
    tell("held = probe.keyed_flag('held')");
    tell("[held.set(str(key).zfill(%d), True) for key in range(%d)]".formatted(digits, keys));
    try (Shipment shipment = new Shipment(root, "a")) {
      shipment.shipAll();
      tell("busy.set(True)");

      assertThat(shipment.shipAll().last(2)).containsExactly(ending, "raise busy");
      assertThat(shipment.shipAll().trueFlags).hasSize(known);
    }
  }

  private static String inChild(String call) {
    return "import os; os.wait() if os.fork() else (" + call + ", os._exit(0))";
  }

  private void start(String stamps, String limit) throws IOException {
    ProcessBuilder command = new ProcessBuilder("python3", "-c", PUPPET).directory(CLIENT.toFile());
    command.environment().put(ProbeBuilder.RUN_VARIABLE, Shipment.RUN);
    command.environment().put(ProbeBuilder.SPOOL_VARIABLE, root.toString());
    command.environment().put(ProbeBuilder.STAMPS_VARIABLE, stamps);
    command.environment().put(ProbeBuilder.SPOOL_LIMIT_VARIABLE, limit);
    python = command.redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  private String tell(String statement) throws IOException {
    python.outputWriter().append(statement).append('\n').flush();
    String stamp = python.inputReader().readLine();
    assertThat(stamp).isNotEmpty();
    return stamp;
  }
}
