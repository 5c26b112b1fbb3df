package io.cutwatch.probe;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.internal.WallClock;
import io.cutwatch.probe.spool.SpoolReader.State;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The system frees a killed process's locks one by one, and may have much else to free. */
class SlowExitTest {
  @TempDir Path root;
  @TempDir Path files;

  /** Holds a lock, and a deleted file that takes a while to free. */
  static final class Holder {
    private Holder() {}

    public static void main(String[] arguments) throws IOException {
      Probe probe = Shipment.probe(Path.of(arguments[0]), "holder", StampKind.DIRECT).open();
      Path scratchFile = Path.of(arguments[1] + ".scratch");
      try (FileChannel scratch = FileChannel.open(scratchFile, CREATE, WRITE);
          FileChannel lock = FileChannel.open(Path.of(arguments[1]), CREATE, WRITE)) {
        Files.delete(scratchFile);
        for (int page = 0; page < 16_384; page++) {
          scratch.write(ByteBuffer.allocate(4096));
        }
        probe.flag("holds").set(lock.lock().isValid());
        System.out.println();
        System.exit(System.in.read());
      }
    }
  }

  private static final String PYTHON_HOLDER =
      """
      import cutwatch, fcntl, os, pathlib, sys, time
      holds = cutwatch.open_probe("holder").flag("holds")
      if sys.argv[3] == "true":
          for path in pathlib.Path(sys.argv[1]).rglob("*.lock"):
              path.read_bytes()
          time.sleep(0.2)
      scratch, lock = open(sys.argv[2] + ".scratch", "wb", 0), open(sys.argv[2], "w")
      os.unlink(scratch.name)
      for page in range(16384):
          scratch.write(bytes(4096))
      fcntl.lockf(lock, fcntl.LOCK_EX)
      holds.set(True)
      print(flush=True)
      sys.stdin.read()
      """;

  @ParameterizedTest
  @CsvSource({"JAVA,false", "JAVA,false", "PYTHON,false", "PYTHON,true"})
  @Tag("root")
  void norIsOneInAnotherContainer(Application language, boolean readsItsSpool) throws Exception {
    Path lockFile = files.resolve("lock");
    List<String> words = new ArrayList<>(List.of("unshare", "-p", "--kill-child", "--mount-proc"));
    words.addAll(
        language == Application.JAVA
            ? Application.javaCommand(Holder.class)
            : List.of("python3", "-c", PYTHON_HOLDER));
    words.addAll(List.of(root.toString(), lockFile.toString(), Boolean.toString(readsItsSpool)));
    Process container = language.launch(root, words);
    try {
      assertThat(container.inputReader().readLine()).isEmpty();
      try (Shipment shipment = new Shipment(root, "holder");
          FileChannel lock = FileChannel.open(lockFile, WRITE)) {
        assertThat(shipment.reader.state()).isEqualTo(State.ALIVE);
        container.children().forEach(ProcessHandle::destroyForcibly);

        assertThat(lock.lock().isValid()).isTrue();
        assertThat(shipment.reader.state()).isIn(State.UNKNOWN, State.DEAD);

        container.waitFor();
        assertThat(shipment.reader.state()).isEqualTo(State.DEAD);
      }
    } finally {
      container.destroyForcibly().waitFor();
    }
  }

  @RepeatedTest(3)
  void aProcessIsNotSeenAliveOnceItsDeathHasFreedALock() throws Exception {
    Path lockFile = files.resolve("lock");
    Process holder = Application.startJvm(Holder.class, root.toString(), lockFile.toString());
    try {
      assertThat(holder.inputReader().readLine()).isEmpty();
      try (Shipment shipment = new Shipment(root, "holder");
          FileChannel lock = FileChannel.open(lockFile, WRITE)) {
        assertThat(shipment.reader.state()).isEqualTo(State.ALIVE);
        holder.toHandle().destroyForcibly();

        assertThat(lock.lock().isValid()).isTrue();
        State found = shipment.reader.state();
        long foundMicros = WallClock.SYSTEM.getAsLong();
        assertThat(found).isIn(State.CHANGING, State.DEAD);

        holder.waitFor();
        assertThat(shipment.reader.state()).isEqualTo(State.DEAD);
        assertThat(shipment.reader.seal()).isTrue();
        if (found == State.CHANGING) {
          assertThat(shipment.shipAll().death.deadByMicros()).isLessThanOrEqualTo(foundMicros);
        }
      }
    } finally {
      holder.destroyForcibly().waitFor();
    }
  }
}
