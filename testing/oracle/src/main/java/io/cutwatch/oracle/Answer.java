package io.cutwatch.oracle;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The right answer to one watch, and the judge of what a debugger reports for it. */
public final class Answer {
  /** The intervals of a part that count for the watch, in an instance over these processes. */
  interface Candidates {
    List<Interval> of(Set<Fact> part, Set<String> processes);
  }

  private final Candidates candidates;
  private final Execution execution;
  private final Watch watch;
  private final List<Match> matches;

  /** Under a comparison between processes, an instance's further matches that no other precedes. */
  private final Map<Set<Fact>, List<Match>> alternatives;

  private final boolean whole;
  private final Map<Map<String, String>, Match> byBinding = new HashMap<>();

  Answer(
      Execution execution,
      Watch watch,
      List<Match> matches,
      List<Match> alternatives,
      boolean whole,
      Candidates candidates) {
    this.candidates = candidates;
    this.execution = execution;
    this.watch = watch;
    this.matches = matches;
    this.whole = whole;
    this.alternatives = alternatives.stream().collect(Collectors.groupingBy(Match::instance));
    matches.forEach(match -> match.bindings().forEach(binding -> byBinding.put(binding, match)));
  }

  public Execution execution() {
    return execution;
  }

  public Watch watch() {
    return watch;
  }

  public List<Match> matches() {
    return matches;
  }

  /** The intervals that count on one process of a match's instance. */
  public List<Interval> candidates(Match match, String process) {
    return candidates.of(match.part(process), match.cut().keySet());
  }

  /** A match of the same instance that has one of each of these lists. */
  public Optional<List<Interval>> matchAmong(Match like, List<List<Interval>> intervals) {
    return Pairs.leastMatches(
            execution, like.instance(), intervals, watch, new ClockSearch(execution))
        .stream()
        .findFirst();
  }

  /**
   * For a match of another answer: those of these processes whose interval in it is open and, as
   * this answer times the same intervals, has yet to last long enough.
   */
  public List<String> tooShortSoFar(Match match, Set<String> processes) {
    List<Interval> cut = match.cut().values().stream().map(each -> timedHere(match, each)).toList();
    return cut.stream()
        .filter(own -> own.isOpen() && processes.contains(own.process()))
        .filter(
            own ->
                own.endsTooSoonIn(cut, watch)
                    || cut.stream().anyMatch(other -> own.endsTooLongBefore(other, watch)))
        .map(Interval::process)
        .toList();
  }

  private Interval timedHere(Match match, Interval interval) {
    return candidates(match, interval.process()).stream()
        .filter(own -> own.number() == interval.number())
        .filter(own -> own.gaugesDied() == interval.gaugesDied())
        .findAny()
        .orElse(interval);
  }

  /** The verdict once all of the scenario has been checked. */
  public Verdict verdict() {
    if (!matches.isEmpty()) {
      return Verdict.DETECTED;
    }
    return whole ? Verdict.NEVER_HELD : Verdict.INCOMPLETE;
  }

  /**
   * The match of the instance that the bindings give.
   *
   * @throws AssertionError if it has none
   */
  public Match matchOf(Map<String, String> bindings) {
    Match match = byBinding.get(bindings);
    if (match == null) {
      throw new AssertionError("false alarm: " + watch.name() + " " + bindings + " has no match");
    }
    return match;
  }

  /**
   * The same, but of several that no other precedes, the one with these numbers if there is one.
   */
  public Match matchOf(Map<String, String> bindings, List<Claim> cut) {
    Match first = matchOf(bindings);
    Map<String, Long> numbers =
        cut.stream().collect(Collectors.toMap(Claim::process, Claim::interval, Math::max));
    return alternatives.getOrDefault(first.instance(), List.of()).stream()
        .filter(
            each ->
                each.cut().values().stream()
                    .allMatch(own -> numbers.getOrDefault(own.process(), 0L) == own.number()))
        .findAny()
        .orElse(first);
  }

  /**
   * Judges a detection, made at any moment of the run, and returns the match that it reports.
   *
   * @throws AssertionError unless it is the earliest match, with true clocks that prove it
   */
  public Match confirm(Map<String, String> bindings, List<Claim> cut) {
    Match match = matchOf(bindings, cut);
    return confirm(match, cut, claim -> List.of(requireNonNull(match.cut().get(claim.process()))));
  }

  /** As {@link #confirm(Map, List)}, for a cut that shows only the join of its clocks. */
  public Match confirm(Map<String, String> bindings, List<Claim> cut, Map<String, Long> join) {
    Match match = matchOf(bindings);
    boolean bound = cut.stream().anyMatch(Claim::clockIsBound);
    List<Claim> joined =
        cut.stream()
            .map(c -> new Claim(c.process(), c.interval(), c.until(), c.open(), join, bound))
            .toList();
    // The join is checked once, with the first claim.
    return confirm(
        match,
        joined,
        claim -> claim.process().equals(cut.get(0).process()) ? match.cut().values() : List.of());
  }

  private Match confirm(
      Match match, List<Claim> cut, Function<Claim, Collection<Interval>> startsBehindClock) {
    Set<String> processes = cut.stream().map(Claim::process).collect(Collectors.toSet());
    Optional<String> fault =
        processes.size() == cut.size() && processes.equals(match.cut().keySet())
            ? cut.stream()
                .flatMap(
                    claim -> faultIn(claim, startsBehindClock.apply(claim), cut, match).stream())
                .findFirst()
            : Optional.of("wrong processes");
    if (fault.isPresent()) {
      throw new AssertionError(
          fault.get() + ": " + watch.name() + " reported " + cut + ", expected " + match);
    }
    return match;
  }

  private Optional<String> faultIn(
      Claim claim, Collection<Interval> starts, List<Claim> cut, Match match) {
    Interval truth = requireNonNull(match.cut().get(claim.process()));
    if (claim.interval() != truth.number()) {
      return Optional.of("not the earliest match");
    }
    if (claim.open()
        ? claim.until() <= truth.from() || claim.until() > truth.until()
        : truth.isOpen() || claim.until() != truth.until()) {
      return Optional.of("wrong until for " + claim.process());
    }
    if (!match.cut().keySet().containsAll(claim.clock().keySet())) {
      return Optional.of("a clock names a process outside the cut");
    }
    for (Claim other : starts.isEmpty() ? List.<Claim>of() : cut) {
      long claimed = claim.clock().getOrDefault(other.process(), 0L);
      int exact =
          starts.stream()
              .mapToInt(start -> execution.clock(start, other.process()))
              .max()
              .orElseThrow();
      if (claim.clockIsBound() ? claimed < exact : claimed != exact) {
        return Optional.of(
            "clock of " + claim.process() + " should have " + other.process() + "=" + exact);
      }
      if (claimed >= other.until()) {
        return Optional.of("the clocks do not prove the match");
      }
    }
    return Optional.empty();
  }
}
