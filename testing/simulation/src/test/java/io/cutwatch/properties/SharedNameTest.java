package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.oracle.Answer;
import io.cutwatch.oracle.Oracle;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Scenarios;
import io.cutwatch.oracle.Shape;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.oracle.Watch.Term;
import io.cutwatch.probe.StampKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Two processes open their probes under one name. */
@Tag("slow")
class SharedNameTest {
  private static final String NAME = "a";
  private static final String NAMESAKE = "b";

  private static final Faults SHARED_NAME =
      new Faults() {
        @Override
        public Set<Fault> before(Step step) {
          return Set.of();
        }

        @Override
        public String nameOf(String process) {
          return process.equals(NAMESAKE) ? NAME : process;
        }
      };

  @ParameterizedTest
  @EnumSource
  void thereIsNoFalseAlarmAndNoFalseNeverHeld(StampKind kind) {
    for (Shape shape : List.of(Shape.TINY, Shape.SMALL)) {
      Seeds.check(
          200,
          seed -> Timed.generate(seed, shape),
          (scenario, seed) -> check(scenario, kind, seed));
    }
  }

  @ParameterizedTest
  @EnumSource
  void aNameIsDownOnlyWhileNeitherLives(StampKind kind) {
    for (Shape shape : List.of(Shape.TINY, Shape.SMALL)) {
      Seeds.check(
          300,
          seed -> WithOutages.of(Scenarios.generate(seed, shape), seed),
          (scenario, seed) -> {
            if (!opensUntimed(NAME, scenario) || !opensUntimed(NAMESAKE, scenario)) {
              check(scenario, kind, seed);
            }
          });
    }
  }

  /** Of two such processes, nothing says which came first. */
  private static boolean opensUntimed(String process, Scenario scenario) {
    return scenario.steps().stream()
        .filter(step -> step.process().equals(process))
        .limit(1)
        .anyMatch(step -> step.op() instanceof Step.Restart);
  }

  private static void check(Scenario generated, StampKind kind, long seed) {
    if (!generated.roster().containsAll(List.of(NAME, NAMESAKE))) {
      return;
    }
    List<String> roster =
        generated.roster().stream().filter(name -> !name.equals(NAMESAKE)).toList();
    Scenario scenario =
        new Scenario(
            generated.steps(),
            generated.watches().stream()
                .filter(watch -> watch.isValidFor(roster) && !keysByProcess(watch))
                .filter(watch -> watch.constraints().isEmpty())
                .toList());
    Recording recording = new Recording(scenario, kind, SHARED_NAME);
    Map<String, List<Answer>> readings = new HashMap<>();
    scenario
        .watches()
        .forEach(watch -> readings.put(watch.name(), readings(watch, scenario, roster)));
    Set<String> detected = new HashSet<>();
    Map<List<?>, String> instances = new HashMap<>();
    Consumer<Detection> judging =
        detection -> {
          detected.add(detection.watch());
          // Nothing shows which namesake met a term that names it: see OpenLimitsTest.
          if (readings.get(detection.watch()).get(0).watch().terms().stream()
              .noneMatch(term -> term.process().equals(NAME))) {
            assertThat(instances.computeIfAbsent(looksOf(detection), first -> detection.instance()))
                .as("the instance that looks like %s", detection)
                .isEqualTo(detection.instance());
          }
          assertThat(readings.get(detection.watch()))
              .as("a reading under which %s is true", detection)
              .anyMatch(
                  answer ->
                      answer.matches().stream()
                          .anyMatch(
                              match ->
                                  Timed.trueMatch(detection, answer, match, recording)
                                      .isPresent()));
        };
    Host host =
        new Host(
            Seeds.random(seed),
            recording,
            new Host.Share(0, 1),
            judging.andThen(Runs.verifying(scenario, recording)));
    host.onConclusion(
        conclusion -> {
          if (conclusion.gaps().isEmpty() && !detected.contains(conclusion.watch())) {
            // The first two readings take the name for one process throughout.
            assertThat(readings.get(conclusion.watch()).subList(0, 2))
                .as("matches despite %s", conclusion)
                .allMatch(answer -> answer.matches().isEmpty());
          }
        });
    host.play(Judge.watches(scenario), Runs.facts(recording));
    scenario.watches().forEach(watch -> assertThat(host.conclusion(watch.name())).isNotNull());
  }

  private static List<?> looksOf(Detection found) {
    return List.of(
        found.watch(), found.bindings(), found.cut().stream().map(CutEntry::history).toList());
  }

  /** The oracle knows the namesake by another name, so it cannot use that name as a key. */
  private static boolean keysByProcess(Watch watch) {
    return watch.terms().stream()
        .anyMatch(
            term ->
                watch.terms().stream()
                    .anyMatch(
                        other ->
                            other.process().startsWith("$") && other.process().equals(term.key())));
  }

  /** The answers with the name taken for either process and, under ALL, for both. */
  private static List<Answer> readings(Watch watch, Scenario scenario, List<String> roster) {
    List<Answer> answers = new ArrayList<>();
    for (boolean allMeansBoth : List.of(false, true)) {
      for (String meant : List.of(NAME, NAMESAKE)) {
        List<Term> terms = new ArrayList<>();
        for (Term term : watch.terms()) {
          for (String name : term.all() ? term.processesIn(roster) : List.of(term.process())) {
            List<String> namesakes =
                term.all() && allMeansBoth ? List.of(NAME, NAMESAKE) : List.of(meant);
            for (String process : name.equals(NAME) ? namesakes : List.of(name)) {
              terms.add(new Term(false, term.negated(), term.flag(), term.key(), process));
            }
          }
        }
        Watch reading = watch.withTerms(terms);
        answers.add(
            Oracle.answers(new Scenario(scenario.steps(), List.of(reading)), SHARED_NAME::nameOf)
                .get(watch.name()));
      }
    }
    return answers;
  }
}
