package io.cutwatch.model;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How often a term of a watch came to hold, over all of its processes and keys.
 *
 * @param heldIsBound it may have held more often, in history that was trimmed before the watch was
 *     added
 * @param suggestion for a term that never held, the nearest flag that the run has, spelled as in a
 *     watch
 */
public record TermCount(String term, long held, boolean heldIsBound, @Nullable String suggestion) {
  public TermCount(String term, long held, @Nullable String suggestion) {
    this(term, held, false, suggestion);
  }

  /** Every share of a watch counts all of a term's rises, so the highest count is the latest. */
  static List<TermCount> highest(Stream<TermCount> counts) {
    Map<String, TermCount> terms = new LinkedHashMap<>();
    counts.forEach(count -> terms.merge(count.term, count, (a, b) -> a.held >= b.held ? a : b));
    return List.copyOf(terms.values());
  }
}
