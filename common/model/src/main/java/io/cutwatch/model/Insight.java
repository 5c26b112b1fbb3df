package io.cutwatch.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a checker's index adds to a detection, or to a watch that has not held.
 *
 * @param detection the detection asked about, with the ends that have become known since
 * @param parts for a watch without variables, how often each local part held, the rarest first
 * @param excerpt around the cut or, for a watch, around a recent near miss if there is one. Then
 *     lane 0's interval ended before lane 1's began, by the chain in its one piece of news or, with
 *     no news, by more than the watch's WITHIN
 */
public record Insight(
    @Nullable Detection detection, List<PartCount> parts, @Nullable Excerpt excerpt) {

  /**
   * How often the terms on one process held together.
   *
   * @param exact false if the checker has had no need to count further
   */
  public record PartCount(List<String> terms, long held, boolean exact) {}
}
