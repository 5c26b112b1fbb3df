package io.cutwatch.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A detection in a list, without its proof, which for a wide cut takes megabytes.
 *
 * @param processes the first few of the {@code width} processes in the cut
 * @param micros when the last of its intervals started
 * @param known its watch lists it as known
 */
public record Headline(
    long sequence,
    String watch,
    Map<String, String> bindings,
    List<String> processes,
    int width,
    @Nullable Long micros,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean known) {
  private static final int MAX_PROCESSES = 3;

  public static Headline of(Reported reported) {
    Detection detection = reported.detection();
    List<String> processes = detection.cut().stream().map(CutEntry::process).distinct().toList();
    return new Headline(
        reported.sequence(),
        detection.watch(),
        detection.bindings(),
        processes.stream().limit(MAX_PROCESSES).toList(),
        processes.size(),
        latestStart(detection),
        reported.known() != null);
  }

  public static @Nullable Long latestStart(Detection detection) {
    return detection.cut().stream()
        .map(CutEntry::startMicros)
        .filter(Objects::nonNull)
        .max(Long::compare)
        .orElse(null);
  }
}
