package io.cutwatch.api;

import io.cutwatch.model.Clocks;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A run, in a list of runs.
 *
 * @param roster null until it is given
 * @param detections all that were ever made, which is the latest sequence number
 * @param removedDetections those of them whose watch has been removed, which no report has
 * @param historyBytes of one copy. Null while only the stores know: until every history is listed
 *     and checked, and in a run with a retention or a gap
 * @param awaitedHosts those whose lists of histories it needs and lacks so far
 * @param clocks its tolerance for the difference between clocks, and the breaches found so far
 * @param verdict the most pressing of its watches'. Null while it is live, or has no watch
 * @param result that of the whole job, as in the exit status of a report. Null while it is live
 */
public record RunInfo(
    String name,
    @Nullable String project,
    boolean finished,
    @Nullable List<String> roster,
    int watches,
    long detections,
    long removedDetections,
    long startedMicros,
    @Nullable Long finishedMicros,
    @Nullable Long historyBytes,
    List<String> awaitedHosts,
    Clocks clocks,
    @Nullable Verdict verdict,
    @Nullable Result result) {
  public RunInfo withHistoryBytes(long bytes) {
    return with(roster, bytes);
  }

  public RunInfo withoutRoster() {
    return with(null, historyBytes);
  }

  private RunInfo with(@Nullable List<String> processes, @Nullable Long bytes) {
    return new RunInfo(
        name,
        project,
        finished,
        processes,
        watches,
        detections,
        removedDetections,
        startedMicros,
        finishedMicros,
        bytes,
        awaitedHosts,
        clocks,
        verdict,
        result);
  }
}
