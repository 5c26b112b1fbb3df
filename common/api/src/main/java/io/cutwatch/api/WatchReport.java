package io.cutwatch.api;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.cutwatch.model.Clocks.Breach;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Gap;
import io.cutwatch.model.TermCount;
import io.cutwatch.watch.ConditionParser;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where one watch stands.
 *
 * @param expect and {@code known} are as in {@link io.cutwatch.model.WatchSpec}
 * @param gaps what is missing, whatever the verdict
 * @param terms how often each term has held so far
 * @param takeovers after at least so many deaths, a match was ruled out by taking a start that came
 *     too close to tell as following the death. It is known once the run has been checked
 * @param breaches of the run's clocks
 * @param detectionCount how many detections there are, shown or not
 * @param knownCount how many of them {@code known} covers
 * @param incidents in a command's report, the most pressing of its {@code incidentCount}
 * @param detections the first of them; {@link Debugger#detections} pages through the rest
 */
public record WatchReport(
    String name,
    String condition,
    @Nullable Long sinceMicros,
    @Nullable String expect,
    @Nullable List<Map<String, String>> known,
    Verdict verdict,
    Result result,
    List<Gap> gaps,
    List<TermCount> terms,
    long takeovers,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Breach> breaches,
    long detectionCount,
    long knownCount,
    @Nullable Integer incidentCount,
    @Nullable List<Incident> incidents,
    List<Reported> detections) {
  /** For a watch that must never hold. */
  public WatchReport(
      String name,
      String condition,
      @Nullable Long since,
      Verdict verdict,
      List<Gap> gaps,
      List<TermCount> terms,
      long takeovers,
      List<Breach> breaches,
      long count,
      List<Reported> detections) {
    this(
        name,
        condition,
        since,
        null,
        null,
        verdict,
        Result.of(verdict, false, false, !gaps.isEmpty(), false),
        gaps,
        terms,
        takeovers,
        breaches,
        count,
        0,
        null,
        null,
        detections);
  }

  /** How many detections are neither expected nor known. */
  public long failingCount() {
    return expect == null ? detectionCount - knownCount : 0;
  }

  WatchReport withGapsUpTo(int limit) {
    return with(
        gaps.subList(0, Math.min(limit, gaps.size())), incidentCount, incidents, detections);
  }

  /** The same with these detections in place of its own. */
  public WatchReport showing(List<Reported> shown) {
    return with(gaps, incidentCount, incidents, besideBreaches(shown));
  }

  public WatchReport withIncidents(int count, List<Incident> shown) {
    return with(gaps, count, shown, detections);
  }

  private WatchReport with(
      List<Gap> gaps,
      @Nullable Integer incidentCount,
      @Nullable List<Incident> incidents,
      List<Reported> detections) {
    return new WatchReport(
        name,
        condition,
        sinceMicros,
        expect,
        known,
        verdict,
        result,
        gaps,
        terms,
        takeovers,
        breaches,
        detectionCount,
        knownCount,
        incidentCount,
        incidents,
        detections);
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
