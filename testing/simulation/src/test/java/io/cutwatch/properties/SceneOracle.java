package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Detection;
import io.cutwatch.oracle.Answer;
import io.cutwatch.oracle.Counting;
import io.cutwatch.oracle.OnceOracle;
import io.cutwatch.oracle.OnceOracle.Knowledge;
import io.cutwatch.oracle.Oracle;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Says which instances of a watch of any form must match, and which may. */
record SceneOracle(Scenario scenario, Staging staging) {
  private record Instances(Collection<Object> found, Collection<Object> right) {}

  /** The oracle knows shared names only with ONCE, and of holds no outage or kill. */
  boolean knows(Watch watch) {
    return (staging.aliases().isEmpty() || watch.hasOnce())
        && !(watch.hasHolds() && (staging.killed() || Runs.findsOutages(watch)));
  }

  void allows(Watch watch, Collection<Detection> found) {
    Instances each = instances(watch, found, staging.killed() ? Knowledge.POSSIBLE : exact());
    assertThat(each.right).as("those that %s may find", watch.name()).containsAll(each.found);
  }

  /** Each is the earliest match, with true numbers and clocks. A count has no earliest. */
  void confirms(Watch watch, Collection<Detection> found, Recording recording) {
    if (watch.hasOnce()) {
      confirmsLocalParts(watch, found);
    } else if (!staging.killed() && (watch.hasHolds() || !Crossings.counts(watch))) {
      found.forEach(new Judge(new Scenario(scenario.steps(), List.of(watch)), recording)::detected);
    }
  }

  private void confirmsLocalParts(Watch watch, Collection<Detection> found) {
    if (staging.killed() || !staging.aliases().isEmpty() || Crossings.counts(watch)) {
      return;
    }
    var earliest = OnceOracle.matches(scenario, watch, staging::nameOf, exact());
    for (Detection each : found) {
      assertThat(
              each.cut().stream()
                  .filter(entry -> entry.once() == null)
                  .collect(
                      Collectors.toMap(
                          entry ->
                              (entry.standsInGroup() ? OnceOracle.IN_GROUP : "") + entry.process(),
                          entry -> (int) entry.interval())))
          .as("the local parts of %s", each)
          .isEqualTo(earliest.get(WithOnce.instanceOf(watch, each)));
    }
  }

  void asksNoMore(Watch watch, Collection<Detection> found) {
    Instances each = instances(watch, found, staging.killed() ? Knowledge.CERTAIN : exact());
    assertThat(each.found).as("those that %s found", watch.name()).containsAll(each.right);
  }

  /** Whatever had matched by this time is due to an arming that ended then. */
  void asksNoMoreUntil(long micros, Watch watch, Collection<Detection> found) {
    List<Step> steps = new ArrayList<>();
    Map<String, Step> last = new HashMap<>();
    for (Step step : scenario.steps()) {
      Step before = last.remove(step.process());
      if (step.wallMicros() <= micros) {
        steps.add(step);
        last.put(step.process(), step);
      } else if (before != null && step.op() instanceof Step.Restart) {
        steps.add(new Step(step.process(), new Step.End(), before.wallMicros()));
      }
    }
    var prefix = new Scenario(steps, List.of());
    if (staging.live() && !staging.killed() && prefix.roster().equals(scenario.roster())) {
      new SceneOracle(prefix, staging).asksNoMore(watch, found);
    }
  }

  private Knowledge exact() {
    return staging.live() ? Knowledge.LIVE : Knowledge.TRACE;
  }

  private Instances instances(Watch watch, Collection<Detection> found, Knowledge knowledge) {
    if (watch.hasOnce()) {
      return new Instances(
          found.stream().<Object>map(each -> WithOnce.instanceOf(watch, each)).toList(),
          List.copyOf(OnceOracle.matches(scenario, watch, staging::nameOf, knowledge).keySet()));
    }
    Function<Scenario, Map<String, Answer>> oracle =
        switch (knowledge) {
          case TRACE -> Oracle::answers;
          case LIVE -> Oracle::liveAnswers;
          case CERTAIN -> Oracle::certainAnswers;
          case POSSIBLE -> Oracle::possibleAnswers;
        };
    if (watch.hasHolds()) {
      Answer answer =
          oracle.apply(new Scenario(scenario.steps(), List.of(watch))).get(watch.name());
      return new Instances(
          found.stream().<Object>map(Detection::bindings).toList(),
          answer.matches().stream().<Object>map(match -> match.bindings().get(0)).toList());
    }
    var answer = new Counting(scenario, watch, oracle);
    return new Instances(
        found.stream().<Object>map(each -> answer.instanceOf(each.bindings())).toList(),
        List.copyOf(answer.instances()));
  }
}
