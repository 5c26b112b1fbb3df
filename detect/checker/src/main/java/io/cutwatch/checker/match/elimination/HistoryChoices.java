package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.derived.FlagsOnly;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.results.RunGaps;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.model.Gap;
import io.cutwatch.watch.AllBut;
import io.cutwatch.watch.AtLeast;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.FailedRule;
import io.cutwatch.watch.Glob;
import io.cutwatch.watch.RosterCheck;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.UnmatchedPattern;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Chooses histories for the processes that a condition names. There is one cast unless several
 * histories share a name; then each combination is checked. Beyond a limit, or with AT LEAST, one
 * empty cast leaves the choice to a {@code Sweep}.
 */
public final class HistoryChoices {
  private static final int MAX_CASTS = 64;

  private final List<List<Timeline>> casts = new ArrayList<>();
  private final List<Gap> gaps = new ArrayList<>();
  private final Set<String> named;
  private final List<String> flagsUndeclared;

  /** The named processes that had yet to appear, and how many of the first have since. */
  private final List<String> absent;

  private int appeared;
  private final boolean awaitsProcess;
  private final boolean lacksProcess;
  private final String waitingFor;
  private final RunIndex run;
  private final Condition condition;
  private int processCount;
  private final int flagCount;
  private final long factsVersion;

  public HistoryChoices(RunIndex run, Condition condition) {
    this.run = run;
    processCount = run.opened().size();
    flagCount = run.flagNames().declarations();
    factsVersion = run.facts().version();
    List<Term> terms = FlagsOnly.recorded(condition).terms();
    List<String> names = namedBy(terms);
    List<String> undeclared =
        terms.stream()
            .filter(term -> !run.flagNames().isDeclared(term.flag(), term.key() != null))
            .map(this::describeUndeclared)
            .distinct()
            .toList();
    flagsUndeclared = undeclared;
    List<Term> unmatched = terms.stream().filter(this::matchesNobody).toList();
    if (run.facts().roster() != null) {
      unmatched.forEach(
          term ->
              addGap(
                  RosterCheck.alwaysHolds(term, Objects.requireNonNull(run.roster()))
                      .orElse("the roster has no process for " + term)));
      Stream.concat(
              condition.globsOfProcessVariables(),
              terms.stream()
                  .flatMap(
                      t ->
                          Stream.ofNullable(
                              t.process() instanceof AtLeast some ? some.glob() : null)))
          .filter(glob -> !run.rosterIndex().matchesAny(glob))
          .forEach(glob -> addGap("the roster has no process for " + glob));
    }
    named = Set.copyOf(names);
    this.condition = condition;
    lacksProcess = !unmatched.isEmpty();
    absent = names.stream().filter(name -> run.named(name).isEmpty()).toList();
    awaitsProcess = undeclared.isEmpty() && !absent.isEmpty();
    if (!undeclared.isEmpty()) {
      waitingFor = "a process to declare " + undeclared.get(0);
    } else if (awaitsProcess) {
      waitingFor = "a process to appear";
    } else if (!unmatched.isEmpty()) {
      waitingFor = "the roster";
    } else {
      waitingFor = "";
      List<Term> cast = terms.stream().filter(term -> !term.isUnderOnce()).toList();
      combine(condition.hasOnce() ? namedBy(cast) : names, cast.stream().anyMatch(Term::counts));
    }
  }

  private List<String> namedBy(List<Term> terms) {
    return terms.stream()
        .flatMap(t -> run.namedBy(t.process()).stream())
        .distinct()
        .sorted()
        .toList();
  }

  private String describeUndeclared(Term term) {
    String flag = term.flag();
    boolean keyed = term.key() != null;
    String shape = keyed ? " with keys" : " without a key";
    return (HistoryFormat.isGaugeFlag(flag) ? "the gauge " : "the flag ")
        + HistoryFormat.shownName(flag)
        + (run.flagNames().isDeclared(flag, !keyed) ? shape : "");
  }

  private boolean matchesNobody(Term term) {
    Set<String> roster = Objects.requireNonNullElse(run.roster(), Set.of());
    if (term.process() instanceof AllBut most) {
      return most.needs(roster) <= 0;
    }
    return term.process() instanceof Glob glob
        ? !run.rosterIndex().matchesAny(glob)
        : run.namedBy(term.process()).stream()
            .anyMatch(name -> run.named(name).isEmpty() && !roster.contains(name));
  }

  public static boolean hasTooManyCasts(RunIndex run, List<String> names) {
    return countCasts(run, names) > MAX_CASTS;
  }

  private static long countCasts(RunIndex run, List<String> names) {
    long count = 1;
    for (String name : names) {
      count = Math.min(MAX_CASTS + 1, count * run.named(name).size());
    }
    return count;
  }

  private void combine(List<String> names, boolean counts) {
    long count = countCasts(run, names);
    boolean needsCasts =
        condition.hasOnce() || condition.terms().stream().anyMatch(Term::comparesProcesses);
    if (count > MAX_CASTS && needsCasts) {
      gaps.add(WatchContext.UNREPORTED_NAMESAKES);
    } else if (counts || count > MAX_CASTS) {
      casts.add(List.of());
      return;
    }
    for (int number = 0; number < count; number++) {
      List<Timeline> cast = new ArrayList<>();
      int rest = number;
      for (String name : names) {
        List<Timeline> choices = run.named(name);
        cast.add(choices.get(rest % choices.size()));
        rest /= choices.size();
      }
      casts.add(cast);
    }
  }

  private void addGap(String reason) {
    gaps.add(Gap.late(Gap.WHOLE_RUN, reason));
  }

  /** Takes note of new processes, at a cost that follows how many they are and not the roster. */
  public boolean isOutdated() {
    boolean mayHaveFlag = !flagsUndeclared.isEmpty() && flagCount != run.flagNames().declarations();
    if (mayHaveFlag || factsVersion != run.facts().version()) {
      return true;
    }
    boolean matters = processCount == 0 && !run.opened().isEmpty();
    for (; processCount < run.opened().size(); processCount++) {
      boolean isNamed = named.contains(run.opened().get(processCount).process());
      matters |= isNamed && (absent.isEmpty() || lacksProcess);
    }
    while (appeared < absent.size() && !run.named(absent.get(appeared)).isEmpty()) {
      matters |= ++appeared == absent.size();
    }
    return matters;
  }

  /** None while the watch must wait: for its flags, its processes or the roster. */
  public List<List<Timeline>> casts() {
    return casts;
  }

  /** Once there are any casts: the first history of each name. */
  public List<Timeline> firstCast() {
    return named.stream().sorted().map(name -> run.named(name).get(0)).toList();
  }

  /** Empty once the watch can be checked. */
  public String waitingFor() {
    return awaitsProcess ? "process " + absent.get(appeared) + " to appear" : waitingFor;
  }

  /** What keeps this watch, though not the run as a whole, from ending never held. */
  public List<Gap> gaps(RunGaps runGaps) {
    List<Gap> all = new ArrayList<>(ofNames(runGaps));
    impossibleCount().ifPresent(reason -> all.add(Gap.late(Gap.WHOLE_RUN, reason)));
    for (Term term : condition.terms()) {
      Gap gap = Gap.late(Gap.WHOLE_RUN, UnmatchedPattern.neededBy(term).gapReason(term.flag()));
      if (run.flagNames().isDeclared(UnmatchedPattern.marker(term), false) && !all.contains(gap)) {
        all.add(gap);
      }
    }
    all.addAll(FailedRule.gaps(condition, marker -> run.flagNames().isDeclared(marker, false)));
    return all;
  }

  /** Until every history is here, another may turn out to be a namesake's. */
  private Optional<String> impossibleCount() {
    Set<String> roster = run.roster();
    if (roster == null
        || !gaps.isEmpty()
        || !run.hasEveryList()
        || run.opened().size() < run.all().size()
        || condition.terms().stream().noneMatch(term -> term.process() instanceof AtLeast)) {
      return Optional.empty();
    }
    List<String> histories = run.opened().stream().map(Timeline::process).toList();
    return RosterCheck.impossibleCount(condition, RosterCheck.processes(roster, histories));
  }

  private List<Gap> ofNames(RunGaps runGaps) {
    // With all history lost, nothing is known of any flag, and the run's gaps say why.
    if (flagsUndeclared.isEmpty() || (runGaps.someAreLost() && run.opened().isEmpty())) {
      return gaps;
    }
    String doubt = runGaps.mayHideADeclaration() ? ", but some history is missing" : "";
    return Stream.concat(
            flagsUndeclared.stream()
                .map(flag -> Gap.late(Gap.WHOLE_RUN, "no process has declared " + flag + doubt)),
            gaps.stream())
        .toList();
  }
}
