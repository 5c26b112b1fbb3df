package io.cutwatch.ledger;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.WatchSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the state machine keeps of a watch. Its fields are a stored format. */
final class WatchRecord {
  WatchSpec spec;
  long detections;

  /** Every id that the watch has had, oldest first. Re-arming adds one. */
  final List<Long> ids = new ArrayList<>();

  /**
   * By the number of shares, then by share: racing checkers may have split the watch differently.
   */
  private final Map<Integer, Map<Integer, Conclusion>> concludedShares = new TreeMap<>();

  private @Nullable Conclusion conclusion;

  @JsonCreator
  WatchRecord(@JsonProperty("spec") WatchSpec spec) {
    this.spec = spec;
  }

  long id() {
    return ids.get(ids.size() - 1);
  }

  long series() {
    return ids.get(0);
  }

  void arm(long id, WatchSpec armed) {
    ids.add(id);
    spec = armed;
    reopen();
  }

  void reopen() {
    concludedShares.clear();
    conclusion = null;
  }

  /** A checker may conclude with a gap that is merely late, and conclude again without it. */
  void conclude(Conclusion part) {
    if (conclusion != null && conclusion.isFinal()) {
      return;
    }
    Map<Integer, Conclusion> parts =
        concludedShares.computeIfAbsent(part.shares(), shares -> new TreeMap<>());
    // A racer that is behind must not undo a final part: its checker would not say it again.
    parts.merge(part.share(), part, (known, latest) -> known.isFinal() ? known : latest);
    if (parts.size() == part.shares()) {
      conclusion = Conclusion.merge(List.copyOf(parts.values()));
    }
  }

  Watch toWatch() {
    return new Watch(id(), spec, detections, conclusion);
  }
}
