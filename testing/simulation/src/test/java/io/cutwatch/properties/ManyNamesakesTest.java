package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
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
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** So many processes share three names that their combinations are not checked one by one. */
@Tag("slow")
class ManyNamesakesTest {
  private static final List<String> NAMES = List.of("a", "b", "w-1");
  private static final int LEAST_PROCESSES = 13;
  private static final Shape SHAPE = new Shape(14, 400, 2, 20);

  private final LongAdder detected = new LongAdder();
  private final LongAdder neverHeld = new LongAdder();

  @ParameterizedTest
  @EnumSource
  void aBindingIsDetectedIfAnyCombinationMatches(StampKind kind) {
    Seeds.check(
        300,
        seed -> Timed.of(Scenarios.generate(seed, SHAPE)),
        (scenario, seed) -> {
          if (scenario.roster().size() >= LEAST_PROCESSES && scenario.roster().containsAll(NAMES)) {
            check(scenario, kind, seed);
          }
        });
    assertThat(detected.sum()).isGreaterThan(20);
    assertThat(neverHeld.sum()).isGreaterThan(20);
  }

  private void check(Scenario generated, StampKind kind, long seed) {
    List<String> processes =
        Stream.concat(NAMES.stream(), generated.roster().stream()).distinct().toList();
    var faults =
        new Faults() {
          @Override
          public Set<Fault> before(Step step) {
            return Set.of();
          }

          @Override
          public String nameOf(String process) {
            return NAMES.get(processes.indexOf(process) % NAMES.size());
          }
        };
    List<Watch> watches =
        generated.watches().stream()
            .map(watch -> onEveryName(watch, seed))
            .filter(watch -> watch.isValidFor(NAMES))
            .limit(4)
            .toList();
    var scenario = new Scenario(generated.steps(), watches);
    var recording = new Recording(scenario, kind, faults);
    List<Detection> found = new ArrayList<>();
    Consumer<Detection> verifying = Runs.verifying(scenario, recording);
    var host =
        new Host(
            Seeds.random(seed), recording, new Host.Share(0, 1), verifying.andThen(found::add));
    host.play(Judge.watches(scenario), Runs.facts(recording));
    List<Detection> foundTrimmed = new ArrayList<>();
    var trimming = new TrimmingHost(Seeds.random(seed), scenario, recording, foundTrimmed::add);
    trimming.expectManyNamesakes();
    trimming.tell(Runs.facts(recording).get(0));
    Judge.watches(scenario).forEach(trimming::addWatch);
    trimming.play(0, scenario.steps().size(), 6);
    trimming.finish(Runs.facts(recording).get(2));

    for (Watch watch : watches) {
      Collection<Answer> answers =
          Oracle.answers(
                  new Scenario(scenario.steps(), combinations(watch, processes)), faults::nameOf)
              .values();
      Set<Map<String, String>> expected = new HashSet<>();
      answers.forEach(all -> all.matches().forEach(match -> expected.addAll(match.bindings())));
      assertThat(judged(found, watch, answers, recording)).isEqualTo(expected);
      assertThat(host.conclusion(watch.name()).gaps().stream().filter(Gap::lost))
          .hasSize(expected.isEmpty() ? 0 : 1)
          .allMatch(ManyNamesakesTest::isOfUnreportedCombinations);
      Set<Map<String, String>> despiteTrimming = judged(foundTrimmed, watch, answers, recording);
      if (trimming.conclusions(watch.name()).stream()
          .flatMap(end -> end.gaps().stream())
          .allMatch(ManyNamesakesTest::isOfUnreportedCombinations)) {
        assertThat(despiteTrimming).isEqualTo(expected);
      }
      (expected.isEmpty() ? neverHeld : detected).increment();
    }
  }

  private static boolean isOfUnreportedCombinations(Gap gap) {
    return gap.reason().endsWith("to report each combination");
  }

  private static Set<Map<String, String>> judged(
      List<Detection> found, Watch watch, Collection<Answer> answers, Recording recording) {
    Set<Map<String, String>> bindings = new HashSet<>();
    for (Detection detection : found) {
      if (detection.watch().equals(watch.name())) {
        bindings.add(detection.bindings());
        assertThat(answers)
            .as("a combination in which %s is true", detection)
            .anyMatch(
                answer ->
                    answer.matches().stream()
                        .anyMatch(
                            m -> Timed.trueMatch(detection, answer, m, recording).isPresent()));
      }
    }
    return bindings;
  }

  /** Its first term under ALL, and at times its second on one name. Any key variable is one. */
  private static Watch onEveryName(Watch watch, long seed) {
    List<Term> terms = new ArrayList<>();
    for (Term term : watch.terms().stream().limit(1 + seed % 2).toList()) {
      boolean first = terms.isEmpty();
      var moved = new Term(first, term.negated(), term.flag(), term.key(), first ? "*" : "b");
      boolean hasVariable = term.key() != null && term.key().startsWith("$");
      terms.add(hasVariable ? moved.withWholeKey("$k") : moved);
    }
    return watch.withTerms(terms).withConstraints(List.of());
  }

  private static List<Watch> combinations(Watch watch, List<String> processes) {
    List<List<Term>> all = List.of(List.of());
    for (String name : NAMES) {
      List<Term> part =
          watch.terms().stream().filter(t -> t.all() || t.process().equals(name)).toList();
      List<List<Term>> longer = new ArrayList<>();
      for (int i = NAMES.indexOf(name); i < processes.size(); i += NAMES.size()) {
        String process = processes.get(i);
        all.forEach(
            terms ->
                longer.add(
                    Stream.concat(terms.stream(), part.stream().map(t -> t.on(process))).toList()));
      }
      all = longer;
    }
    List<List<Term>> each = all;
    return IntStream.range(0, each.size())
        .mapToObj(i -> watch.withTerms(each.get(i)).withName("combination " + i))
        .toList();
  }
}
