package io.cutwatch.cli;

import io.cutwatch.api.DetectionPages;
import io.cutwatch.api.Reported;
import io.cutwatch.verify.Verifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Settles the overlaps of all of a watch's detections. Each settling is a pass over the histories,
 * so it reads ahead of the report, and gathers the unsettled ones of many pages.
 */
final class OverlapsAhead {
  /** A clock's entry counts one, and an interval fifty. This is about 16 MB. */
  static final int MAX_WEIGHT = 1_500_000;

  private static final int INTERVAL_WEIGHT = 50;

  private final Supplier<List<Reported>> pages;
  private final UnaryOperator<List<Reported>> settler;
  private final Map<Long, Reported> settled = new HashMap<>();
  private long readThrough;

  /** The pages are those of a {@link DetectionPages} of its own. */
  OverlapsAhead(Supplier<List<Reported>> pages, UnaryOperator<List<Reported>> settler) {
    this.pages = pages;
    this.settler = settler;
  }

  /** Call it for each detection, in order. */
  Reported settle(Reported found) {
    if (!Verifier.isUnsettled(found.detection())) {
      return found;
    }
    if (found.sequence() > readThrough) {
      settler.apply(nextUnsettled()).forEach(each -> settled.put(each.sequence(), each));
    }
    return Objects.requireNonNullElse(settled.remove(found.sequence()), found);
  }

  private List<Reported> nextUnsettled() {
    List<Reported> unsettled = new ArrayList<>();
    long weight = 0;
    for (boolean hasMore = true; hasMore && weight < MAX_WEIGHT; ) {
      List<Reported> page = pages.get();
      hasMore = !page.isEmpty();
      for (Reported each : page) {
        readThrough = each.sequence();
        if (Verifier.isUnsettled(each.detection())) {
          unsettled.add(each);
          weight +=
              each.detection().cut().stream()
                  .mapToLong(entry -> INTERVAL_WEIGHT + entry.clock().size())
                  .sum();
        }
      }
    }
    return unsettled;
  }
}
