package io.cutwatch.oracle;

import io.cutwatch.oracle.Watch.Term;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The right answer to a watch with HOLDS or TWICE, by trying every set of holds. Its other terms
 * name their processes, and its one variable is {@code $k}.
 */
public final class Holding {
  static final String KEY = "$k";
  static final String ALL_KEYS = "*";

  /** So many of these intervals are needed. The term is null for a local part. */
  private record Need(@Nullable Term term, int count, List<Interval> intervals) {}

  private record Pick(int need, Interval interval) {}

  private final Execution execution;
  private final Watch watch;

  public Holding(Execution execution, Watch watch) {
    this.execution = execution;
    this.watch = watch;
  }

  /** Some match of each instance that has one. Its cut has one interval of each process. */
  List<Match> matches() {
    List<Match> matches = new ArrayList<>();
    for (Map<String, String> binding : bindings()) {
      List<Pick> found = new ArrayList<>();
      if (extend(needs(binding), found, 0, 0, any -> true)) {
        var instance = new Fact("", new FlagId("", binding.get("k")), true);
        matches.add(
            new Match(
                Set.of(instance),
                List.of(binding),
                found.stream()
                    .map(Pick::interval)
                    .collect(
                        Collectors.toMap(Interval::process, each -> each, (one, later) -> later))));
      }
    }
    return matches;
  }

  private List<Map<String, String>> bindings() {
    if (watch.terms().stream().noneMatch(term -> KEY.equals(term.key()))) {
      return List.of(Map.of());
    }
    return execution.roster().stream()
        .flatMap(process -> execution.everRaised(process).stream())
        .flatMap(flag -> Stream.ofNullable(flag.key()))
        .distinct()
        .filter(key -> watch.constraints().stream().allMatch(each -> each.allows(Map.of(KEY, key))))
        .map(key -> Map.of("k", key))
        .toList();
  }

  private List<Need> needs(Map<String, String> binding) {
    List<Need> needs = new ArrayList<>();
    Map<String, Set<Fact>> parts = new TreeMap<>();
    for (Term term : watch.terms()) {
      var flag = new FlagId(term.flag(), KEY.equals(term.key()) ? binding.get("k") : term.key());
      List<String> processes = term.processesIn(execution.roster());
      if (term.countsHolds()) {
        boolean endless = term.count() == Term.Count.TWICE;
        Predicate<FlagId> counted =
            ALL_KEYS.equals(term.key())
                ? any -> any.name().equals(flag.name()) && any.key() != null
                : flag::equals;
        needs.add(
            new Need(
                term,
                term.atLeast(),
                processes.stream()
                    .flatMap(process -> execution.holds(process, counted, endless).stream())
                    .filter(hold -> endless || hold.countsFor(watch))
                    .toList()));
      } else {
        processes.forEach(
            process ->
                parts
                    .computeIfAbsent(process, first -> new HashSet<>())
                    .add(new Fact(process, flag, !term.negated())));
      }
    }
    parts
        .values()
        .forEach(
            part ->
                needs.add(
                    new Need(
                        null,
                        1,
                        execution.intervals(part, watch).stream()
                            .filter(each -> each.countsFor(watch))
                            .toList())));
    return needs;
  }

  private boolean extend(
      List<Need> needs, List<Pick> picks, int need, int from, Predicate<List<Pick>> wanted) {
    if (need == needs.size()) {
      return wanted.test(picks);
    }
    if (picks.stream().filter(pick -> pick.need == need).count() == needs.get(need).count) {
      return extend(needs, picks, need + 1, 0, wanted);
    }
    List<Interval> intervals = needs.get(need).intervals;
    for (int i = from; i < intervals.size(); i++) {
      Interval next = intervals.get(i);
      picks.add(new Pick(need, next));
      if (picks.stream().allMatch(pick -> overlap(pick.interval, next))
          && extend(needs, picks, need, i + 1, wanted)) {
        return true;
      }
      picks.remove(picks.size() - 1);
    }
    return false;
  }

  private boolean overlap(Interval one, Interval other) {
    return !endedBefore(one, other)
        && !endedBefore(other, one)
        && !one.endsTooLongBefore(other, watch)
        && !other.endsTooLongBefore(one, watch);
  }

  private boolean endedBefore(Interval one, Interval other) {
    return execution.clock(other, one.process()) >= one.until();
  }

  /** What a report says of a hold of this flag, or with none of a local part. */
  public record Entry(Claim claim, long from, @Nullable String flag, boolean numberIsBound) {}

  /**
   * @throws AssertionError unless the cut is a match that no other precedes, with true numbers and
   *     clocks
   */
  public void confirm(Map<String, String> binding, List<Entry> cut) {
    List<Need> needs = needs(binding);
    List<Pick> match = new ArrayList<>();
    List<Need> named =
        only(
            needs,
            pick ->
                cut.stream().anyMatch(entry -> names(entry, needs.get(pick.need), pick.interval)));
    require(extend(named, match, 0, 0, any -> true) && match.size() == cut.size(), "no match", cut);
    for (Pick pick : match) {
      Term term = needs.get(pick.need).term;
      long until =
          term != null && term.count() == Term.Count.TWICE
              ? Math.max(pick.interval.until(), highestBound(cut, pick.interval.process()) + 1)
              : pick.interval.until();
      cut.stream()
          .filter(entry -> names(entry, needs.get(pick.need), pick.interval))
          .forEach(entry -> confirm(entry, pick.interval, until, cut));
    }
    List<Need> noLater =
        only(
            needs,
            pick ->
                match.stream()
                    .anyMatch(own -> own.equals(pick) || endedBefore(pick.interval, own.interval)));
    List<Pick> earlier = new ArrayList<>();
    boolean isPreceded = extend(noLater, earlier, 0, 0, other -> !other.equals(match));
    require(!isPreceded, "it is preceded by " + earlier, cut);
  }

  /** A hold that never ends outlasts a bound, even one above its process's last event. */
  private static long highestBound(List<Entry> cut, String process) {
    return cut.stream()
        .filter(entry -> entry.claim.clockIsBound())
        .mapToLong(entry -> entry.claim.clock().getOrDefault(process, 0L))
        .max()
        .orElse(0);
  }

  private void confirm(Entry entry, Interval truth, long until, List<Entry> cut) {
    Claim claim = entry.claim;
    require(
        entry.numberIsBound
            ? claim.interval() <= truth.number()
            : claim.interval() == truth.number(),
        "wrong number for " + truth,
        cut);
    require(
        claim.open()
            ? claim.until() > truth.from() && claim.until() <= until
            : !truth.isOpen() && claim.until() == truth.until(),
        "wrong until for " + truth,
        cut);
    for (Entry other : cut) {
      long claimed = claim.clock().getOrDefault(other.claim.process(), 0L);
      int exact = execution.clock(truth, other.claim.process());
      require(
          (claim.clockIsBound() ? claimed >= exact : claimed == exact)
              && claimed < other.claim.until(),
          "wrong clock for " + truth,
          cut);
    }
  }

  private static boolean names(Entry entry, Need need, Interval interval) {
    return entry.claim.process().equals(interval.process())
        && entry.from == interval.from()
        && Objects.equals(entry.flag, need.term == null ? null : need.term.flag());
  }

  private static List<Need> only(List<Need> needs, Predicate<Pick> kept) {
    return IntStream.range(0, needs.size())
        .mapToObj(
            i ->
                new Need(
                    needs.get(i).term,
                    needs.get(i).count,
                    needs.get(i).intervals.stream()
                        .filter(each -> kept.test(new Pick(i, each)))
                        .toList()))
        .toList();
  }

  private void require(boolean right, String fault, List<Entry> cut) {
    if (!right) {
      throw new AssertionError(fault + ": " + watch.name() + " reported " + cut);
    }
  }
}
