package io.cutwatch.report;

import io.cutwatch.api.Incident;

/** An incident in one line. */
public record IncidentSummary(Incident incident) {
  /** Such as "373 keys, between node-2 and node-3, over 19 s; all overlapped in real time". */
  @Override
  public String toString() {
    String what = Units.count(incident.detectionCount(), "detection");
    if (incident.keyCount() != null) {
      what =
          (incident.keyCount() == incident.detectionCount() ? "" : what + " on ")
              + Units.count(incident.keyCount(), "key");
    }
    long micros =
        incident.fromMicros() == null || incident.toMicros() == null
            ? 0
            : incident.toMicros() - incident.fromMicros();
    return what
        + ", "
        + where()
        + (micros == 0 ? "" : ", over " + Units.duration(micros))
        + (incident.fromMicros() == null ? "" : "; " + overlaps())
        + (incident.knownCount() == 0 ? "" : "; " + share(incident.knownCount()) + " known");
  }

  private String where() {
    if (incident.processesId() == null) {
      return "on too many sets of processes or occasions to list";
    } else if (incident.processCount() <= 2) {
      return (incident.processCount() == 2 ? "between " : "on ")
          + String.join(" and ", incident.processes());
    }
    int more = incident.processCount() - incident.processes().size();
    return "among "
        + String.join(", ", incident.processes())
        + (more == 0 ? "" : " and " + Units.number(more) + " more");
  }

  private String overlaps() {
    long open = incident.detectionCount() - incident.overlapCount() - incident.apartCount();
    if (incident.overlapCount() == 0 && open > 0) {
      return "for " + share(open) + ", an overlap in real time was not known at detection";
    }
    return (open > 0 ? "at least " : "")
        + share(incident.overlapCount())
        + " overlapped in real time";
  }

  private String share(long count) {
    return count == 0
        ? "none"
        : count == incident.detectionCount() && count > 1 ? "all" : Units.number(count);
  }
}
