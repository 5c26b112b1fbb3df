package io.cutwatch.oracle;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** The names that a scenario's steps and watches draw on, awkward ones among them. */
record Vocabulary(List<String> processes, List<String> keys) {
  /** "leader" is in both lists: with and without a key it is a different flag. */
  private static final List<String> PLAIN_FLAGS = List.of("leader", "busy", "not");

  private static final List<String> KEYED_FLAGS = List.of("lock", "leader");
  private static final List<String> FIRST_PROCESSES = List.of("a", "b", "w-1", "w-2", "nœud 1");
  private static final List<String> FIRST_KEYS = List.of("17", "a", "017", "b", "clé 1");

  static Vocabulary draw(Random random, Shape shape) {
    int processes = random.nextInt(20) == 0 ? 1 : random.nextInt(2, shape.processes() + 1);
    return new Vocabulary(
        names(FIRST_PROCESSES, "w-", processes),
        names(FIRST_KEYS, "10", random.nextInt(1, shape.keys() + 1)));
  }

  private static List<String> names(List<String> first, String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> i < first.size() ? first.get(i) : prefix + i)
        .toList();
  }

  FlagId flag(Random random, boolean keyed) {
    return keyed
        ? new FlagId(favourFirst(random, KEYED_FLAGS), favourFirst(random, keys))
        : new FlagId(favourFirst(random, PLAIN_FLAGS), null);
  }

  /** So that watches and steps often meet, and one key is far busier than the rest. */
  private static String favourFirst(Random random, List<String> choices) {
    return random.nextBoolean() ? choices.get(0) : pick(random, choices);
  }

  static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  static double pickRate(Random random, double... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
