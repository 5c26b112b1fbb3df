package io.cutwatch.oracle;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The right answers to a scenario's watches, by name. */
public final class Oracle {
  /** Says how long an interval lasts on the wall clock, in an instance over these processes. */
  private interface Duration {
    Interval of(Interval interval, Set<String> processes);
  }

  private Oracle() {}

  /** By full vector clocks. */
  public static Map<String, Answer> answers(Scenario scenario) {
    Execution execution = new Execution(scenario);
    return answers(scenario, execution, new ClockSearch(execution), (interval, cut) -> interval);
  }

  /** For a live run whose processes are all {@link Kills killed}, by what is known of them. */
  public static Map<String, Answer> certainAnswers(Scenario scenario) {
    Execution execution = new Execution(scenario);
    Kills kills = new Kills(scenario, execution);
    return answers(scenario, execution, new ClockSearch(execution), kills::asKnown);
  }

  /** The same, had each process that died unseen lived on as long as it may have. */
  public static Map<String, Answer> possibleAnswers(Scenario scenario) {
    Execution execution = new Execution(scenario);
    Kills kills = new Kills(scenario, execution);
    return answers(scenario, execution, new ClockSearch(execution), kills::atMost);
  }

  /** The intervals of a certain match, had their processes lived on as long as they may have. */
  public static List<Interval> atLongest(Scenario scenario, Execution execution, Match match) {
    Kills kills = new Kills(scenario, execution);
    return match.cut().values().stream().map(i -> kills.atMost(i, match.cut().keySet())).toList();
  }

  /** By visiting every consistent cut, for scenarios of the {@link Shape#TINY} shape. */
  public static Map<String, Answer> answersByBruteForce(Scenario scenario) {
    return answers(
        scenario, new Execution(scenario), new CutSearch(scenario), (interval, cut) -> interval);
  }

  private static Map<String, Answer> answers(
      Scenario scenario, Execution execution, Search search, Duration duration) {
    boolean whole = scenario.unfinished().isEmpty();
    Map<String, Answer> answers = new LinkedHashMap<>();
    for (Watch watch : scenario.watches()) {
      List<Match> matches = new ArrayList<>();
      Instances.of(execution, watch)
          .forEach(
              (facts, bindings) ->
                  search
                      .earliest(candidates(execution, watch, facts, duration), watch)
                      .ifPresent(cut -> matches.add(new Match(facts, bindings, byProcess(cut)))));
      answers.put(watch.name(), new Answer(execution, watch, matches, whole));
    }
    return answers;
  }

  private static List<List<Interval>> candidates(
      Execution execution, Watch watch, Set<Fact> facts, Duration duration) {
    Set<String> processes = facts.stream().map(Fact::process).collect(Collectors.toSet());
    return facts.stream()
        .collect(Collectors.groupingBy(Fact::process, Collectors.toSet()))
        .values()
        .stream()
        .map(
            part ->
                execution.intervals(part).stream()
                    .map(i -> duration.of(i, processes))
                    .filter(i -> i.countsFor(watch))
                    .toList())
        .toList();
  }

  private static Map<String, Interval> byProcess(List<Interval> cut) {
    Map<String, Interval> byProcess = new TreeMap<>();
    cut.forEach(interval -> byProcess.put(interval.process(), interval));
    return byProcess;
  }
}
