package io.cutwatch.server.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.DetectionPages;
import io.cutwatch.ledger.Findings;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.RecordedDetection;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import java.nio.file.Path;
import java.util.List;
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
  void manyDetectionsSpillToDiskAndArePaged(@TempDir Path directory) {
    try (Ledger spilling = DiskTable.spillingLedger(directory)) {
      spilling.submit(new Command.StartRun(RUN, null, List.of(), List.of(BOTH), 1)).join();
      List<Detection> all = Findings.range("both", 0, 40_000);
      spilling.record(RUN, 1, all).join();
      spilling.record(RUN, 1, all.subList(0, 100)).join();
      assertThat(directory.resolve("table")).isNotEmptyDirectory();
      assertThat(spilling.view().run(RUN).detections()).isEqualTo(all.size());
      assertThat(spilling.view().detections(RUN, "both", 39_990, 100))
          .extracting(RecordedDetection::detection)
          .isEqualTo(all.subList(39_990, 40_000));
    }
  }
}
