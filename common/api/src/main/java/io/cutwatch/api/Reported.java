package io.cutwatch.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.util.StdConverter;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A detection that the ledger has committed.
 *
 * @param sequence its place among the run's detections, from 1; the same on every node
 */
@JsonDeserialize(converter = Reported.FromFlat.class)
public record Reported(long sequence, @JsonUnwrapped Detection detection) {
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
      List<Gap> afterGaps) {}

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
              flat.afterGaps()));
    }
  }
}
