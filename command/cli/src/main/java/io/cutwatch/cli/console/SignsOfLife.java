package io.cutwatch.cli.console;

import io.cutwatch.api.Status;
import io.cutwatch.model.Gap;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Tells the histories that have fallen silent from those that are still arriving. */
final class SignsOfLife {
  static final Duration PATIENCE = Duration.ofSeconds(10);

  private record Length(long bytes, long sinceNanos) {}

  private final Map<String, Length> lengths = new HashMap<>();

  /** Call it again and again: a backlog brings no sighting, so only its growth can tell. */
  Optional<Gap> firstLiving(List<Gap> ofHistories, List<Status.Process> stored, long nowNanos) {
    Map<String, Status.Process> byHistory = new HashMap<>();
    stored.forEach(each -> byHistory.put(each.history(), each));
    Gap first = null;
    for (Gap gap : ofHistories) {
      String history = Objects.requireNonNull(gap.history());
      Status.Process process = byHistory.get(history);
      Long lagMillis = process == null ? null : process.lagMillis();
      boolean living =
          hasGrown(history, process == null ? 0 : process.confirmedBytes(), nowNanos)
              || (lagMillis != null && lagMillis < PATIENCE.toMillis());
      first = first == null && living ? gap : first;
    }
    return Optional.ofNullable(first);
  }

  private boolean hasGrown(String history, long bytes, long nowNanos) {
    Length length =
        lengths.merge(
            history, new Length(bytes, nowNanos), (old, now) -> old.bytes() >= bytes ? old : now);
    return nowNanos - length.sinceNanos() < PATIENCE.toNanos();
  }
}
