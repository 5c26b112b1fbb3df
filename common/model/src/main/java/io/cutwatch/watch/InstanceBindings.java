package io.cutwatch.watch;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The bindings that are the same instance as a detection's: those that the condition allows, and
 * that give the same set of terms. Not thread-safe.
 */
final class InstanceBindings {
  /** The search is NP-complete, though interchangeable variables need just one step each. */
  private static final int MAX_STEPS = 1_000;

  private final Condition condition;
  private final Detection detection;

  /** For each term with variables, the ways in which it can give one of the instance's. */
  private final List<List<Way>> ways = new ArrayList<>();

  /** The numbers of the instance's terms that only a term with variables gives. */
  private final BitSet needed = new BitSet();

  /** All the values that the ways give each variable. */
  private final Map<String, Set<String>> values = new HashMap<>();

  private int stepsLeft;

  /**
   * The values with which a term gives the instance's term of this number.
   *
   * @param texts a process goes by its name alone
   * @param processes as a detection spells them, so that namesakes differ
   */
  private record Way(int gives, Map<String, String> texts, Map<String, String> processes) {}

  InstanceBindings(Condition condition, Detection detection) {
    this.condition = condition;
    this.detection = detection;
    Map<Set<BoundTerm>, Integer> numbers = new HashMap<>();
    Map<Term, List<Map.Entry<BoundTerm, Integer>>> byForm = new HashMap<>();
    var given = new BitSet();
    List<Term> open = new ArrayList<>();
    for (Term term : terms()) {
      Set<BoundTerm> spellings = BoundTerm.spellings(term, this::ownText, this::ownProcess);
      int number = numbers.getOrDefault(spellings, numbers.size());
      if (numbers.putIfAbsent(spellings, number) == null) {
        for (BoundTerm spelling : spellings) {
          byForm
              .computeIfAbsent(spelling.form(), any -> new ArrayList<>())
              .add(Map.entry(spelling, number));
        }
      }
      if (hasVariables(term)) {
        open.add(term);
      } else {
        given.set(number);
      }
    }
    needed.set(0, numbers.size());
    needed.andNot(given);
    for (Term term : open) {
      List<Way> possible = new ArrayList<>();
      for (var bound : byForm.getOrDefault(BoundTerm.formOf(term), List.of())) {
        var way = new Way(bound.getValue(), new HashMap<>(), new HashMap<>());
        if (fit(term, bound.getKey(), way) && condition.allows(way.texts)) {
          possible.add(way);
          way.texts.forEach(
              (variable, text) ->
                  values.computeIfAbsent(variable, any -> new HashSet<>()).add(text));
        }
      }
      ways.add(possible);
    }
  }

  /** ALL stands for a term on each process, which another term may give as well. */
  private Set<Term> terms() {
    Set<Term> terms = new LinkedHashSet<>(condition.terms());
    for (Term term : condition.terms()) {
      if (term.process() instanceof Glob glob && sharesItsFlag(term)) {
        for (CutEntry entry : detection.cut()) {
          if (glob.matches(entry.processName())) {
            terms.remove(term);
            var process = new Name(entry.process());
            terms.add(
                new Term(term.negated(), term.flag(), term.key(), process, term.comparison()));
          }
        }
      }
    }
    return terms;
  }

  private boolean sharesItsFlag(Term term) {
    return condition.terms().stream()
        .anyMatch(
            other ->
                !other.equals(term)
                    && other.flag().equals(term.flag())
                    && other.negated() == term.negated());
  }

  private static boolean hasVariables(Term term) {
    return term.sides().stream()
        .anyMatch(side -> side.process() instanceof Variable || !side.keyVariables().isEmpty());
  }

  private String ownProcess(Variable variable) {
    return detection.bindings().getOrDefault(variable.name(), "");
  }

  private String ownText(Variable variable) {
    return TermTemplate.valueOf(variable.name(), detection);
  }

  /** Fills in the values that make the term this bound one, or returns false. */
  private boolean fit(Term term, BoundTerm bound, Way way) {
    for (int i = 0; i < bound.sides().size(); i++) {
      Term side = term.sides().get(i);
      String key = bound.sides().get(i).key();
      String process = bound.sides().get(i).process();
      if (key != null && side.key() != null && !fit(side.key(), key, way.texts)) {
        return false;
      }
      if (process != null && !fitProcess(side.process(), process, way)) {
        return false;
      }
    }
    return areDistinct(way.processes);
  }

  private static boolean fit(Operand operand, String text, Map<String, String> values) {
    if (operand instanceof KeyParts divided) {
      List<String> parts = KeyParts.split(text);
      return parts.size() == divided.parts().size()
          && IntStream.range(0, parts.size())
              .allMatch(i -> fit(divided.parts().get(i), parts.get(i), values));
    }
    return operand instanceof Variable variable
        ? values.computeIfAbsent(variable.name(), any -> text).equals(text)
        : operand.equals(new Name(text));
  }

  private boolean fitProcess(Operand operand, String process, Way way) {
    return fit(operand, process, way.processes)
        && (operand instanceof Name
            || fit(operand, TermTemplate.nameOf(process, detection), way.texts));
  }

  private static boolean areDistinct(Map<String, String> processes) {
    return Set.copyOf(processes.values()).size() == processes.size();
  }

  /** Whether one of the bindings fits these globs of some variables. In doubt, it is false. */
  boolean anyFits(Map<String, Glob> globs) {
    for (Map.Entry<String, Glob> glob : globs.entrySet()) {
      if (isRuledOut(glob.getKey(), glob.getValue())) {
        return false;
      }
    }
    stepsLeft = MAX_STEPS;
    Predicate<Way> fits =
        way ->
            way.texts.entrySet().stream()
                .allMatch(
                    value ->
                        globs.getOrDefault(value.getKey(), Glob.ANY).matches(value.getValue()));
    return canComplete(Map.of(), only(fits, ways));
  }

  /** Most entries of a long list are, and each detection is held against all of them. */
  private boolean isRuledOut(String variable, Glob glob) {
    for (String value : values.getOrDefault(variable, Set.of())) {
      if (glob.matches(value)) {
        return false;
      }
    }
    return values.containsKey(variable);
  }

  private boolean canComplete(Map<String, String> chosen, List<List<Way>> left) {
    if (stepsLeft-- <= 0 || !condition.allows(chosen) || !mayGiveEveryTerm(left)) {
      return false;
    }
    List<List<Way>> undecided =
        left.stream()
            .filter(some -> !chosen.keySet().containsAll(some.get(0).texts.keySet()))
            .toList();
    if (undecided.isEmpty()) {
      return true;
    }
    for (Way way : Collections.min(undecided, Comparator.comparingInt(List::size))) {
      Map<String, String> more = new HashMap<>(chosen);
      more.putAll(way.texts);
      if (canComplete(more, only(other -> agree(way, other), left))) {
        return true;
      }
    }
    return false;
  }

  private static List<List<Way>> only(Predicate<Way> kept, List<List<Way>> ways) {
    return ways.stream().map(some -> some.stream().filter(kept).toList()).toList();
  }

  /** A variable has one value, and different process variables stand for different processes. */
  private static boolean agree(Way one, Way other) {
    for (var own : one.processes.entrySet()) {
      for (var their : other.processes.entrySet()) {
        if (own.getKey().equals(their.getKey()) != own.getValue().equals(their.getValue())) {
          return false;
        }
      }
    }
    return one.texts.entrySet().stream()
        .allMatch(
            own -> other.texts.getOrDefault(own.getKey(), own.getValue()).equals(own.getValue()));
  }

  /** Each needed term must have a giver of its own: a bipartite matching, by augmenting paths. */
  private boolean mayGiveEveryTerm(List<List<Way>> left) {
    if (left.stream().anyMatch(List::isEmpty)) {
      return false;
    }
    Map<Integer, List<Way>> givers = new HashMap<>();
    left.forEach(term -> employ(term, givers, new BitSet()));
    return givers.size() == needed.cardinality();
  }

  private boolean employ(List<Way> term, Map<Integer, List<Way>> givers, BitSet visited) {
    for (Way way : term) {
      if (needed.get(way.gives) && !visited.get(way.gives)) {
        visited.set(way.gives);
        List<Way> rival = givers.get(way.gives);
        if (rival == null || employ(rival, givers, visited)) {
          givers.put(way.gives, term);
          return true;
        }
      }
    }
    return false;
  }
}
