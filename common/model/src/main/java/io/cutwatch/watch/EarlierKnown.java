package io.cutwatch.watch;

import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The rule by which ledgers before version 8 counted a detection as known. Their entries must be
 * replayed by it, faults and all, since another node may have them in its snapshot.
 */
public final class EarlierKnown {
  private static final int MAX_TRIES = 10_000;

  private final KnownBindings list;
  private final Set<TermTemplate> terms;

  /** Those that {@code <} or its like tells apart, and that can therefore not be exchanged. */
  private final Set<String> ordered;

  private EarlierKnown(WatchSpec spec) {
    Condition condition = ConditionParser.parse(spec.condition());
    list = KnownBindings.of(spec, condition);
    terms = Set.copyOf(TermTemplate.allOf(condition));
    ordered =
        condition.orders().stream()
            .flatMap(order -> Stream.of(order.left(), order.right()))
            .filter(Objects::nonNull)
            .map(Variable::name)
            .collect(Collectors.toSet());
  }

  public static Predicate<Detection> of(WatchSpec spec) {
    return new EarlierKnown(spec)::covers;
  }

  private boolean covers(Detection detection) {
    List<String> values =
        list.variables.stream().map(variable -> TermTemplate.valueOf(variable, detection)).toList();
    return list.entries.stream().anyMatch(entry -> new Renaming(entry, values).canBeCompleted());
  }

  /** A search for an exchange of variables that keeps the terms, and under which an entry fits. */
  private final class Renaming {
    private final List<String> variables = list.variables;
    private final Map<String, Glob> globs;
    private final List<String> order;
    private final List<String> values;
    private final Map<String, String> chosen = new HashMap<>();
    private int tries;

    Renaming(Map<String, Glob> globs, List<String> values) {
      this.globs = globs;
      this.values = values;
      order = Stream.concat(globs.keySet().stream(), variables.stream()).distinct().toList();
    }

    boolean canBeCompleted() {
      if (chosen.size() == variables.size()) {
        return true;
      }
      String variable = order.get(chosen.size());
      Glob glob = globs.getOrDefault(variable, Glob.ANY);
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
          .allMatch(term -> terms.contains(renamed(term)));
    }

    private TermTemplate renamed(TermTemplate term) {
      return new TermTemplate(
          term.pieces(),
          term.variables().stream().map(name -> chosen.getOrDefault(name, name)).toList());
    }
  }
}
