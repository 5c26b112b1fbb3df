package io.cutwatch.verify;

import static java.util.Objects.requireNonNull;

import io.cutwatch.history.HistoryFormat;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.watch.AllBut;
import io.cutwatch.watch.AtLeast;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.GaugeComparison;
import io.cutwatch.watch.Glob;
import io.cutwatch.watch.KeyParts;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Names;
import io.cutwatch.watch.Operand;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out, from a condition and a detection's bindings, what must hold on each process. */
final class Parts {
  /** A flag of some process or, with a test, what a gauge of it must meet. */
  record FlagId(String name, @Nullable String key, GaugeState.@Nullable Test test) {
    FlagId(String name, @Nullable String key) {
      this(name, key, null);
    }

    /** The history's own flags that decide it. */
    List<FlagId> sources() {
      var own = new FlagId(name, key);
      return test instanceof GaugeState.Local local && local.other() != null
          ? List.of(own, local.other())
          : List.of(own);
    }
  }

  /** A flag, and the value that it must have. */
  record Need(FlagId flag, boolean value) {}

  /** A term with AT LEAST or AT MOST. */
  record Counted(Need need, Operand processes, @Nullable List<String> roster) {
    int count() {
      return processes instanceof AllBut most
          ? most.needs(knownRoster())
          : ((AtLeast) processes).count();
    }

    boolean admits(String process) {
      return processes instanceof AllBut most
          ? most.glob().matches(process) && knownRoster().contains(process)
          : ((AtLeast) processes).glob().matches(process);
    }

    private List<String> knownRoster() {
      if (roster == null) {
        throw Objection.unproven("AT MOST needs the roster, and the run has none");
      }
      return roster;
    }
  }

  static final int MAX_READINGS = 4096;

  private Parts() {}

  /**
   * The local part of each entry of the cut, in its order, without the {@link #counted} terms.
   * There is one reading, or none if the cut does not fit the watch. Where entries share a name,
   * there is one for each way to tell them apart.
   */
  static List<List<Set<Need>>> readings(
      Condition condition, Detection detection, @Nullable List<String> roster) {
    checkConstraints(condition, detection);
    Map<Operand, Set<Need>> roles = new LinkedHashMap<>();
    for (Term term : condition.withoutOnce().terms()) {
      for (Operand process : processesOf(term, roster)) {
        roles.computeIfAbsent(process, role -> new HashSet<>()).add(needOf(term, detection));
      }
      if (term.comparesProcesses()) {
        Term other = term.sides().get(1);
        roles
            .computeIfAbsent(other.process(), role -> new HashSet<>())
            .add(new Need(gauge(other, GaugeState.Side.RIGHT, detection), true));
      }
    }
    List<CutEntry> cut = detection.cut();
    Map<String, List<Integer>> entriesByName =
        IntStream.range(0, cut.size())
            .filter(i -> cut.get(i).showsLocalPart())
            .boxed()
            .collect(Collectors.groupingBy(i -> nameOf(cut.get(i))));
    Map<Operand, List<Integer>> choices = new LinkedHashMap<>();
    long count = 1;
    for (Operand role : roles.keySet()) {
      CutEntry labelled =
          role instanceof Variable variable ? labelledBy(variable, detection) : null;
      List<Integer> entries =
          labelled != null
              ? List.of(cut.indexOf(labelled))
              : entriesByName.get(valueOf(role, detection));
      if (entries == null) {
        throw Objection.refuted("the cut has no entry for " + valueOf(role, detection));
      }
      choices.put(role, entries);
      count *= entries.size();
      if (count > MAX_READINGS) {
        throw Objection.unproven("too many processes of the cut share names");
      }
    }
    return LongStream.range(0, count)
        .mapToObj(number -> reading(number, roles, choices, cut.size()))
        .flatMap(Optional::stream)
        .toList();
  }

  static List<Counted> counted(
      Condition condition, Detection detection, @Nullable List<String> roster) {
    return condition.terms().stream()
        .filter(term -> term.counts() && !term.countsHolds() && !term.once())
        .map(term -> new Counted(needOf(term, detection), term.process(), roster))
        .distinct()
        .toList();
  }

  static Need needOf(Term term, Detection detection) {
    GaugeComparison with = term.comparison();
    if (with == null) {
      return new Need(new FlagId(term.flag(), keyOf(term, detection)), !term.negated());
    }
    FlagId other = with.other() == null ? null : gauge(with.other(), null, detection);
    GaugeState.Test test =
        term.comparesProcesses()
            ? GaugeState.Side.LEFT
            : new GaugeState.Local(with.relation(), other, with.constant());
    return new Need(gauge(term, test, detection), !term.negated());
  }

  private static FlagId gauge(Term side, GaugeState.@Nullable Test test, Detection detection) {
    return new FlagId(HistoryFormat.gaugeFlag(side.flag()), keyOf(side, detection), test);
  }

  static @Nullable String keyOf(Term term, Detection detection) {
    return term.key() == null ? null : valueOf(term.key(), detection);
  }

  private static void checkConstraints(Condition condition, Detection detection) {
    for (Condition.Difference pair : condition.differences()) {
      // Two process variables get different entries of the cut, though those may share a name.
      boolean onlyProcesses =
          !condition.standsForKey(pair.one()) && !condition.standsForKey(pair.other());
      if (!onlyProcesses
          && valueOf(pair.one(), detection).equals(valueOf(pair.other(), detection))) {
        throw Objection.refuted(pair.one() + " and " + pair.other() + " are bound alike");
      }
    }
    for (Condition.Restriction limit : condition.restrictions()) {
      if (!limit.admits(valueOf(limit.variable(), detection))) {
        throw Objection.refuted(limit.variable() + " is not in " + limit.anyOf().get(0));
      }
    }
    for (Condition.Exclusion exclusion : condition.exclusions()) {
      if (exclusion.text().equals(valueOf(exclusion.variable(), detection))) {
        throw Objection.refuted(exclusion.variable() + " is bound to what the watch leaves out");
      }
    }
    for (Condition.Order order : condition.orders()) {
      Long left = Names.wholeNumber(valueOf(order.left(), detection));
      Long right =
          Names.wholeNumber(order.right() == null ? "0" : valueOf(order.right(), detection));
      if (left == null || right == null || !order.holds(left, right)) {
        throw Objection.refuted(order + " does not hold");
      }
    }
  }

  /** No entry may get two process variables. */
  private static Optional<List<Set<Need>>> reading(
      long number,
      Map<Operand, Set<Need>> roles,
      Map<Operand, List<Integer>> choices,
      int entries) {
    List<Set<Need>> parts = Stream.<Set<Need>>generate(HashSet::new).limit(entries).toList();
    Set<Integer> bound = new HashSet<>();
    long rest = number;
    for (Map.Entry<Operand, List<Integer>> choice : choices.entrySet()) {
      int entry = choice.getValue().get((int) (rest % choice.getValue().size()));
      rest /= choice.getValue().size();
      if (choice.getKey() instanceof Variable && !bound.add(entry)) {
        return Optional.empty();
      }
      parts.get(entry).addAll(requireNonNull(roles.get(choice.getKey())));
    }
    return Optional.of(parts);
  }

  /** The entry's process, without the history id that tells namesakes apart. */
  static String nameOf(CutEntry entry) {
    String process = entry.process();
    String suffix = "#" + entry.history();
    return process.endsWith(suffix)
        ? process.substring(0, process.length() - suffix.length())
        : process;
  }

  private static List<? extends Operand> processesOf(Term term, @Nullable List<String> roster) {
    if (term.counts()) {
      return List.of();
    }
    if (!(term.process() instanceof Glob glob)) {
      return List.of(term.process());
    }
    if (roster == null) {
      throw Objection.unproven("ALL needs the roster, and the run has none");
    }
    return roster.stream().filter(glob::matches).map(Name::new).toList();
  }

  static String valueOf(Operand operand, Detection detection) {
    return KeyParts.textOf(operand, variable -> boundTo(variable, detection));
  }

  private static String boundTo(Variable variable, Detection detection) {
    String value = detection.bindings().get(variable.name());
    if (value == null) {
      throw Objection.refuted(variable + " is not bound");
    }
    CutEntry labelled = labelledBy(variable, detection);
    return labelled == null ? value : nameOf(labelled);
  }

  /** The entry, if the variable's value tells it from a namesake. */
  private static @Nullable CutEntry labelledBy(Variable variable, Detection detection) {
    String value = detection.bindings().getOrDefault(variable.name(), "");
    return value.indexOf('#') < 0
        ? null
        : detection.cut().stream()
            .filter(entry -> entry.process().equals(value) && !nameOf(entry).equals(value))
            .max(Comparator.comparing(CutEntry::showsLocalPart))
            .orElse(null);
  }
}
