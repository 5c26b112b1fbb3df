package io.cutwatch.model;

import java.util.List;
import java.util.Map;

/**
 * What a live run's hosts have said of the processes that they started. An outage rests on the
 * absence of a process, which no history can show for a host that has none.
 *
 * @param number of the latest call, or 0 before the first
 * @param silentHosts those that have yet to answer it
 * @param throughMicros every history that began or restarted by this time, on its own host's clock,
 *     is listed or is among the lengths
 * @param lengths by history, how long it was when its host named it
 */
public record RollCall(
    long number, List<String> silentHosts, long throughMicros, Map<Long, Long> lengths) {
  public static final RollCall NOT_CALLED = new RollCall(0, List.of(), Long.MIN_VALUE, Map.of());

  /** For a run that has no hosts but those of its histories. */
  public static final RollCall NEEDLESS = new RollCall(0, List.of(), Long.MAX_VALUE, Map.of());
}
