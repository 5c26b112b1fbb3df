package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.causality.Cones;
import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.history.Death;
import java.util.ArrayList;
import java.util.List;

/**
 * How long a process is known to have gone on: until it was last seen, and until each event that it
 * heard of. Only the events of an instance's own processes count, since the watch compares no other
 * clocks.
 *
 * @param mayBeLater NO, unless history that is LATE or LOST could show that it went on longer
 */
public record KnownLifetime(List<Reading> times, Answer mayBeLater) {

  /** For a process of an instance, up to the event at this time or to its history's end. */
  public static KnownLifetime of(
      Timeline dead, long end, long seenMicros, List<? extends Intervals> parts, Cones cones) {
    Cone past = cones.of(dead, Math.min(end, dead.known()));
    List<Reading> times = new ArrayList<>(List.of(new Reading(dead, seenMicros)));
    Answer mayBeLater = Answer.NO;
    for (Intervals part : parts) {
      Timeline other = part.timeline();
      if (other == dead) {
        continue;
      }
      long heard = end > dead.known() ? heardAfterLastEvent(dead, dead.known(), other) : 0;
      Answer further = past.contains(other, heard + 1);
      for (; further == Answer.YES; further = past.contains(other, heard + 1)) {
        heard = past.reached(other);
      }
      if (heard > other.known()) {
        further = other.isSpent() ? Answer.LOST : Answer.LATE;
      }
      if (heard > 0 && other.isOpened()) {
        times.add(new Reading(other, wallBy(other, Math.min(heard, other.known()))));
      }
      mayBeLater = further == Answer.NO || mayBeLater == Answer.LATE ? mayBeLater : further;
    }
    return new KnownLifetime(times, mayBeLater);
  }

  /** As if all clocks agreed. It was not alive after it was found dead. */
  public long aliveMicros(Death death) {
    long latest = times.stream().mapToLong(Reading::micros).max().orElseThrow();
    return Math.min(latest, death.deadByMicros());
  }

  /** A prelude ends with its process's last time on the wall clock, which may be after any send. */
  private static long wallBy(Timeline sender, long time) {
    if (time == 0 || !sender.isCutAt(time)) {
      return sender.wallAt(time);
    }
    EventCursor last = EventCursor.after(sender, time - 1);
    return sender.wallAt(last.hasNext() && last.time() == time ? time : time - 1);
  }

  /** With vector stamps, the entries that a seal records are in the past of no event. */
  public static long heardAfterLastEvent(Timeline dead, long lastTime, Timeline sender) {
    long[] latest = {0};
    if (!dead.isDirect()) {
      dead.forEachReceive(
          Math.max(0, lastTime - 1),
          lastTime + 1,
          heard -> {
            if (PackedPoint.timeline(heard) == sender.number()) {
              latest[0] = Math.max(latest[0], PackedPoint.time(heard));
            }
          });
    }
    return latest[0];
  }
}
