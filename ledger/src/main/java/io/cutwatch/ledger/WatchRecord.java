package io.cutwatch.ledger;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Gap;
import io.cutwatch.model.TermCount;
import io.cutwatch.model.WatchSpec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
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

  void conclude(int share, int shares, Conclusion part) {
    // A checker may have concluded with a gap that was merely late, and conclude again without it.
    if (conclusion != null && conclusion.gaps().stream().allMatch(Gap::lost)) {
      return;
    }
    Map<Integer, Conclusion> parts = concludedShares.computeIfAbsent(shares, n -> new TreeMap<>());
    parts.put(share, part);
    if (parts.size() == shares) {
      conclusion = merge(part.factsVersion(), parts.values());
    }
  }

  private Conclusion merge(long factsVersion, Collection<Conclusion> parts) {
    List<Gap> gaps = parts.stream().flatMap(part -> part.gaps().stream()).distinct().toList();
    Map<String, TermCount> terms = new LinkedHashMap<>();
    for (Conclusion part : parts) {
      for (TermCount count : part.terms()) {
        terms.merge(count.term(), count, (a, b) -> a.held() >= b.held() ? a : b);
      }
    }
    return new Conclusion(spec.name(), factsVersion, gaps, List.copyOf(terms.values()));
  }

  Watch toWatch() {
    return new Watch(id(), spec, detections, conclusion);
  }
}
