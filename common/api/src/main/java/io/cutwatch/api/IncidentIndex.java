package io.cutwatch.api;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the incident of a detection, among all those of its watch. */
public final class IncidentIndex {
  private record Subject(String watch, @Nullable String processesId) {}

  private final Map<Subject, TreeMap<Long, Incident>> byStart = new HashMap<>();

  public IncidentIndex(List<Incident> incidents) {
    for (Incident each : incidents) {
      byStart
          .computeIfAbsent(new Subject(each.watch(), each.processesId()), absent -> new TreeMap<>())
          .put(orEarliest(each.fromMicros()), each);
    }
  }

  public @Nullable Incident find(Reported found) {
    Incident own = find(found, Incident.idOf(Incident.processesOf(found.detection())));
    return own != null ? own : find(found, null);
  }

  private @Nullable Incident find(Reported found, @Nullable String processesId) {
    TreeMap<Long, Incident> alike =
        byStart.get(new Subject(found.detection().watch(), processesId));
    var latest =
        alike == null
            ? null
            : alike.floorEntry(orEarliest(Headline.latestStart(found.detection())));
    return latest != null && latest.getValue().spans(found) ? latest.getValue() : null;
  }

  private static long orEarliest(@Nullable Long micros) {
    return micros == null ? Long.MIN_VALUE : micros;
  }
}
