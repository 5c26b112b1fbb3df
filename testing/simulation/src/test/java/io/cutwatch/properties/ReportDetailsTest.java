package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.TermCount;
import io.cutwatch.oracle.Execution;
import io.cutwatch.oracle.Fact;
import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Interval;
import io.cutwatch.oracle.Match;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Shape;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.probe.StampKind;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a report says besides the match: who had exited, and how often each term held. */
class ReportDetailsTest {
  @ParameterizedTest
  @EnumSource
  void aFinishedRunShowsRealEndsExitsAndCounts(StampKind kind) {
    Seeds.check(Shape.SMALL, 200, (scenario, seed) -> check(scenario, kind, seed));
    Seeds.check(Shape.MEDIUM, 10, (scenario, seed) -> check(scenario, kind, seed));
  }

  private static void check(Scenario scenario, StampKind kind, long seed) {
    Recording recording = Recording.of(scenario, kind);
    Judge judge = new Judge(scenario);
    Host host =
        new Host(
            Seeds.random(seed),
            recording,
            new Host.Share(0, 1),
            detection -> requireRealEnds(detection, judge, scenario));
    host.buildUpBacklog();
    host.play(Judge.watches(scenario), Runs.facts(recording));
    for (Watch watch : scenario.watches()) {
      if (watch.hasGauges()) {
        continue; // Its counts are of changes.
      }
      List<Watch.Term> terms = watch.terms().stream().distinct().toList();
      List<TermCount> counts = host.conclusion(watch.name()).terms();
      assertThat(counts).hasSameSizeAs(terms);
      for (int i = 0; i < terms.size(); i++) {
        Watch.Term term = terms.get(i);
        // Every key that was never set is down, so that count has no exact value.
        if (!(term.negated() && hasKeyVariable(term))) {
          assertThat(counts.get(i).held())
              .as("count of %s", term)
              .isEqualTo(intervals(watch, term, scenario, judge.answer(watch.name()).execution()));
        }
      }
    }
  }

  private static void requireRealEnds(Detection detection, Judge judge, Scenario scenario) {
    Match match =
        judge
            .answer(detection.watch())
            .matchOf(detection.bindings(), detection.cut().stream().map(Judge::claim).toList());
    for (CutEntry entry : detection.cut()) {
      Interval truth = match.cut().get(entry.process());
      boolean exited =
          truth.isOpen()
              ? !scenario.unfinished().contains(entry.process())
              : scenario.steps().get(truth.endStep()).op() instanceof Step.Restart;
      assertThat(entry.open()).as("open in %s", detection).isEqualTo(truth.isOpen());
      assertThat(entry.exited()).as("exited in %s", detection).isEqualTo(exited);
    }
  }

  private static long intervals(
      Watch watch, Watch.Term term, Scenario scenario, Execution execution) {
    List<FlagId> flags =
        hasKeyVariable(term)
            ? scenario.steps().stream()
                .filter(step -> step.op() instanceof Step.SetFlag)
                .map(step -> ((Step.SetFlag) step.op()).flag())
                .filter(flag -> flag.name().equals(term.flag()) && flag.key() != null)
                .filter(flag -> fits(term.key(), flag.key()))
                .distinct()
                .toList()
            : List.of(new FlagId(term.flag(), term.key()));
    List<String> roster = scenario.roster();
    long count = 0;
    List<String> bound =
        roster.stream()
            .filter(
                name ->
                    watch.constraints().stream()
                        .allMatch(each -> each.allows(Map.of(term.process(), name))))
            .toList();
    for (String process : isVariable(term.process()) ? bound : term.processesIn(roster)) {
      for (FlagId flag : flags) {
        count += execution.intervals(Set.of(new Fact(process, flag, !term.negated()))).size();
      }
    }
    return count;
  }

  private static boolean hasKeyVariable(Watch.Term term) {
    return term.key() != null && term.key().contains("$");
  }

  private static boolean fits(String shape, String key) {
    return !shape.contains(",") || key.matches(shape.replaceAll("\\$.", "[^,]*"));
  }

  private static boolean isVariable(String operand) {
    return operand != null && operand.startsWith("$");
  }
}
