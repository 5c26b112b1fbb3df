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
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.io.TempDir;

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
