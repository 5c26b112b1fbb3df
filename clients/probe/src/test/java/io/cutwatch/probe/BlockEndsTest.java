package io.cutwatch.probe;

import static io.cutwatch.probe.StampKind.DIRECT;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.scripted.ScriptedProbe;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Short records are stored as whole words, though a block may end at any of their bytes. */
class BlockEndsTest {
  private static final int BLOCK_BYTES = 8192;

  @TempDir Path root;

  @Test
  void aRecordMayEndOrCrossABlockAnywhereAndLeavesTheNextSlotAlone() throws IOException {
    Probe peer = ScriptedProbe.open(Shipment.RUN, "peer", 0xb, DIRECT).probe();
    List<String> expected = new ArrayList<>();
    try (Probe probe = Shipment.probe(root, "a", DIRECT).open();
        Shipment shipment = new Shipment(root, "a")) {
      KeyedFlag lock = probe.keyedFlag("lock");
      probe.accept(peer.stamp());
      for (int block = 0; block < 64; block++) {
        // One byte each. The block before is still unshipped, and often in the next slot.
        while (shipment.reader.length() < (block + 1L) * BLOCK_BYTES - block / 4) {
          probe.accept(new byte[0]);
        }
        if (block % 4 < 2) {
          lock.set((1L << 50) + block, true);
          expected.add("raise lock[" + ((1L << 50) + block) + "]");
        } else {
          peer.flag("tick").set(block % 2 == 0);
          probe.accept(peer.stamp());
          expected.add("heard b@" + (block / 4 * 2 + block % 2 + 1));
        }
        shipment.ship((int) ((long) block * BLOCK_BYTES - shipment.reader.released()));
      }

      DecodedHistory history = shipment.shipAll();
      assertThat(history.records.stream().filter(record -> record.matches("(raise|heard) .*")))
          .containsExactlyElementsOf(expected);
    }
  }
}
