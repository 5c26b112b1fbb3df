package io.cutwatch.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.wire.HistoryLength;
import io.cutwatch.wire.HostId;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A log and a catalog of the same state, as the last release of version 6 wrote them. The run
 * "finished" is listed, "lossy" has its verdict with a lost history, and "running" goes on. One
 * node has left, and "c" is leaving.
 */
class Version6Test {
  private record Entry(UUID request, Command command) {}

  private final LedgerState replayed = new LedgerState(new MemoryTable());
  private final LedgerState restored = new LedgerState(new MemoryTable());

  @BeforeEach
  void open() throws IOException {
    try (var zip = new ZipInputStream(getClass().getResourceAsStream("/ledger-version-6.zip"))) {
      for (ZipEntry file = zip.getNextEntry(); file != null; file = zip.getNextEntry()) {
        byte[] bytes = zip.readAllBytes();
        if (file.getName().equals("catalog")) {
          restored.restore(bytes, () -> {});
        } else {
          Entry entry = Codec.decode(bytes, Entry.class);
          assertThat(replayed.apply(entry.request(), entry.command())).isEmpty();
        }
      }
    }
  }

  @Test
  void nodesThatStartFromEitherHaveTheSameState() {
    assertThat(restored.members())
        .containsExactly(new Member("a"), new Member("b"), new Member("c"));
    assertThat(restored.saveCatalog()).isEqualTo(replayed.saveCatalog());
    commit(new Command.RecordLengths("a", Map.of(), 0L));
    assertThat(restored.saveCatalog()).isEqualTo(replayed.saveCatalog());
  }

  @Test
  void aListCountsAsConfirmedUnlessItsHistoryIsLost() {
    assertThat(restored.confirmedLengths("finished")).containsOnly(Map.entry(1L, 100L));
    assertThat(restored.confirmedLengths("lossy")).isEmpty();
  }

  @Test
  void theFirstRecordOfALostHistoryLeavesItsVerdict() {
    byte[] lengths = HistoryLength.pack(List.of(new HistoryLength(2, 150, 180)));
    commit(new Command.RecordLengths("a", Map.of("lossy", lengths), 0L));
    assertThat(restored.lengthsOfLost("lossy")).containsOnly(Map.entry(2L, 150L));
    assertThat(restored.run("lossy").concluded()).isTrue();
  }

  @Test
  void theLeaveThatWasUnderWayNeedsTheNewEvidence() {
    verifyAll();
    assertThat(restored.handover().permitsRemoval("c")).isFalse();
    commit(new Command.RecordLengths("a", Map.of(), 0L));
    verifyAll();
    assertThat(restored.handover().unreported())
        .containsExactly(new Handover.Unreported("running", new HostId("host", 7), null));

    commit(new Command.RecordLengths("c", Map.of(), restored.epoch()));
    verifyAll();
    commit(new Command.FinishLeave("c"));
  }

  private void verifyAll() {
    for (String node : List.of("a", "b")) {
      commit(new Command.Verified(node, restored.round(), new Handover.Progress(-1, 0)));
    }
  }

  private void commit(Command command) {
    UUID request = UUID.randomUUID();
    assertThat(restored.apply(request, command)).isEmpty();
    assertThat(replayed.apply(request, command)).isEmpty();
  }
}
