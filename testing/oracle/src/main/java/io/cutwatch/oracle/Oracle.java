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
  private Oracle() {}

  /** By full vector clocks. */
  public static Map<String, Answer> answers(Scenario scenario) {
    Execution execution = new Execution(scenario);
    return answers(scenario, execution, new ClockSearch(execution));
  }

  /** By visiting every consistent cut, for scenarios of the {@link Shape#TINY} shape. */
  public static Map<String, Answer> answersByBruteForce(Scenario scenario) {
    return answers(scenario, new Execution(scenario), new CutSearch(scenario));
  }

  private static Map<String, Answer> answers(
      Scenario scenario, Execution execution, Search search) {
    boolean whole = scenario.unfinished().isEmpty();
    Map<String, Answer> answers = new LinkedHashMap<>();
    for (Watch watch : scenario.watches()) {
      List<Match> matches = new ArrayList<>();
      Instances.of(execution, watch)
          .forEach(
              (facts, bindings) ->
                  search
                      .earliest(candidates(execution, watch, facts), watch)
                      .ifPresent(cut -> matches.add(new Match(facts, bindings, byProcess(cut)))));
      answers.put(watch.name(), new Answer(execution, watch, matches, whole));
    }
    return answers;
  }

  private static List<List<Interval>> candidates(
      Execution execution, Watch watch, Set<Fact> facts) {
    return facts.stream()
        .collect(Collectors.groupingBy(Fact::process, Collectors.toSet()))
        .values()
        .stream()
        .map(part -> execution.intervals(part).stream().filter(i -> i.countsFor(watch)).toList())
        .toList();
  }

  private static Map<String, Interval> byProcess(List<Interval> cut) {
    Map<String, Interval> byProcess = new TreeMap<>();
    cut.forEach(interval -> byProcess.put(interval.process(), interval));
    return byProcess;
  }
}
