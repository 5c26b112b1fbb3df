package io.cutwatch.api;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.Names;
import java.util.List;
import java.util.Map;

/**
 * Some of a run's incidents, the most pressing first.
 *
 * @param through they cover the detections up to this sequence number
 * @param lastSequence the run's. If it is higher, asking again covers more
 * @param counts by watch, how many there are, shown or not
 */
public record Incidents(
    long through, long lastSequence, Map<String, Integer> counts, List<Incident> incidents) {
  /** Asks until the answer covers all that the run had at first. */
  public static Incidents of(Debugger debugger, String run, long afterSequence, int perWatch) {
    Incidents answer = debugger.incidents(run, afterSequence, perWatch);
    long wanted = answer.lastSequence;
    while (answer.through < Math.min(wanted, answer.lastSequence)) {
      answer = debugger.incidents(run, afterSequence, perWatch);
    }
    return answer;
  }

  /** The incident that has a detection. */
  public static Incident having(Debugger debugger, String run, long sequence) {
    if (sequence > 0) {
      for (Reported found : debugger.detections(run, null, sequence - 1, 1)) {
        Incident incident =
            new IncidentIndex(of(debugger, run, sequence - 1, Integer.MAX_VALUE).incidents)
                .find(found);
        if (incident != null) {
          return incident;
        }
      }
    }
    throw new BadInputException("run " + Names.excerpt(run) + " has no incident " + sequence);
  }
}
