package io.cutwatch.oracle;

import static java.util.Objects.requireNonNull;

import io.cutwatch.oracle.Downtime.Deaths;
import io.cutwatch.oracle.Watch.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The right answer to a watch with ONCE, where processes may share names. It tries every binding,
 * every choice of processes and every combination of their intervals.
 */
public final class OnceOracle {
  /** What is known of the processes' lives. These are the four of {@link Oracle}. */
  public enum Knowledge {
    TRACE,
    LIVE,
    CERTAIN,
    POSSIBLE
  }

  /** Before a process's name, for its part in the group. */
  public static final String IN_GROUP = "group: ";

  private static final Interval.Life ENDLESS = new Interval.Life(Integer.MAX_VALUE, false, null);

  private record Cut(List<Interval> plain, List<Interval> once) {
    List<Interval> all() {
      return Stream.concat(plain.stream(), once.stream()).toList();
    }
  }

  private final Scenario scenario;
  private final Watch watch;
  private final UnaryOperator<String> nameOf;
  private final Knowledge knowledge;
  private final Execution execution;
  private final Downtime downtime;
  private final Kills kills;
  private final List<String> names;
  private final List<String> variables;
  private final Set<String> keys;

  // By variable.
  private final Map<String, String> texts = new HashMap<>();
  private final Map<String, String> processes = new HashMap<>();

  private final Map<Set<String>, Map<String, Integer>> matches = new HashMap<>();

  /**
   * Each {@link #instanceOf instance} that has a match, with the least number that each process's
   * local part has in any.
   */
  public static Map<Set<String>, Map<String, Integer>> matches(
      Scenario scenario, Watch watch, UnaryOperator<String> nameOf, Knowledge knowledge) {
    var oracle = new OnceOracle(scenario, watch, nameOf, knowledge);
    oracle.bindFrom(0);
    return oracle.matches;
  }

  /** The watch's terms with these values, by variables that have their {@code $}. */
  public static Set<String> instanceOf(Watch watch, Map<String, String> values) {
    UnaryOperator<String> value = operand -> values.getOrDefault(operand, operand);
    return watch.terms().stream()
        .map(
            term ->
                List.of(
                        term.all(),
                        term.atLeast(),
                        term.count(),
                        term.negated(),
                        term.once(),
                        term.inGroup())
                    + " "
                    + GaugeTest.meaningOf(new FlagId(term.flag(), term.keyBy(value)))
                    + "@"
                    + value.apply(term.process()))
        .collect(Collectors.toSet());
  }

  private OnceOracle(
      Scenario scenario, Watch watch, UnaryOperator<String> nameOf, Knowledge knowledge) {
    this.scenario = scenario;
    this.watch = watch;
    this.nameOf = nameOf;
    this.knowledge = knowledge;
    execution = new Execution(scenario);
    if (knowledge == Knowledge.LIVE) {
      scenario.unfinished().forEach(execution::loseSightOf);
    }
    Deaths deaths =
        switch (knowledge) {
          case TRACE, LIVE -> Deaths.EXACT;
          case CERTAIN -> Deaths.AGAINST;
          case POSSIBLE -> Deaths.IN_FAVOUR;
        };
    downtime = new Downtime(scenario, execution, nameOf, deaths);
    kills = new Kills(scenario, execution);
    names = execution.roster().stream().map(nameOf).distinct().toList();
    variables = watch.terms().stream().flatMap(t -> t.variables().stream()).distinct().toList();
    keys = Instances.keysIn(execution);
  }

  private void bindFrom(int next) {
    if (!watch.constraints().stream().allMatch(this::allows)
        || watch.terms().stream().anyMatch(this::needsAnUnraisedFlag)) {
      return;
    }
    if (next == variables.size()) {
      matchBinding();
      return;
    }
    String variable = variables.get(next);
    boolean isProcess = watch.terms().stream().anyMatch(term -> term.process().equals(variable));
    for (String value : isProcess ? execution.roster() : Instances.keysFor(variable, watch, keys)) {
      if (!isProcess || !processes.containsValue(value)) {
        texts.put(variable, isProcess ? nameOf.apply(value) : value);
        if (isProcess) {
          processes.put(variable, value);
        }
        bindFrom(next + 1);
        texts.remove(variable);
        processes.remove(variable);
      }
    }
  }

  /** Two process variables differ even if their processes share a name. */
  private boolean allows(Watch.Constraint constraint) {
    return constraint.allows(texts)
        || (constraint.relation().equals("!=")
            && Watch.isVariable(constraint.other())
            && watch.terms().stream()
                .flatMap(term -> term.keyParts().stream())
                .noneMatch(List.of(constraint.variable(), constraint.other())::contains));
  }

  private boolean needsAnUnraisedFlag(Term term) {
    return !isNegative(term)
        && term.count() != Term.Count.FEWER
        && term.keyParts().stream().filter(Watch::isVariable).allMatch(texts::containsKey)
        && execution.roster().stream()
            .noneMatch(p -> execution.everRaised(p).containsAll(GaugeTest.sourcesOf(flagOf(term))));
  }

  private static boolean isNegative(Term term) {
    return term.negated() != (term.count() == Term.Count.FEWER);
  }

  private FlagId flagOf(Term term) {
    return new FlagId(term.flag(), term.keyBy(part -> texts.getOrDefault(part, part)));
  }

  private List<String> named(String name) {
    return execution.roster().stream().filter(each -> nameOf.apply(each).equals(name)).toList();
  }

  /** The rest of the watch must hold at or after some match of the group, if it has one. */
  private void matchBinding() {
    Watch outer = watch.withTerms(watch.terms().stream().filter(term -> !term.inGroup()).toList());
    Watch group =
        watch
            .withTerms(watch.terms().stream().filter(Term::inGroup).toList())
            .withLimits(watch.withinMicros(), null, false, null);
    Set<Cut> ofGroup = new HashSet<>();
    forEachMatch(group, ofGroup::add);
    if (!ofGroup.isEmpty()) {
      Watch rest =
          watch.hasGroup() ? outer.withLimits(null, null, false, watch.sinceMicros()) : outer;
      forEachMatch(
          rest,
          cut ->
              ofGroup.stream()
                  .filter(own -> outlasts(cut, own, rest))
                  .forEach(own -> note(cut, own)));
    }
  }

  private boolean outlasts(Cut cut, Cut group, Watch limits) {
    return cut.all().stream()
        .allMatch(
            own -> group.all().stream().noneMatch(start -> execution.precedes(own, start, limits)));
  }

  private void note(Cut cut, Cut group) {
    Map<String, Integer> least =
        matches.computeIfAbsent(instanceOf(watch, texts), first -> new HashMap<>());
    cut.plain.forEach(each -> least.merge(each.process(), each.number(), Math::min));
    group.plain.forEach(each -> least.merge(IN_GROUP + each.process(), each.number(), Math::min));
  }

  /** One process of each name meets all the plain terms on that name. */
  private void forEachMatch(Watch level, Consumer<Cut> action) {
    List<Term> plain = level.terms().stream().filter(term -> !term.once()).toList();
    List<String> cast =
        plain.stream()
            .filter(term -> !Watch.isVariable(term.process()))
            .flatMap(term -> term.processesIn(names).stream())
            .distinct()
            .toList();
    combine(
        cast.stream().map(this::named).toList(),
        new ArrayList<>(),
        chosen -> {
          Map<String, Set<Fact>> parts = partsOf(plain, name -> chosen.get(cast.indexOf(name)));
          combine(
              level.terms().stream().filter(Term::once).map(this::waysToMeet).toList(),
              new ArrayList<>(),
              ways -> tryParts(level, parts, ways.stream().flatMap(List::stream).toList(), action));
        });
  }

  private Map<String, Set<Fact>> partsOf(List<Term> plain, UnaryOperator<String> byName) {
    Map<String, Set<Fact>> parts = new LinkedHashMap<>();
    for (Term term : plain) {
      List<String> on =
          Watch.isVariable(term.process())
              ? List.of(requireNonNull(processes.get(term.process())))
              : term.processesIn(names).stream().map(byName).toList();
      on.forEach(
          process ->
              parts
                  .computeIfAbsent(process, first -> new HashSet<>())
                  .add(new Fact(process, flagOf(term), !term.negated())));
    }
    return parts;
  }

  /** Each is the intervals that the term would have in a cut. */
  private List<List<Interval>> waysToMeet(Term term) {
    boolean isVariable = Watch.isVariable(term.process());
    List<String> scope =
        isVariable ? List.of(requireNonNull(texts.get(term.process()))) : term.processesIn(names);
    List<List<String>> units = scope.stream().map(this::named).toList();
    int needed = units.size();
    if (term.count() == Term.Count.FEWER) {
      needed -= term.atLeast() - 1;
    } else if (term.atLeast() > 0) {
      needed = term.atLeast();
      units = units.stream().flatMap(List::stream).map(List::of).toList();
    } else if (isVariable && choosesItsProcess(term)) {
      units = List.of(List.of(requireNonNull(processes.get(term.process()))));
    }
    List<List<Interval>> ways = new ArrayList<>();
    choose(units.stream().map(unit -> waysOn(unit, term)).toList(), needed, List.of(), ways);
    return ways;
  }

  /** A variable with no plain term stands for the process that meets its first ONCE. */
  private boolean choosesItsProcess(Term term) {
    Predicate<Term> same = other -> other.process().equals(term.process());
    return watch.terms().stream().noneMatch(same.and(other -> !other.once()))
        && watch.terms().stream()
            .filter(same.and(other -> !other.negated()))
            .limit(1)
            .anyMatch(term::equals);
  }

  /** ONCE needs any of these processes, and NOT ONCE all. */
  private List<List<Interval>> waysOn(List<String> unit, Term term) {
    FlagId flag = flagOf(term);
    if (isNegative(term)) {
      return List.of(unit.stream().map(process -> untilFirstRise(process, flag)).toList());
    }
    return unit.stream()
        .flatMap(process -> firstRise(process, flag).stream())
        .map(first -> List.of(downtime.outlasting(first, null)))
        .toList();
  }

  /** As an interval that never ends. */
  private Optional<Interval> firstRise(String process, FlagId flag) {
    int never = Integer.MAX_VALUE;
    return execution.intervals(Set.of(new Fact(process, flag, true))).stream()
        .findFirst()
        .map(
            up ->
                new Interval(
                    process,
                    1,
                    up.from(),
                    never,
                    up.startStep(),
                    never,
                    up.startMicros(),
                    null,
                    null,
                    true,
                    ENDLESS,
                    null,
                    null,
                    false));
  }

  private Interval untilFirstRise(String process, FlagId flag) {
    Interval rise = firstRise(process, flag).orElse(null);
    Long end = rise == null ? null : rise.startMicros();
    if (rise == null && scenario.unfinished().contains(process)) {
      end =
          scenario.steps().stream()
              .filter(step -> step.process().equals(process) && step.wallMicros() != null)
              .map(Step::wallMicros)
              .reduce(Long.MIN_VALUE / 4, Math::max);
    }
    int until = rise == null ? Integer.MAX_VALUE : rise.from();
    int endStep = rise == null ? Integer.MAX_VALUE : rise.startStep();
    return downtime.outlasting(
        new Interval(
            process, 1, 0, until, -1, endStep, null, end, end, true, ENDLESS, null, null, false),
        end);
  }

  private static void choose(
      List<List<List<Interval>>> units,
      int needed,
      List<Interval> chosen,
      List<List<Interval>> into) {
    if (needed <= 0) {
      into.add(chosen);
    } else if (needed <= units.size()) {
      List<List<List<Interval>>> rest = units.subList(1, units.size());
      for (List<Interval> way : units.get(0)) {
        choose(rest, needed - 1, Stream.concat(chosen.stream(), way.stream()).toList(), into);
      }
      choose(rest, needed, chosen, into);
    }
  }

  private static <T> void combine(List<List<T>> lanes, List<T> chosen, Consumer<List<T>> action) {
    if (chosen.size() == lanes.size()) {
      action.accept(chosen);
      return;
    }
    for (T next : lanes.get(chosen.size())) {
      chosen.add(next);
      combine(lanes, chosen, action);
      chosen.remove(chosen.size() - 1);
    }
  }

  private void tryParts(
      Watch level, Map<String, Set<Fact>> parts, List<Interval> once, Consumer<Cut> action) {
    if (!once.stream().allMatch(each -> lastsUntilArmed(each, level))) {
      return;
    }
    Set<String> inCut = new HashSet<>(parts.keySet());
    once.forEach(each -> inCut.add(each.process()));
    UnaryOperator<Interval> duration =
        switch (knowledge) {
          case TRACE, LIVE -> UnaryOperator.identity();
          case CERTAIN -> interval -> kills.asKnown(interval, inCut);
          case POSSIBLE -> interval -> kills.atMost(interval, inCut);
        };
    Watch forOnce = level.withLimits(level.withinMicros(), level.forMicros(), false, null);
    combine(
        parts.values().stream()
            .map(part -> Oracle.candidates(execution, level, part, duration, downtime))
            .toList(),
        new ArrayList<>(),
        plain -> {
          var cut = new Cut(List.copyOf(plain), once);
          if (plain.stream().allMatch(each -> lasts(each, cut.all(), level))
              && once.stream().allMatch(each -> lasts(each, cut.all(), forOnce))) {
            action.accept(cut);
          }
        });
  }

  private boolean lastsUntilArmed(Interval once, Watch level) {
    return once.from() > 0
        || (once.countsFor(level) && downtime.runLastsUntil(level.sinceMicros()));
  }

  private boolean lasts(Interval interval, List<Interval> cut, Watch limits) {
    return !interval.endsTooSoonIn(cut, limits)
        && cut.stream().noneMatch(other -> execution.precedes(interval, other, limits));
  }
}
