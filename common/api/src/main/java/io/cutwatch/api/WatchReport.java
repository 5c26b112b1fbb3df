package io.cutwatch.api;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.cutwatch.model.Clocks.Breach;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Gap;
import io.cutwatch.model.TermCount;
import io.cutwatch.watch.ConditionParser;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where one watch stands.
 *
 * @param gaps what is missing, whatever the verdict
 * @param terms how often each term has held so far
 * @param takeovers after at least so many deaths, a match was ruled out by taking a start that came
 *     too close to tell as following the death. It is known once the run has been checked
 * @param breaches of the run's clocks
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
    long takeovers,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Breach> breaches,
    long detectionCount,
    List<Reported> detections) {
  WatchReport withGapsUpTo(int limit) {
    List<Gap> first = gaps.subList(0, Math.min(limit, gaps.size()));
    return new WatchReport(
        name,
        condition,
        sinceMicros,
        verdict,
        first,
        terms,
        takeovers,
        breaches,
        detectionCount,
        detections);
  }

  /** The same with these detections in place of its own. */
  public WatchReport showing(List<Reported> shown) {
    return new WatchReport(
        name,
        condition,
        sinceMicros,
        verdict,
        gaps,
        terms,
        takeovers,
        breaches,
        detectionCount,
        besideBreaches(shown));
  }

  /** A breach may be found after a detection that it touches, so each report names it anew. */
  List<Reported> besideBreaches(List<Reported> found) {
    if (breaches.isEmpty()) {
      return found;
    }
    boolean byWall = sinceMicros != null || ConditionParser.parse(condition).wallKeyword() != null;
    return found.stream()
        .map(each -> byWall || mayRestOnClocks(each) ? each.beside(breaches) : each)
        .toList();
  }

  /** Where a stamp or a record is missing, the wall clocks may have proved the match. */
  private static boolean mayRestOnClocks(Reported found) {
    return found.detection().cut().stream().anyMatch(CutEntry::clockIsBound);
  }
}
