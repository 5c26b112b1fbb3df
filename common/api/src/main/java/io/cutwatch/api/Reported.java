package io.cutwatch.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.util.StdConverter;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Clocks.Breach;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A detection that the ledger has committed.
 *
 * @param sequence its place among the run's detections, from 1; the same on every node
 * @param breaches in a report, those of the clocks that touch the time for which it held
 * @param incident in a command's JSON report, the number of its incident
 * @param id in a command's report, what the same instance is called in every run
 * @param known there too, true if its watch lists it as known
 * @param isNew there too, whether the baseline lacks it; null with no baseline
 */
@JsonDeserialize(converter = Reported.FromFlat.class)
public record Reported(
    long sequence,
    @JsonUnwrapped Detection detection,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Breach> breaches,
    @Nullable Long incident,
    @Nullable String id,
    @Nullable Boolean known,
    @JsonProperty("new") @Nullable Boolean isNew) {
  public Reported(long sequence, Detection detection) {
    this(sequence, detection, List.of(), null, null, null, null);
  }

  public Reported in(@Nullable Incident its) {
    return new Reported(
        sequence, detection, breaches, its == null ? null : its.first(), id, known, isNew);
  }

  public Reported marked(String stableId, boolean isKnown, @Nullable Boolean baselineLacksIt) {
    return new Reported(
        sequence, detection, breaches, incident, stableId, isKnown ? true : null, baselineLacksIt);
  }

  public Reported knownIf(boolean isKnown) {
    return new Reported(sequence, detection, breaches, incident, id, isKnown ? true : null, isNew);
  }

  /** With those of these breaches that lie between its latest start and its earliest end. */
  Reported beside(List<Breach> all) {
    List<CutEntry> cut = detection.cut();
    long start = times(cut, CutEntry::startMicros).max().orElse(Long.MIN_VALUE);
    long end = times(cut, CutEntry::endMicros).min().orElse(start);
    var clocks = new Clocks(0, all);
    return new Reported(
        sequence,
        detection,
        clocks.breachesIn(Math.min(start, end), Math.max(start, end)),
        incident,
        id,
        known,
        isNew);
  }

  private static LongStream times(List<CutEntry> cut, Function<CutEntry, @Nullable Long> time) {
    return cut.stream().map(time).filter(Objects::nonNull).mapToLong(Long::longValue);
  }

  /** Jackson reads an unwrapped value by way of a copy of all its tokens. This is quicker. */
  record Flat(
      long sequence,
      String watch,
      String instance,
      Map<String, String> bindings,
      List<CutEntry> cut,
      @Nullable Map<String, Long> join,
      @Nullable Boolean overlappedOnWallClock,
      @Nullable Boolean allAlive,
      @Nullable Boolean exitsCounted,
      List<Gap> afterGaps,
      @Nullable List<Breach> breaches,
      @Nullable Long incident,
      @Nullable String id,
      @Nullable Boolean known,
      @JsonProperty("new") @Nullable Boolean isNew) {}

  static final class FromFlat extends StdConverter<Flat, Reported> {
    @Override
    public Reported convert(Flat flat) {
      return new Reported(
          flat.sequence(),
          new Detection(
              flat.watch(),
              flat.instance(),
              flat.bindings(),
              flat.cut(),
              flat.join(),
              flat.overlappedOnWallClock(),
              flat.allAlive(),
              flat.exitsCounted(),
              flat.afterGaps()),
          Objects.requireNonNullElse(flat.breaches(), List.of()),
          flat.incident(),
          flat.id(),
          flat.known(),
          flat.isNew());
    }
  }
}
