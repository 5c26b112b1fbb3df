package io.cutwatch.checker.base;

import io.cutwatch.watch.KeyParts;
import io.cutwatch.watch.Names;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The keys of one flag that are up on one process. They can be looked up by their parts. */
final class RaisedKeys {
  /**
   * @param sortedPlace -1 for none
   */
  private record View(int parts, List<Integer> fixedPlaces, int sortedPlace) {}

  private final Set<String> all = new HashSet<>();

  /** Those that have been asked for, by the values of the fixed parts. */
  private final Map<View, Map<List<String>, NavigableMap<Long, Set<String>>>> views =
      new HashMap<>();

  /** None unless the key has so many parts. Any key can be one. */
  static List<String> split(String key, int count) {
    List<String> parts = count == 1 ? List.of(key) : KeyParts.split(key);
    return parts.size() == count && !key.equals(PartShape.ANY) ? parts : List.of();
  }

  Set<String> all() {
    return all;
  }

  /** Returns whether that is a change. */
  boolean set(String key, boolean up) {
    boolean changed = up ? all.add(key) : all.remove(key);
    if (changed) {
      views.forEach((view, families) -> update(view, families, key, up));
    }
    return changed;
  }

  /** The keys that have the given parts where those are not null, by their number at a place. */
  NavigableMap<Long, Set<String>> sorted(List<@Nullable String> fixed, int place) {
    List<Integer> places =
        IntStream.range(0, fixed.size()).filter(at -> fixed.get(at) != null).boxed().toList();
    return views
        .computeIfAbsent(new View(fixed.size(), places, place), this::build)
        .getOrDefault(
            fixed.stream().filter(Objects::nonNull).toList(), Collections.emptyNavigableMap());
  }

  private Map<List<String>, NavigableMap<Long, Set<String>>> build(View view) {
    Map<List<String>, NavigableMap<Long, Set<String>>> families = new HashMap<>();
    all.forEach(key -> update(view, families, key, true));
    return families;
  }

  private static void update(
      View view,
      Map<List<String>, NavigableMap<Long, Set<String>>> families,
      String key,
      boolean up) {
    List<String> parts = split(key, view.parts);
    if (parts.isEmpty()) {
      return;
    }
    Long number =
        view.sortedPlace < 0 ? Long.valueOf(0) : Names.wholeNumber(parts.get(view.sortedPlace));
    if (number == null) {
      return;
    }
    List<String> fixed = view.fixedPlaces.stream().map(parts::get).toList();
    NavigableMap<Long, Set<String>> family =
        families.computeIfAbsent(fixed, absent -> new TreeMap<>());
    Set<String> keys = family.computeIfAbsent(number, absent -> new HashSet<>(2));
    if (up) {
      keys.add(key);
    } else if (keys.remove(key) && keys.isEmpty()) {
      family.remove(number);
    }
    if (family.isEmpty()) {
      families.remove(fixed);
    }
  }
}
