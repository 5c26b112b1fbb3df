package io.cutwatch.probe;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.internal.WallClock;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.probe.spool.SpoolEntry;
import io.cutwatch.probe.spool.SpoolReader;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restart follows its predecessor, however little shows that this has died, or when. */
@Tag("slow")
class RestartTest {
  private static final int FORKED_AT = 56;
  private static final int FOUND_DEAD_AT = 120;
  private static final int OPENED_AT = 24;
  private static final int BOOT_START_AT = 216;
  private static final String RAISE =
      "import cutwatch, os, sys; cutwatch.open_probe('a').flag('old').set(True); ";
  private static final String WAIT = "print(flush=True); sys.stdin.read()";

  @TempDir Path root;
  private final List<Process> children = new ArrayList<>();

  @AfterEach
  void killAll() throws InterruptedException {
    for (Process child : children) {
      child.destroyForcibly().waitFor();
    }
  }

  @ParameterizedTest
  @EnumSource
  void itWaitsForOneThatIsStillExiting(Application language) throws IOException {
    // Many small mappings of the same pages take long to undo, and little memory.
    String slowToFree =
        "import mmap; size = 32 << 20; file = os.memfd_create('m'); os.ftruncate(file, size); "
            + "maps = [mmap.mmap(file, size, mmap.MAP_SHARED | mmap.MAP_POPULATE)"
            + " for _ in range(900)]; ";
    language.start(root.resolve("warm-up")).destroyForcibly();
    Process old = startPredecessor(slowToFree);
    SpoolEntry exiting = Shipment.histories(root).get(0);
    old.toHandle().destroyForcibly();

    children.add(language.start(root));

    try (SpoolReader reader = exiting.open()) {
      if (!reader.hasUnrecorded()) { // Or the exit outlasted its patience, which is a gap.
        assertContinued();
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  @Tag("root")
  void itFollowsAnExecThatLeftTheStackWhereItWas(Application language) throws IOException {
    // The stack's start depends on the command line, so the claim is given that of the next
    // program.
    String claimAndExec =
        "import glob, os, subprocess, sys; "
            + "trial = subprocess.Popen(sys.argv[1:], stdin=-1, stdout=-1,"
            + " env={**os.environ, 'CUTWATCH_RUN': 'tset'}); trial.stdout.readline(); "
            + "stack = open(f'/proc/{trial.pid}/stat').read().split()[27]; trial.kill(); "
            + RAISE
            + "claims = {path: open(path).read().split()"
            + " for path in glob.glob(os.environ['CUTWATCH_SPOOL'] + '/*/*.owner')}; "
            + "[print(*claim[:3], stack, file=open(path, 'w'), flush=True)"
            + " for path, claim in claims.items()]; os.execvp(sys.argv[1], sys.argv[1:])";

    children.add(language.start(root, "setarch", "-R", "python3", "-c", claimAndExec));

    assertContinued();
  }

  @ParameterizedTest
  @CsvSource({
    "JAVA,false,false", "PYTHON,false,false", "GO,false,false", "NODE,false,false",
    "JAVA,true,false", "PYTHON,true,false", "GO,true,false", "NODE,true,false",
    "JAVA,false,true", "PYTHON,false,true", "GO,false,true", "NODE,false,true"
  })
  void itEndsAndDoubtsOneThatMayHaveOutlivedANamesakeUnseen(
      Application language, boolean isDaemon, boolean shipperReturnsFirst) throws Exception {
    Process real = startPredecessor("");
    try (Shipment unseen = new Shipment(root, "a")) {
      SpoolTest.overwrite(unseen.entry, FORKED_AT, isDaemon ? 1 : 0);
      Shipment.probe(root, "a", StampKind.DEFAULT).open().close();
      Thread.sleep(1100); // Longer than a shipper would have left it unseen.
      real.destroyForcibly().waitFor();
      if (shipperReturnsFirst) {
        assertThat(unseen.reader.seal()).isTrue();
      }

      children.add(language.start(root));

      assertThat(unseen.shipAll().trueFlags).isEmpty();
      assertThat(unseen.others().get(0).records).containsSequence("restart", "damage", "resume");
    }
  }

  @ParameterizedTest
  @EnumSource
  void itHearsOneThatDiedWithinAShippersLookOfItsNamesake(Application language) throws Exception {
    Probe older = Shipment.probe(root, "a", StampKind.DEFAULT).open();
    try (Shipment other = new Shipment(root, "a")) {
      Probe newer = Shipment.probe(root, "a", StampKind.DEFAULT).open();
      older.close();
      newer.close();
      long together = other.others().get(0).wall;
      other.reader.sighted(together - 1);
      store(other.entry, FOUND_DEAD_AT, together + 1);

      children.add(language.start(root));

      assertThat(other.others().get(0).heard).containsEntry(other.entry.id(), other.shipAll().time);
      assertThat(other.others().get(0).count("damage")).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource
  void butNotOneThatWasFoundDeadEarlier(Application language) throws Exception {
    Process other = startPredecessor("");
    try (Shipment early = new Shipment(root, "a")) {
      Probe real = Shipment.probe(root, "a", StampKind.DEFAULT).open();
      other.destroyForcibly().waitFor();
      assertThat(early.reader.seal()).isTrue();
      real.close();

      children.add(language.start(root));

      assertThat(early.others().get(0).count("restart")).isOne();
      assertThat(early.others().get(0).heard).isEmpty();
      assertThat(early.others().get(0).count("damage")).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aGapEndsTheIntervalsOfOneThatItCannotSee(Application language) throws Exception {
    new Spool(root).announceShipper();
    Application.JAVA.start(root).destroyForcibly().waitFor();
    SpoolEntry unseen = Shipment.histories(root).get(0);
    OwnSpoolTest.moveToAnotherContainer(Path.of(unseen.file() + ".owner"));

    children.add(language.start(root));

    try (SpoolReader reader = unseen.open()) {
      assertThat(reader.hasUnrecorded()).isTrue();
    }
  }

  @ParameterizedTest
  @EnumSource
  void itHearsAReplacementThoughTheClockWasSetBackBeforeThat(Application language)
      throws Exception {
    long hourMillis = 3_600_000;
    Probe replaced = Shipment.probe(root, "a", StampKind.DEFAULT).open();
    try (Shipment ahead = new Shipment(root, "a")) {
      store(ahead.entry, OPENED_AT, ahead.reader.openedMillis() + hourMillis / 2);
      store(ahead.entry, BOOT_START_AT, ahead.reader.bootStartMillis() + hourMillis);
      ahead.reader.sighted(1000 * ahead.reader.openedMillis());
      Process replacement = startPredecessor("");
      replaced.close();
      replacement.destroyForcibly().waitFor();

      children.add(language.start(root));

      assertThat(ahead.others().get(0).trueFlags).isEmpty();
      assertThat(ahead.shipAll().heard.values()).containsExactly(ahead.others().get(0).time);
    }
  }

  /** A copy came and went while the clock was an hour ahead, and the real one outlived it. */
  @ParameterizedTest
  @EnumSource
  void itEndsANamesakeThoughTheClockWasSetForwardAndBack(Application language) throws Exception {
    Process process = startPredecessor("");
    try (Shipment real = new Shipment(root, "a")) {
      Shipment.probe(root, "a", StampKind.DEFAULT).open().close();
      List<SpoolEntry> copies = new ArrayList<>(Shipment.histories(root));
      copies.remove(real.entry);
      try (SpoolReader copy = copies.get(0).open()) {
        copy.sighted(1000 * (copy.openedMillis() + 3_600_000));
      }
      process.destroyForcibly().waitFor();

      children.add(language.start(root));

      assertThat(real.shipAll().trueFlags).isEmpty();
      assertThat(real.others().get(0).count("damage")).isOne();
    }
  }

  /** The same, but the clock has caught up by the restart. A shipper saw that it had yet to. */
  @ParameterizedTest
  @EnumSource
  void itEndsANamesakeThatDiedBeforeTheClockHadCaughtUp(Application language) throws Exception {
    assertThat(namesakeAfterARestart(language, /* wasShipperThere= */ true).trueFlags).isEmpty();
  }

  /** A stated limit: the headers are those of a copy that really outlived its namesake. */
  @Test
  void itPassesOverSuchANamesakeIfNoShipperSawTheClockBehind() throws Exception {
    assertThat(namesakeAfterARestart(Application.JAVA, /* wasShipperThere= */ false).trueFlags)
        .isNotEmpty();
  }

  private DecodedHistory namesakeAfterARestart(Application language, boolean wasShipperThere)
      throws Exception {
    Process process = startPredecessor("");
    try (Shipment real = new Shipment(root, "a")) {
      Shipment.probe(root, "a", StampKind.DEFAULT).open().close();
      List<SpoolEntry> copies = new ArrayList<>(Shipment.histories(root));
      copies.remove(real.entry);
      process.destroyForcibly().waitFor();
      real.reader.seal();
      try (SpoolReader copy = copies.get(0).open()) {
        copy.sighted(WallClock.SYSTEM.getAsLong() + 1_000);
        if (wasShipperThere) {
          real.reader.mayHaveLivedUntil(copy.lastAliveMicros() + 2_000_000);
        }
      }
      children.add(language.start(root));
      return real.shipAll();
    }
  }

  @Test
  @ExpectedToFail(
      value = "A paused sealer keeps the turn to write, so the restart waits and then gives up",
      withExceptions = AssertionError.class)
  void itContinuesAHistoryThatAPausedShipperWasSealing() throws Exception {
    startPredecessor("").destroyForcibly().waitFor();
    Path lockFile = Path.of(Shipment.histories(root).get(0).file() + ".lock");
    try (FileChannel sealer = FileChannel.open(lockFile, StandardOpenOption.WRITE)) {
      sealer.lock(0, 1, false);
      children.add(Application.PYTHON.start(root));
    }

    assertContinued();
  }

  private static void store(SpoolEntry history, int at, long field) throws IOException {
    try (RandomAccessFile header = new RandomAccessFile(history.file().toFile(), "rw")) {
      header.seek(at);
      header.writeLong(Long.reverseBytes(field));
    }
  }

  private Process startPredecessor(String preparation) throws IOException {
    Process child =
        Application.PYTHON.launch(root, List.of("python3", "-c", RAISE + preparation + WAIT));
    children.add(child);
    assertThat(child.inputReader().readLine()).isEmpty();
    return child;
  }

  private void assertContinued() throws IOException {
    assertThat(Shipment.histories(root)).hasSize(1);
    try (Shipment shipment = new Shipment(root, "a")) {
      assertThat(shipment.shipAll().records).containsSequence("raise old", "sealed", "restart");
    }
  }
}
