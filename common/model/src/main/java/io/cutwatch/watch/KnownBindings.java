package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a detection is on its watch's list of known ones. Bindings that give the same terms
 * are one instance, so an entry may name interchangeable variables in any order.
 */
public final class KnownBindings {
  private static final int MAX_ENTRIES = 1_000;

  /** The ledger asks for each detection, so an entry's search for an order must end soon. */
  private static final int MAX_TRIES = 10_000;

  private final Set<TermTemplate> terms;
  private final List<String> variables;

  /** Those that {@code <} or its like tells apart, and that can therefore not be exchanged. */
  private final Set<String> ordered;

  private final List<Entry> entries;

  /** Variables that have a glob come first in the order. */
  private record Entry(Map<String, Glob> globs, List<String> order) {}

  /** Refuses a list that names a variable which the condition lacks. */
  public KnownBindings(Condition condition, @Nullable List<Map<String, String>> known) {
    List<TermTemplate> templates = TermTemplate.allOf(condition);
    terms = Set.copyOf(templates);
    variables = templates.stream().flatMap(term -> term.variables().stream()).distinct().toList();
    ordered =
        condition.orders().stream()
            .flatMap(order -> Stream.of(order.left(), order.right()))
            .filter(Objects::nonNull)
            .map(Variable::name)
            .collect(Collectors.toSet());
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

  private Entry entry(Map<String, String> given) {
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
    return new Entry(
        globs, Stream.concat(globs.keySet().stream(), variables.stream()).distinct().toList());
  }

  public boolean covers(Detection detection) {
    if (entries.isEmpty()) {
      return false;
    }
    List<String> values =
        variables.stream().map(variable -> TermTemplate.valueOf(variable, detection)).toList();
    return entries.stream().anyMatch(entry -> new Renaming(entry, values).canBeCompleted());
  }

  /** A search for an exchange of variables that keeps the terms, and under which an entry fits. */
  private final class Renaming {
    private final Entry entry;
    private final List<String> values;
    private final Map<String, String> chosen = new HashMap<>();
    private int tries;

    Renaming(Entry entry, List<String> values) {
      this.entry = entry;
      this.values = values;
    }

    boolean canBeCompleted() {
      if (chosen.size() == variables.size()) {
        return true;
      }
      String variable = entry.order.get(chosen.size());
      Glob glob = entry.globs.getOrDefault(variable, Glob.ANY);
      int own = variables.indexOf(variable);
      for (int step = 0; step < variables.size() && tries++ < MAX_TRIES; step++) {
        int other = (own + step) % variables.size();
        boolean mayMove =
            other == own || !(ordered.contains(variable) || ordered.contains(variables.get(other)));
        if (mayMove
            && glob.matches(values.get(other))
            && !chosen.containsValue(variables.get(other))) {
          chosen.put(variable, variables.get(other));
          if (keepsTheTerms() && canBeCompleted()) {
            return true;
          }
          chosen.remove(variable);
        }
      }
      return false;
    }

    private boolean keepsTheTerms() {
      return terms.stream()
          .filter(term -> chosen.keySet().containsAll(term.variables()))
          .allMatch(term -> terms.contains(term.renamed(name -> chosen.getOrDefault(name, name))));
    }
  }
}
