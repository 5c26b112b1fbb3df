package io.cutwatch.oracle;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A comparison of gauges. A {@link Watch.Term} has its {@link #name} in place of a flag's, so that
 * whatever makes or changes watches can treat it as one. Between two processes it is two terms.
 *
 * @param other a gauge of the same process, if any
 * @param otherKey that one's key, {@link #SAME_KEY}, {@link #REVERSED_KEY}, or null for none
 */
public record GaugeTest(
    Role role,
    String gauge,
    String relation,
    @Nullable String other,
    @Nullable String otherKey,
    long constant) {
  /** Whether it is within one process, or else which side. */
  public enum Role {
    LOCAL,
    /** The same, with the term's own gauge on the right. */
    LOCAL_MIRRORED,
    LEFT,
    RIGHT
  }

  static final String SAME_KEY = "(same)";

  /** The parts of the term's own key, from the last to the first. */
  static final String REVERSED_KEY = "(reversed)";

  private static final String SEPARATOR = "\t";

  public String name() {
    return Stream.of(role, gauge, relation, other, otherKey, constant)
        .map(field -> Objects.toString(field, ""))
        .collect(Collectors.joining(SEPARATOR));
  }

  /** Null for a flag's name. */
  public static @Nullable GaugeTest named(String name) {
    if (!name.contains(SEPARATOR)) {
      return null;
    }
    String[] fields = name.split(SEPARATOR, -1);
    return new GaugeTest(
        Role.valueOf(fields[0]),
        fields[1],
        fields[2],
        fields[3].isEmpty() ? null : fields[3],
        fields[4].isEmpty() ? null : fields[4],
        Long.parseLong(fields[5]));
  }

  static boolean hasRole(String name, Role role) {
    return name.startsWith(role + SEPARATOR);
  }

  static boolean isSide(String name) {
    return hasRole(name, Role.LEFT) || hasRole(name, Role.RIGHT);
  }

  /** Whether these are a left and a right side that say the same in each other's place. */
  static boolean canSwap(String leftName, String rightName) {
    if (!hasRole(leftName, Role.LEFT) || !hasRole(rightName, Role.RIGHT)) {
      return false;
    }
    GaugeTest left = Objects.requireNonNull(named(leftName));
    return left.constant == 0
        && List.of("=", "!=").contains(left.relation)
        && left.gauge.equals(Objects.requireNonNull(named(rightName)).gauge);
  }

  /** The flag itself, or the gauges that its test is about. */
  public static List<FlagId> sourcesOf(FlagId flag) {
    GaugeTest test = named(flag.name());
    if (test == null) {
      return List.of(flag);
    }
    var own = new FlagId(test.gauge, flag.key());
    return test.other == null
        ? List.of(own)
        : List.of(own, new FlagId(test.other, test.otherKeyBeside(flag.key())));
  }

  /** A watch cannot reverse a key that it writes as one variable, so both gauges get the same. */
  static String withWholeKey(String name) {
    return name.replace(SEPARATOR + REVERSED_KEY, SEPARATOR + SAME_KEY);
  }

  private @Nullable String otherKeyBeside(@Nullable String key) {
    if (key == null || !REVERSED_KEY.equals(otherKey)) {
      return SAME_KEY.equals(otherKey) || REVERSED_KEY.equals(otherKey) ? key : otherKey;
    }
    List<String> parts = Arrays.asList(key.split(",", -1));
    Collections.reverse(parts);
    return String.join(",", parts);
  }

  /**
   * Equal for flags that say the same, and good for nothing else. A comparison of two gauges of one
   * process becomes its two spellings, in the order of the alphabet.
   */
  static FlagId meaningOf(FlagId flag) {
    GaugeTest test = named(flag.name());
    if (test == null || test.other == null) {
      return flag;
    }
    List<FlagId> gauges = sourcesOf(flag);
    FlagId left = gauges.get(test.role == Role.LOCAL ? 0 : 1);
    FlagId right = gauges.get(test.role == Role.LOCAL ? 1 : 0);
    BigInteger added = BigInteger.valueOf(test.constant);
    Stream<List<Object>> spellings =
        Stream.of(
            List.of(left, test.relation, right, added),
            List.of(right, mirrored(test.relation), left, added.negate()));
    return new FlagId(spellings.map(List::toString).sorted().collect(Collectors.joining()), null);
  }

  /** The relation that says the same with its sides swapped. */
  static String mirrored(String relation) {
    return relation.contains("<") ? relation.replace('<', '>') : relation.replace('>', '<');
  }

  /** {@code set} has the flags that are up, and the gauges that have values. */
  static boolean isUp(FlagId flag, Map<FlagId, Step.SetFlag> set) {
    GaugeTest test = named(flag.name());
    List<FlagId> sources = sourcesOf(flag);
    if (test == null || isSide(flag.name()) || !set.keySet().containsAll(sources)) {
      return set.keySet().containsAll(sources);
    }
    long own = Objects.requireNonNull(set.get(sources.get(0))).number();
    long others =
        sources.size() == 1 ? 0 : Objects.requireNonNull(set.get(sources.get(1))).number();
    return test.role == Role.LOCAL ? test.holds(own, others) : test.holds(others, own);
  }

  boolean holds(long left, long right) {
    int sign =
        BigInteger.valueOf(left)
            .compareTo(BigInteger.valueOf(right).add(BigInteger.valueOf(constant)));
    return relation.equals("!=")
        ? sign != 0
        : relation.contains(sign < 0 ? "<" : sign > 0 ? ">" : "=");
  }

  /** The terms as a watch has them, where the left side spells the right one too. */
  static Stream<String> spell(List<Watch.Term> terms) {
    return terms.stream()
        .filter(term -> !hasRole(term.flag(), Role.RIGHT))
        .map(term -> spell(term, terms));
  }

  private static String spell(Watch.Term term, List<Watch.Term> all) {
    GaugeTest test = named(term.flag());
    if (test == null) {
      return term.toString();
    }
    List<Watch.Term> sides = new ArrayList<>(gaugesOf(term));
    all.stream()
        .filter(each -> test.role == Role.LEFT && hasRole(each.flag(), Role.RIGHT))
        .forEach(right -> sides.addAll(gaugesOf(right)));
    if (test.role == Role.LOCAL_MIRRORED) {
      Collections.reverse(sides);
    }
    String left = sides.get(0) + " " + test.relation + " ";
    if (sides.size() == 1) {
      return left + test.constant;
    }
    String digits = BigInteger.valueOf(test.constant).abs().toString();
    return left
        + sides.get(1).toString().replaceFirst("^(NOT )?(ONCE )?", "")
        + (test.constant == 0 ? "" : (test.constant < 0 ? " - " : " + ") + digits);
  }

  private static List<Watch.Term> gaugesOf(Watch.Term term) {
    return sourcesOf(new FlagId(term.flag(), term.key())).stream()
        .map(gauge -> term.withFlag(gauge.name()).withKey(gauge.key()))
        .toList();
  }

  /** Whether the language has these terms together. */
  static boolean allows(List<Watch.Term> terms) {
    List<Watch.Term> sides = terms.stream().filter(term -> isSide(term.flag())).toList();
    boolean paired =
        sides.size() == 2
            && hasRole(sides.get(0).flag(), Role.LEFT) != hasRole(sides.get(1).flag(), Role.LEFT)
            && !sides.get(0).process().equals(sides.get(1).process())
            && sides.stream().noneMatch(side -> side.negated() || side.all())
            && terms.stream().allMatch(term -> term.atLeast() == 0);
    return (paired || sides.isEmpty())
        && terms.stream()
            .noneMatch(term -> (term.all() || term.atLeast() > 0) && gaugesOf(term).size() > 1);
  }
}
