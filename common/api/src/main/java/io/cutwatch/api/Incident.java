package io.cutwatch.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.watch.FactProbes;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Detections of one watch on the same processes, with no long pause between them.
 *
 * @param first the lowest of their sequence numbers, which is also the incident's number
 * @param last the highest
 * @param processesId stands for the whole set of processes; null for the incident that takes all
 *     for which a run has no more room
 * @param processes the first few of the {@code processCount}, by name
 * @param fromMicros the earliest {@link Headline#micros}; null if they have no times
 * @param keyCount how many different keys they bind; null if they bind none, or too many to count
 * @param overlapCount how many were known, when they were detected, to overlap on the wall clock
 * @param apartCount how many were known not to
 * @param summary all that in a line
 */
public record Incident(
    String watch,
    long first,
    long last,
    @Nullable String processesId,
    List<String> processes,
    int processCount,
    @Nullable Long fromMicros,
    @Nullable Long toMicros,
    long detectionCount,
    @Nullable Integer keyCount,
    long overlapCount,
    long apartCount,
    long knownCount,
    String summary) {
  /** What is not known comes first, then overlaps in real time, then what may be one. */
  public static final Comparator<Incident> MOST_PRESSING_FIRST =
      Comparator.comparing((Incident each) -> each.knownCount == each.detectionCount)
          .thenComparingLong(each -> -each.overlapCount)
          .thenComparing(each -> each.apartCount == each.detectionCount)
          .thenComparingLong(each -> -each.detectionCount)
          .thenComparingLong(Incident::first);

  public static List<String> processesOf(Detection detection) {
    return detection.cut().stream()
        .map(CutEntry::processName)
        .map(FactProbes::lastingName)
        .sorted()
        .distinct()
        .toList();
  }

  public static String idOf(List<String> processes) {
    byte[] names = String.join("\0", processes).getBytes(UTF_8);
    return HexFormat.of().toHexDigits(UUID.nameUUIDFromBytes(names).getLeastSignificantBits());
  }

  /**
   * One with no {@link #processesId} also claims those of other incidents that lie among its own.
   */
  public boolean contains(Reported found) {
    return spans(found)
        && (processesId == null || processesId.equals(idOf(processesOf(found.detection()))));
  }

  /** The same, whatever its processes. */
  boolean spans(Reported found) {
    Detection detection = found.detection();
    if (found.sequence() < first || found.sequence() > last || !detection.watch().equals(watch)) {
      return false;
    }
    Long micros = Headline.latestStart(detection);
    boolean inTime =
        micros == null
            ? fromMicros == null
            : fromMicros != null && toMicros != null && fromMicros <= micros && micros <= toMicros;
    return processesId == null || inTime;
  }

  public Incident withSummary(String text) {
    return new Incident(
        watch,
        first,
        last,
        processesId,
        processes,
        processCount,
        fromMicros,
        toMicros,
        detectionCount,
        keyCount,
        overlapCount,
        apartCount,
        knownCount,
        text);
  }
}
