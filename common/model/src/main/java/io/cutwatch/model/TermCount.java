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
 * @param raisedTwice in how many intervals a second thread raised its flag, with any key, while
 *     that was true. No watch sees such a raise
 */
public record TermCount(
    String term, long held, boolean heldIsBound, @Nullable String suggestion, long raisedTwice) {
  public TermCount(String term, long held, @Nullable String suggestion) {
    this(term, held, false, suggestion, 0);
  }

  /** Every share of a watch counts all of a term's rises, so the highest count is the latest. */
  static List<TermCount> highest(Stream<TermCount> counts) {
    Map<String, TermCount> terms = new LinkedHashMap<>();
    counts.forEach(
        count ->
            terms.merge(
                count.term,
                count,
                (a, b) -> a.held + a.raisedTwice >= b.held + b.raisedTwice ? a : b));
    return List.copyOf(terms.values());
  }
}
