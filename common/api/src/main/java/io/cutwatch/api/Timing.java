package io.cutwatch.api;

import java.util.List;

/**
 * Where the time of one detection went, from the start of its last interval to its commit. All are
 * wall times. The first two are on the host's clock, and the rest on the checking node's.
 *
 * @param shippedMicros the shipper sent the page with that start
 * @param receivedMicros the node's store had the page
 * @param confirmedMicros it knew that the page was safe
 * @param searchMicros the checker had the last of the history that the match needed
 */
public record Timing(
    String watch,
    String instance,
    long setMicros,
    long shippedMicros,
    long receivedMicros,
    long confirmedMicros,
    long searchMicros,
    long foundMicros,
    long committedMicros) {

  public static final List<String> STAGES =
      List.of("spool", "wire", "sync", "causes", "search", "commit");

  /** How long one of the {@link #STAGES} took. */
  public long stageMicros(String stage) {
    long[] times = {
      setMicros,
      shippedMicros,
      receivedMicros,
      confirmedMicros,
      searchMicros,
      foundMicros,
      committedMicros
    };
    int index = STAGES.indexOf(stage);
    return times[index + 1] - times[index];
  }
}
