package io.cutwatch.api;

import io.cutwatch.model.Gap;
import io.cutwatch.model.TermCount;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where one watch stands.
 *
 * @param gaps what is missing, whatever the verdict
 * @param terms how often each term has held so far
 * @param detectionCount how many detections there are, shown or not
 * @param detections the first of them; {@link Debugger#detections} pages through the rest
 */
public record WatchReport(
    String name,
    String condition,
    @Nullable Long sinceMicros,
    Verdict verdict,
    List<Gap> gaps,
    List<TermCount> terms,
    long detectionCount,
    List<Reported> detections) {
  WatchReport withGapsUpTo(int limit) {
    List<Gap> first = gaps.subList(0, Math.min(limit, gaps.size()));
    return new WatchReport(
        name, condition, sinceMicros, verdict, first, terms, detectionCount, detections);
  }

  /** The same with these detections in place of its own. */
  public WatchReport showing(List<Reported> shown) {
    return new WatchReport(
        name, condition, sinceMicros, verdict, gaps, terms, detectionCount, shown);
  }
}
