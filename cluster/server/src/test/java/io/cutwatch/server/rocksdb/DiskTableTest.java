package io.cutwatch.server.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Command.RecordDetections.Encoded;
import io.cutwatch.ledger.DetectionPages;
import io.cutwatch.ledger.Findings;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.LedgerState;
import io.cutwatch.ledger.RecordedDetection;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskTableTest {
  private static final String RUN = "r";
  private static final WatchSpec BOTH = new WatchSpec("both", "up@a AND up@b", null);

  @Test
  void pagesStartAndEndAnywhere(@TempDir Path directory) {
    try (var table = new DiskTable(directory)) {
      DetectionPages.check(table);
    }
  }

  @Test
  void newDetectionsAreLookedUpStoredAndStreamedWithFewCalls(@TempDir Path directory) {
    try (var table = new DiskTable(directory)) {
      LedgerState state = started(table);
      List<Detection> all = Findings.range("both", 0, 1_000);
      for (int i = 0; i < all.size(); i += 2) {
        String instance = all.get(i).instance();
        assertThat(state.isSettled(RUN, 1, instance)).isFalse();
        add(state, all.get(i), all.get(i + 1));
        assertThat(state.isSettled(RUN, 1, instance)).isTrue();
        assertThat(state.detections(RUN, i, 10))
            .extracting(RecordedDetection::detection)
            .isEqualTo(all.subList(i, i + 2));
      }
      assertThat(table.calls()).isLessThan(50);
    }
  }

  @Test
  void aSavedCopyHasWhatHadOnlyGatheredAndItsInstancesStaySettled(@TempDir Path directory) {
    List<Detection> all = Findings.range("both", 0, 3);
    try (var table = new DiskTable(directory.resolve("one"));
        var other = new DiskTable(directory.resolve("other"))) {
      LedgerState state = started(table);
      add(state, all.get(0));
      table.save(directory.resolve("saved"));
      LedgerState copy = started(other);
      add(copy, all.get(1));
      copy.restore(state.saveCatalog(), () -> other.restore(directory.resolve("saved")));
      assertThat(copy.isSettled(RUN, 1, all.get(1).instance())).isFalse();
      add(copy, all.get(0));
      add(copy, all.get(2));
      assertThat(copy.detections(RUN, 0, 10))
          .extracting(RecordedDetection::detection)
          .containsExactly(all.get(0), all.get(2));
    }
  }

  private static LedgerState started(DiskTable table) {
    var state = new LedgerState(table);
    state.apply(UUID.randomUUID(), new Command.StartRun(RUN, null, List.of(), List.of(BOTH), 1));
    return state;
  }

  private static void add(LedgerState state, Detection... found) {
    List<Encoded> piece = Stream.of(found).map(Encoded::of).toList();
    state.apply(UUID.randomUUID(), new Command.RecordDetections(RUN, 1, piece));
  }

  @Test
  void manyDetectionsSpillToDiskAndArePaged(@TempDir Path directory) {
    try (Ledger spilling = DiskTable.spillingLedger(directory)) {
      spilling.submit(new Command.StartRun(RUN, null, List.of(), List.of(BOTH), 1)).join();
      List<Detection> all = Findings.range("both", 0, 40_000);
      Findings.record(spilling, RUN, 1, all).join();
      Findings.record(spilling, RUN, 1, all.subList(0, 100)).join();
      assertThat(directory.resolve("table")).isNotEmptyDirectory();
      assertThat(spilling.view().run(RUN).detections()).isEqualTo(all.size());
      assertThat(spilling.view().detections(RUN, "both", 39_990, 100))
          .extracting(RecordedDetection::detection)
          .isEqualTo(all.subList(39_990, 40_000));
    }
  }
}
