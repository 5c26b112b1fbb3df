package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a detection is on its watch's list of known ones. Bindings that give the same terms
 * are one instance, so an entry may name interchangeable variables in any order.
 */
public final class KnownBindings {
  private static final int MAX_ENTRIES = 1_000;

  private final Condition condition;
  final List<String> variables;

  /** Each has a glob for some of the variables. */
  final List<Map<String, Glob>> entries;

  /** Refuses a list that names a variable which the condition lacks. */
  public KnownBindings(Condition condition, @Nullable List<Map<String, String>> known) {
    this.condition = condition;
    variables =
        TermTemplate.allOf(condition).stream()
            .flatMap(term -> term.variables().stream())
            .distinct()
            .toList();
    if (known != null && known.size() > MAX_ENTRIES) {
      throw new BadInputException(
          "`known` has more than " + MAX_ENTRIES + " entries; * stands for any text");
    }
    entries = known == null ? List.of() : known.stream().map(this::entry).toList();
  }

  /** Refuses a watch whose {@code expect} or {@code known} makes no sense. */
  public static KnownBindings of(WatchSpec spec, Condition condition) {
    String expect = spec.expect();
    if (expect != null && !expect.equals(WatchSpec.DETECTED)) {
      throw new BadInputException(
          "`expect` is detected or never-held, not " + Names.excerpt(expect));
    }
    if (expect != null && spec.known() != null) {
      throw new BadInputException(
          "`known` does not go with `expect: detected`, under which no detection fails");
    }
    return new KnownBindings(condition, spec.known());
  }

  /** The test of a watch that has been accepted. */
  public static Predicate<Detection> of(WatchSpec spec) {
    return spec.known() == null
        ? any -> false
        : of(spec, ConditionParser.parse(spec.condition()))::covers;
  }

  private Map<String, Glob> entry(Map<String, String> given) {
    Map<String, Glob> globs = new TreeMap<>();
    given.forEach(
        (spelled, value) -> {
          String variable = Names.normalize(spelled.replaceFirst("^\\$", ""), "a variable's name");
          if (!variables.contains(variable)) {
            throw new BadInputException(
                "`known` names $"
                    + variable
                    + ", which its condition lacks"
                    + NearestName.hint(variable, variables));
          }
          var glob = new Glob(List.of(Names.normalizeKey(value, "a known value").split("\\*", -1)));
          if (globs.put(variable, glob) != null) {
            throw new BadInputException("an entry of `known` gives $" + variable + " twice");
          }
        });
    return globs;
  }

  public boolean covers(Detection detection) {
    if (entries.isEmpty()) {
      return false;
    }
    if (condition.hasCycle()) {
      return Rings.keysOf(detection).stream()
          .map(key -> Rings.bindingsOf(condition, key))
          .anyMatch(this::coversArc);
    }
    return entries.stream().anyMatch(entry -> fitsAsItIs(entry, detection))
        || entries.stream().anyMatch(new InstanceBindings(condition, detection)::anyFits);
  }

  private boolean coversArc(Map<String, String> ends) {
    return entries.stream()
        .anyMatch(
            entry ->
                ends.entrySet().stream()
                    .allMatch(
                        end -> entry.getOrDefault(end.getKey(), Glob.ANY).matches(end.getValue())));
  }

  private static boolean fitsAsItIs(Map<String, Glob> entry, Detection detection) {
    return entry.entrySet().stream()
        .allMatch(glob -> glob.getValue().matches(TermTemplate.valueOf(glob.getKey(), detection)));
  }
}
