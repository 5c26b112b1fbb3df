package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.pattern.Literal;
import java.util.List;

/**
 * An interval that is kept to be explained.
 *
 * @param end the time of its ending event, or {@link #OPEN}
 * @param openAtExit it is known to have lasted until its process exited or was killed
 * @param holdsWhileDown see {@link Outages#holdsWhileDown}
 * @param lastFall see {@link Intervals#lastFall}
 */
public record KeptInterval(
    Timeline timeline,
    List<String> terms,
    long start,
    long end,
    boolean openAtExit,
    boolean holdsWhileDown,
    long lastFall) {
  public static final long OPEN = Long.MAX_VALUE;

  public KeptInterval(Timeline timeline, List<String> terms, long start, long end) {
    this(timeline, terms, start, end, false, false, start);
  }

  /** The same, given that its end has been sought up to this time. */
  public KeptInterval searchedThrough(long time) {
    return new KeptInterval(
        timeline,
        terms,
        start,
        end,
        end == OPEN && timeline.hasEnded() && time >= timeline.known(),
        holdsWhileDown,
        lastFall);
  }

  public static KeptInterval ofHead(Intervals part, Outages outages) {
    long end = part.isOpen() ? OPEN : part.end();
    var kept =
        new KeptInterval(
            part.timeline(),
            Literal.spell(part.literals()),
            part.start(),
            end,
            false,
            outages.holdsWhileDown(part),
            part.lastFall());
    return part.once() == null ? kept.searchedThrough(part.through()) : kept;
  }
}
