package io.cutwatch.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Command.RecordDetections;
import io.cutwatch.ledger.Command.RecordDetections.Encoded;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.wire.DetectionCodec;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.UUID;

/** What every kind of table must do for pages of detections. */
public final class DetectionPages {
  private static final List<String> WATCHES = List.of("one", "two");

  private record Found(long sequence, long watchId, Detection detection) {}

  private DetectionPages() {}

  public static void check(Table table) {
    var state = new LedgerState(table);
    var random = new Random(1);
    List<Found> all = fill(state, random);
    for (int trial = 0; trial < 60; trial++) {
      int skip = random.nextInt(all.size() / 2 + 100);
      int limit = random.nextInt(500);
      String watch = WATCHES.get(trial % 2);
      assertThat(decoded(state.detections("r", 2L * skip, limit)))
          .isEqualTo(all.stream().skip(2L * skip).limit(limit).toList());
      assertThat(decoded(state.detections("r", watch, skip, limit)))
          .isEqualTo(
              all.stream()
                  .filter(found -> found.detection().watch().equals(watch))
                  .skip(skip)
                  .limit(limit)
                  .toList());
    }
    assertThat(state.detections("r", Long.MAX_VALUE, 1)).isEmpty();
  }

  private static List<Found> decoded(List<RecordedDetection> page) {
    return page.stream().map(d -> new Found(d.sequence(), d.watchId(), d.detection())).toList();
  }

  /** Two watches take turns, alone or in one command, with batches that have repeats in them. */
  private static List<Found> fill(LedgerState state, Random random) {
    List<WatchSpec> specs =
        WATCHES.stream().map(name -> new WatchSpec(name, "up[$key]@a", null)).toList();
    state.apply(new UUID(0, 1), new Command.StartRun("r", null, List.of(), specs, 1));
    List<Found> all = new ArrayList<>();
    var seen = new HashSet<Detection>();
    List<RecordDetections> parts = new ArrayList<>();
    for (int batch = 0; batch < 30; batch++) {
      String watch = WATCHES.get(random.nextInt(2));
      long watchId = state.run("r").watch(watch).id();
      List<Encoded> encoded = new ArrayList<>();
      for (int left = random.nextInt(batch % 2 == 0 ? 3 : 600); left > 0; left--) {
        Detection detection = Findings.of(watch, random.nextInt(4000), 2, true);
        encoded.add(new Encoded(detection.instance(), DetectionCodec.encode(detection)));
        if (seen.add(detection)) {
          all.add(new Found(all.size() + 1L, watchId, detection));
        }
      }
      parts.add(new RecordDetections("r", watchId, encoded));
      if (batch % 6 <= 1 || batch % 6 == 5) {
        state.apply(
            new UUID(1, batch), parts.size() == 1 ? parts.get(0) : new Command.RecordAll(parts));
        parts.clear();
      }
    }
    return all;
  }
}
