package io.cutwatch.probe;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.spool.SpoolReader;
import io.cutwatch.probe.spool.SpoolScan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolScanTest {
  /** Enough for every slot to be spilled and used again. */
  private static final int BACKLOG_BYTES = 600_000;

  @TempDir Path root;

  @Test
  void whatIsReadAheadIsWhatTheSpoolHasThoughItsSlotsAreReusedMeanwhile() throws IOException {
    Random random = new Random(1);
    try (Probe probe = Probe.builder("a").run(Shipment.RUN).spool(root).open();
        Shipment scanned = new Shipment(root, "a");
        Shipment plain = new Shipment(root, "a")) {
      Flag flag = probe.flag("f");
      SpoolScan scan = new SpoolScan(List.of(scanned.reader));
      long shipped = 0;
      for (int tick = 1; tick <= 2_000; tick++) {
        grow(flag, plain.reader, random.nextInt(random.nextInt(20) == 0 ? 2_000 : 100));
        long length = scan.lengths()[0];
        assertThat(length).isEqualTo(plain.reader.length());
        grow(flag, plain.reader, tick % 500 == 0 ? BACKLOG_BYTES : 0);
        scan.readAhead();

        int count =
            random.nextInt(4) == 0
                ? random.nextInt((int) (length - shipped) + 1)
                : (int) (length - shipped);
        assertThat(read(scanned.reader, shipped, count))
            .isEqualTo(read(plain.reader, shipped, count));
        shipped += count;
        scanned.reader.release(shipped);
      }
    }
  }

  private static void grow(Flag flag, SpoolReader spool, int bytes) {
    for (long end = spool.length() + bytes; spool.length() < end; ) {
      flag.set(true);
      flag.set(false);
    }
  }

  private static byte[] read(SpoolReader spool, long offset, int count) throws IOException {
    byte[] bytes = new byte[count];
    spool.read(offset, bytes, 0, count);
    return bytes;
  }
}
