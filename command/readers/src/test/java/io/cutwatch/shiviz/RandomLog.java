package io.cutwatch.shiviz;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A small execution and a watch, with the answer found by trying every cut of its own clocks. */
final class RandomLog {
  static final String FLAGS =
      """
      a: {raise: '\\+a|$.', lower: -a|$.}
      b: {while: '\\+b|$.'}
      k: {raise: '\\+k\\[(?<key>\\d)|$.', lower: '-k\\[(?<key>\\d)|$.'}
      """;
  private static final List<String> NAMES = List.of("a", "b", "k[1]", "k[2]");

  /** A host's state after an event. Its first state has no event. */
  record State(int host, int[] clock, String text, Set<String> flags) {
    int number() {
      return clock[host];
    }

    /** A log whose {@code first} count is 0 leaves out the hosts that it has not heard of. */
    String logged(int first) {
      String entries =
          IntStream.range(0, clock.length)
              .filter(h -> clock[h] + first > 0)
              .mapToObj(h -> "\"h" + h + "\":" + (clock[h] + first - 1))
              .collect(Collectors.joining(", "));
      return "h" + host + " {" + entries + "}\n" + text + "\n";
    }
  }

  final List<List<State>> states = new ArrayList<>();
  final List<State> events = new ArrayList<>();
  private final List<Map<String, Boolean>> parts = new ArrayList<>();
  private final Random random;

  RandomLog(Random random) {
    this.random = random;
    int hosts = 2 + random.nextInt(3);
    for (int host = 0; host < hosts; host++) {
      states.add(new ArrayList<>(List.of(new State(host, new int[hosts], "", Set.of()))));
      Map<String, Boolean> part = new LinkedHashMap<>();
      for (int terms = host < 2 ? 1 + random.nextInt(2) : random.nextInt(3); terms > 0; terms--) {
        part.put(NAMES.get(random.nextInt(NAMES.size())), random.nextInt(4) > 0);
      }
      parts.add(part);
    }
    for (int event = 0, count = 10 + random.nextInt(25); event < count; event++) {
      addEvent(event < hosts ? event : random.nextInt(hosts));
    }
  }

  private void addEvent(int host) {
    State last = states.get(host).get(states.get(host).size() - 1);
    int[] clock = last.clock().clone();
    for (int senders = random.nextInt(4); senders > 0 && !events.isEmpty(); senders--) {
      int[] sent = events.get(Math.max(0, events.size() - 1 - random.nextInt(4))).clock();
      Arrays.setAll(clock, h -> Math.max(clock[h], sent[h]));
    }
    clock[host]++;
    Set<String> flags = new HashSet<>(last.flags());
    flags.remove("b");
    StringBuilder text = new StringBuilder("#" + clock[host]);
    for (String name : NAMES) {
      int choice = random.nextInt(4);
      if (choice == 0) {
        flags.add(name);
        text.append(" +").append(name);
      } else if (choice < 3) {
        flags.remove(name);
        text.append(" -").append(name);
      }
    }
    State state = new State(host, clock, text.toString(), flags);
    states.get(host).add(state);
    events.add(state);
  }

  String condition() {
    List<String> terms = new ArrayList<>();
    for (int host = 0; host < parts.size(); host++) {
      for (Map.Entry<String, Boolean> term : parts.get(host).entrySet()) {
        terms.add((term.getValue() ? "" : "NOT ") + term.getKey() + "@h" + host);
      }
    }
    return String.join(" AND ", terms);
  }

  /** Every consistent cut in which the watch holds, as each watched host's interval number. */
  List<Map<String, Long>> matches() {
    List<Map<String, Long>> matches = new ArrayList<>();
    extend(new ArrayList<>(), matches);
    return matches;
  }

  private void extend(List<State> cut, List<Map<String, Long>> matches) {
    if (cut.size() == states.size()) {
      matches.add(
          cut.stream()
              .filter(state -> !parts.get(state.host()).isEmpty())
              .collect(Collectors.toMap(state -> "h" + state.host(), this::intervalsThrough)));
      return;
    }
    for (State state : states.get(cut.size())) {
      if (holds(state) && cut.stream().allMatch(o -> fits(o, state) && fits(state, o))) {
        cut.add(state);
        extend(cut, matches);
        cut.remove(cut.size() - 1);
      }
    }
  }

  private static boolean fits(State knower, State known) {
    return knower.clock()[known.host()] <= known.number();
  }

  boolean holds(State state) {
    return parts.get(state.host()).entrySet().stream()
        .allMatch(term -> state.flags().contains(term.getKey()) == term.getValue());
  }

  long intervalsThrough(State state) {
    List<State> own = states.get(state.host());
    return IntStream.rangeClosed(0, state.number())
        .filter(i -> holds(own.get(i)) && (i == 0 || !holds(own.get(i - 1))))
        .count();
  }
}
