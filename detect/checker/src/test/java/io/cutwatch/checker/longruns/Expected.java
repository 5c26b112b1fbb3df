package io.cutwatch.checker.longruns;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.longruns.BruteForce.Interval;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Some watches on {@link Traffic}, and the earliest match of each of their instances. */
final class Expected {
  private record Instance(String watch, String key, Set<String> processes) {}

  final List<String> conditions = new ArrayList<>();
  private final Map<Instance, List<Interval>> matches = new HashMap<>();

  Expected(List<Actor> actors, long seed) {
    String pair = "lock[$k]@$a AND lock[$k]@$b";
    addPairs(pair, actors, null);
    addPairs(pair + " AND NOT blip@$a AND NOT blip@$b", actors, "blip");
    var random = new SplittableRandom(seed);
    for (int width : new int[] {2, 3, 4, 5, 7, 20}) {
      List<Actor> some =
          random.ints(width, 0, actors.size()).distinct().mapToObj(actors::get).toList();
      addFixed("blip", some);
      addFixed("lock[k1]", some.subList(0, Math.min(2, some.size())));
    }
    addFixed("blip", actors);
  }

  private void addFixed(String flag, List<Actor> actors) {
    String watch =
        actors.stream().map(a -> flag + "@" + a.name()).collect(Collectors.joining(" AND "));
    conditions.add(watch);
    add(watch, null, actors.stream().map(a -> BruteForce.intervals(a, flag, null)).toList());
  }

  private void addPairs(String watch, List<Actor> actors, String unless) {
    conditions.add(watch);
    Map<String, List<List<Interval>>> holders = new TreeMap<>();
    for (Actor actor : actors) {
      actor.events.stream()
          .map(Actor.Event::flag)
          .filter(flag -> flag != null && flag.startsWith("lock["))
          .distinct()
          .forEach(
              flag ->
                  holders
                      .computeIfAbsent(flag, any -> new ArrayList<>())
                      .add(BruteForce.intervals(actor, flag, unless)));
    }
    holders.forEach(
        (flag, parts) -> {
          String key = flag.substring("lock[".length(), flag.length() - 1);
          for (int i = 0; i < parts.size(); i++) {
            for (int j = 0; j < i; j++) {
              add(watch, key, List.of(parts.get(i), parts.get(j)));
            }
          }
        });
  }

  private void add(String watch, String key, List<List<Interval>> parts) {
    BruteForce.earliest(parts)
        .ifPresent(
            cut -> {
              var names = cut.stream().map(each -> each.actor().name()).collect(Collectors.toSet());
              matches.put(new Instance(watch, key, names), cut);
            });
  }

  /** Each match must have been reported once, and nothing else. */
  void require(List<Detection> detections) {
    Map<Instance, List<Interval>> missed = new HashMap<>(matches);
    for (Detection found : detections) {
      Map<String, CutEntry> entries =
          found.cut().stream().collect(Collectors.toMap(CutEntry::process, entry -> entry));
      List<Interval> cut =
          missed.remove(new Instance(found.watch(), found.bindings().get("k"), entries.keySet()));
      assertThat(cut).as("an unreported match for %s", found).isNotNull();
      cut.forEach(interval -> require(entries.get(interval.actor().name()), interval, cut, found));
    }
    assertThat(missed.keySet()).as("missed matches").isEmpty();
  }

  private static void require(CutEntry entry, Interval real, List<Interval> cut, Detection found) {
    boolean right =
        entry.interval() == real.number()
            && entry.from() == real.from()
            && (entry.open() ? entry.until() <= real.until() : entry.until() == real.until());
    for (Interval other : cut) {
      long shown = entry.clock().getOrDefault(other.actor().name(), 0L);
      long exact = real.entry(other.actor());
      right &= entry.clockIsBound() ? shown >= exact : shown == exact;
    }
    assertThat(right).as("%s of %s is %s", entry, found.watch(), real).isTrue();
    assertThat(entry.note()).as("the note of %s", entry).isEqualTo(real.start().note());
  }
}
