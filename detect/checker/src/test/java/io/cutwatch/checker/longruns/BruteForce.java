package io.cutwatch.checker.longruns;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Earliest matches, from whole vector clocks. */
final class BruteForce {
  /** As in a detection. An interval that never ends has {@code until} beyond the last event. */
  record Interval(Actor actor, int number, int from, int until) {
    Actor.Event start() {
      return actor.events.get(from - 1);
    }

    /** How many of the other's events are in the past of its start. */
    long entry(Actor other) {
      return other == actor ? from : other.positionAt(start().clock()[other.number]);
    }

    boolean endsBefore(Interval other) {
      return until <= actor.events.size()
          && other.start().clock()[actor.number] >= actor.events.get(until - 1).time();
    }
  }

  private BruteForce() {}

  /** Where one flag is true and another, if not null, is false. */
  static List<Interval> intervals(Actor actor, String flag, String unless) {
    List<Interval> intervals = new ArrayList<>();
    Set<String> raised = new HashSet<>();
    int from = 0;
    int[] positions =
        Stream.of(flag, unless, null)
            .distinct()
            .flatMap(each -> actor.positionsOf(each).stream())
            .mapToInt(position -> position)
            .sorted()
            .toArray();
    for (int position : positions) {
      Actor.Event event = actor.events.get(position - 1);
      if (event.flag() == null) {
        raised.clear();
      } else if (event.raised()) {
        raised.add(event.flag());
      } else {
        raised.remove(event.flag());
      }
      boolean holds = raised.contains(flag) && !raised.contains(unless);
      if (holds && from == 0) {
        from = position;
      } else if (!holds && from > 0) {
        intervals.add(new Interval(actor, intervals.size() + 1, from, position));
        from = 0;
      }
    }
    if (from > 0) {
      intervals.add(new Interval(actor, intervals.size() + 1, from, actor.events.size() + 1));
    }
    return intervals;
  }

  static Optional<List<Interval>> earliest(List<List<Interval>> parts) {
    if (parts.stream().anyMatch(List::isEmpty)) {
      return Optional.empty();
    }
    List<Interval> heads = new ArrayList<>(parts.stream().map(part -> part.get(0)).toList());
    for (boolean dropped = true; dropped; ) {
      dropped = false;
      for (int i = 0; i < heads.size(); i++) {
        while (heads.stream().anyMatch(heads.get(i)::endsBefore)) {
          if (heads.get(i).number == parts.get(i).size()) {
            return Optional.empty();
          }
          heads.set(i, parts.get(i).get(heads.get(i).number));
          dropped = true;
        }
      }
    }
    return Optional.of(heads);
  }
}
