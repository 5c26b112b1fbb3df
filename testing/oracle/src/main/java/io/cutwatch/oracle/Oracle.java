package io.cutwatch.oracle;

import io.cutwatch.oracle.Downtime.Deaths;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The right answers to a scenario's watches, by name. */
public final class Oracle {
  /** Says how long an interval lasts on the wall clock, in an instance over these processes. */
  private interface Duration {
    Interval of(Interval interval, Set<String> processes);
  }

  private Oracle() {}

  /** By full vector clocks. */
  public static Map<String, Answer> answers(Scenario scenario) {
    return answers(scenario, UnaryOperator.identity());
  }

  /** The same where some processes share a name, though the watches tell them apart. */
  public static Map<String, Answer> answers(Scenario scenario, UnaryOperator<String> nameOf) {
    Execution execution = new Execution(scenario);
    var downtime = new Downtime(scenario, execution, nameOf, Deaths.EXACT);
    return answers(
        scenario, execution, new ClockSearch(execution), (interval, cut) -> interval, downtime);
  }

  /**
   * For a live run. Unlike in a trace, a process whose history is unfinished may have died since it
   * was last seen, so WHILE ALIVE counts its life only until then.
   */
  public static Map<String, Answer> liveAnswers(Scenario scenario) {
    Execution seen = new Execution(scenario);
    scenario.unfinished().forEach(seen::loseSightOf);
    var downtime = new Downtime(scenario, seen, UnaryOperator.identity(), Deaths.EXACT);
    return answers(scenario, seen, new ClockSearch(seen), (interval, cut) -> interval, downtime);
  }

  /** For a live run whose processes are all {@link Kills killed}, by what is known of them. */
  public static Map<String, Answer> certainAnswers(Scenario scenario) {
    Execution execution = new Execution(scenario);
    Kills kills = new Kills(scenario, execution);
    var downtime = new Downtime(scenario, execution, UnaryOperator.identity(), Deaths.AGAINST);
    return answers(scenario, execution, new ClockSearch(execution), kills::asKnown, downtime);
  }

  /** The same, had each process that died unseen lived on as long as it may have. */
  public static Map<String, Answer> possibleAnswers(Scenario scenario) {
    Execution execution = new Execution(scenario);
    Kills kills = new Kills(scenario, execution);
    var downtime = new Downtime(scenario, execution, UnaryOperator.identity(), Deaths.IN_FAVOUR);
    return answers(scenario, execution, new ClockSearch(execution), kills::atMost, downtime);
  }

  /** The intervals of a certain match, had their processes lived on as long as they may have. */
  public static List<Interval> atLongest(Scenario scenario, Execution execution, Match match) {
    Kills kills = new Kills(scenario, execution);
    return match.cut().values().stream()
        .map(i -> i.uptime() == null ? kills.atMost(i, match.cut().keySet()) : i)
        .toList();
  }

  /** By visiting every consistent cut, for scenarios of the {@link Shape#TINY} shape. */
  public static Map<String, Answer> answersByBruteForce(Scenario scenario) {
    Execution execution = new Execution(scenario);
    var downtime = new Downtime(scenario, execution, UnaryOperator.identity(), Deaths.EXACT);
    return answers(
        scenario, execution, new CutSearch(scenario), (interval, cut) -> interval, downtime);
  }

  private static Map<String, Answer> answers(
      Scenario scenario, Execution execution, Search search, Duration duration, Downtime downtime) {
    boolean whole = scenario.unfinished().isEmpty();
    Map<String, Answer> answers = new LinkedHashMap<>();
    for (Watch watch : scenario.watches()) {
      List<Match> matches = new ArrayList<>();
      Answer.Candidates candidates =
          (part, processes) ->
              candidates(
                  execution, watch, part, interval -> duration.of(interval, processes), downtime);
      if (watch.hasHolds()) {
        answers.put(
            watch.name(),
            new Answer(
                execution,
                watch,
                new Holding(execution, watch).matches(),
                List.of(),
                whole,
                candidates));
        continue;
      }
      List<Match> alternatives = new ArrayList<>();
      Instances.of(execution, watch)
          .forEach(
              (facts, bindings) -> {
                List<Match> least =
                    Pairs.leastMatches(
                            execution, facts, ofEachPart(facts, candidates), watch, search)
                        .stream()
                        .map(cut -> new Match(facts, bindings, byProcess(cut)))
                        .toList();
                least.stream().limit(1).forEach(matches::add);
                least.stream().skip(1).forEach(alternatives::add);
              });
      answers.put(
          watch.name(), new Answer(execution, watch, matches, alternatives, whole, candidates));
    }
    return answers;
  }

  private static List<List<Interval>> ofEachPart(Set<Fact> facts, Answer.Candidates candidates) {
    Map<String, Set<Fact>> parts =
        facts.stream().collect(Collectors.groupingBy(Fact::process, Collectors.toSet()));
    return parts.values().stream().map(part -> candidates.of(part, parts.keySet())).toList();
  }

  static List<Interval> candidates(
      Execution execution,
      Watch watch,
      Set<Fact> part,
      UnaryOperator<Interval> duration,
      Downtime downtime) {
    Stream<Interval> all =
        Downtime.applies(watch, part)
            ? downtime.intervals(part).stream()
                .filter(any -> downtime.runLastsUntil(watch.sinceMicros()))
            : execution.intervals(part, watch).stream().map(duration);
    return all.filter(interval -> interval.countsFor(watch)).toList();
  }

  private static Map<String, Interval> byProcess(List<Interval> cut) {
    Map<String, Interval> byProcess = new TreeMap<>();
    cut.forEach(interval -> byProcess.put(interval.process(), interval));
    return byProcess;
  }
}
