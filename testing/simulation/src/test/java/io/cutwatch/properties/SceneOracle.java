package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Detection;
import io.cutwatch.oracle.Answer;
import io.cutwatch.oracle.Counting;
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

/** Says which instances of a watch of any form must match, and which may. */
record SceneOracle(Scenario scenario, Staging staging) {
  private record Instances(Collection<Object> found, Collection<Object> right) {}

  /** The oracle knows no shared name, and of holds no outage or kill. */
  boolean knows(Watch watch) {
    return staging.aliases().isEmpty()
        && !(watch.hasHolds() && (staging.killed() || Runs.findsOutages(watch)));
  }

  void allows(Watch watch, Collection<Detection> found) {
    Instances each = instances(watch, found, staging.killed() ? Oracle::possibleAnswers : exact());
    assertThat(each.right).as("those that %s may find", watch.name()).containsAll(each.found);
  }

  /** Each is the earliest match, with true numbers and clocks. A count has no earliest. */
  void confirms(Watch watch, Collection<Detection> found, Recording recording) {
    if (!staging.killed() && (watch.hasHolds() || !Crossings.counts(watch))) {
      found.forEach(new Judge(new Scenario(scenario.steps(), List.of(watch)), recording)::detected);
    }
  }

  void asksNoMore(Watch watch, Collection<Detection> found) {
    Instances each = instances(watch, found, staging.killed() ? Oracle::certainAnswers : exact());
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

  private Function<Scenario, Map<String, Answer>> exact() {
    return staging.live() ? Oracle::liveAnswers : Oracle::answers;
  }

  private Instances instances(
      Watch watch, Collection<Detection> found, Function<Scenario, Map<String, Answer>> oracle) {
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
