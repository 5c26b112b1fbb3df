package io.cutwatch.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Command.RecordDetections;
import io.cutwatch.ledger.Command.RecordDetections.Encoded;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.wire.Decoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DetectionTableTest {
  private static final List<String> WATCHES = List.of("one", "two");

  @Test
  void everyFieldSurvivesEncoding() {
    Map<String, Long> clock = Map.of("\u00e9", Long.MAX_VALUE, "other", 128L);
    List<CutEntry> cut =
        List.of(
            new CutEntry("\u00e9", "h", 1, 2, 3, clock, true, false, false, -5L, null, "", 4),
            new CutEntry("b", "i", 0, 0, 1, Map.of(), false, true, false, null, 0L, null, 0),
            new CutEntry("c", "j", 5, 6, 7, clock, false, false, true, 8L, 9L, "a\nnote", 0));
    List<Gap> gaps = List.of(Gap.late("*", "why"), new Gap("b", "disk", true, "i", -1L, 2L));
    for (Detection detection :
        List.of(
            new Detection("w", "x", Map.of("k", "", "a", "b"), cut, null, null, gaps),
            new Detection("w", "y", Map.of(), cut, clock, false, List.of()))) {
      var bytes = new Decoder(DetectionCodec.encode(detection));
      assertThat(DetectionCodec.decode(detection.instance(), bytes)).isEqualTo(detection);
    }
  }

  @Test
  void pagesStartAndEndAnywhereInTheHeap() {
    checkPages(new MemoryTable());
  }

  @Test
  void pagesStartAndEndAnywhereOnDisk(@TempDir Path directory) {
    try (var table = new DiskTable(directory)) {
      checkPages(table);
    }
  }

  private static void checkPages(Table table) {
    var state = new LedgerState(table);
    var random = new Random(1);
    List<RecordedDetection> all = fill(state, random);
    for (int trial = 0; trial < 60; trial++) {
      int skip = random.nextInt(all.size() / 2 + 100);
      int limit = random.nextInt(500);
      String watch = WATCHES.get(trial % 2);
      assertThat(state.detections("r", 2L * skip, limit))
          .isEqualTo(all.stream().skip(2L * skip).limit(limit).toList());
      assertThat(state.detections("r", watch, skip, limit))
          .isEqualTo(
              all.stream()
                  .filter(found -> found.detection().watch().equals(watch))
                  .skip(skip)
                  .limit(limit)
                  .toList());
    }
    assertThat(state.detections("r", Long.MAX_VALUE, 1)).isEmpty();
  }

  /** Two watches take turns, with batches of all sizes that have repeats in them. */
  private static List<RecordedDetection> fill(LedgerState state, Random random) {
    List<WatchSpec> specs =
        WATCHES.stream().map(name -> new WatchSpec(name, "up[$key]@a", null)).toList();
    state.apply(new UUID(0, 1), new Command.StartRun("r", null, List.of(), specs, 1));
    List<RecordedDetection> all = new ArrayList<>();
    var seen = new HashSet<Detection>();
    for (int batch = 0; batch < 30; batch++) {
      String watch = WATCHES.get(random.nextInt(2));
      long watchId = state.run("r").watch(watch).id();
      List<Encoded> encoded = new ArrayList<>();
      for (int left = random.nextInt(batch % 2 == 0 ? 3 : 600); left > 0; left--) {
        Detection detection = Findings.of(watch, random.nextInt(4000), 2, true);
        encoded.add(new Encoded(detection.instance(), DetectionCodec.encode(detection)));
        if (seen.add(detection)) {
          all.add(new RecordedDetection(all.size() + 1L, watchId, detection));
        }
      }
      state.apply(new UUID(1, batch), new RecordDetections("r", watchId, encoded));
    }
    return all;
  }
}
