package io.cutwatch.model;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The earliest match of one instance of a watch.
 *
 * @param instance 32 hex digits that every checker derives alike; unique within the watch
 * @param join the join of the clocks, given in their place for a cut of over 1,000 processes
 * @param overlappedOnWallClock null where that is not known
 * @param allAlive true under WHILE ALIVE, if intervals that ended by themselves were held to it
 *     too. Detections of the first releases have null, like those of other watches
 * @param exitsCounted true under WHILE ALIVE, if a clean exit ended a life as a kill did.
 *     Detections from before that have null
 * @param afterGaps lost history in which an earlier match may hide
 */
public record Detection(
    String watch,
    String instance,
    Map<String, String> bindings,
    List<CutEntry> cut,
    @Nullable Map<String, Long> join,
    @Nullable Boolean overlappedOnWallClock,
    @Nullable Boolean allAlive,
    @Nullable Boolean exitsCounted,
    List<Gap> afterGaps) {
  /**
   * Begins a name in the bindings that is no variable's. The rest is what follows {@code @} in some
   * terms, and the value says which of several namesakes in the cut met those.
   */
  public static final String WHICH_NAMESAKE = "@";

  /** For a watch without WHILE ALIVE. */
  public Detection(
      String watch,
      String instance,
      Map<String, String> bindings,
      List<CutEntry> cut,
      @Nullable Map<String, Long> join,
      @Nullable Boolean overlappedOnWallClock,
      List<Gap> afterGaps) {
    this(watch, instance, bindings, cut, join, overlappedOnWallClock, null, null, afterGaps);
  }

  public Detection withOverlap(@Nullable Boolean overlapped) {
    return new Detection(
        watch, instance, bindings, cut, join, overlapped, allAlive, exitsCounted, afterGaps);
  }
}
