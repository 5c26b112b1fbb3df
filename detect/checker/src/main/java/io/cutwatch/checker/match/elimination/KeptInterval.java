package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.index.Timeline;
import java.util.List;

/**
 * An interval that is kept to be explained.
 *
 * @param end the time of its ending event, or {@link #OPEN}
 */
public record KeptInterval(Timeline timeline, List<String> terms, long start, long end) {
  public static final long OPEN = Long.MAX_VALUE;

  public static KeptInterval ofHead(Intervals part, List<String> terms) {
    return new KeptInterval(
        part.timeline(), terms, part.start(), part.isOpen() ? OPEN : part.end());
  }
}
