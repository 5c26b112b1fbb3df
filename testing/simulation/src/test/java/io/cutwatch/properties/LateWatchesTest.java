package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Conclusion;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.TermCount;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.oracle.Answer;
import io.cutwatch.oracle.Interval;
import io.cutwatch.oracle.Match;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Shape;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.probe.StampKind;
import io.cutwatch.properties.TrimmingHost.Trimming;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Watches start after a trim, with a {@code since} that is later than all that was trimmed. They
 * are new, or re-armed, or added again under their old name. A match is found or is a gap, and a
 * number is exact or a lower bound that says so.
 */
@Tag("slow")
class LateWatchesTest {
  private static final int ROUNDS = 5;

  private enum Way {
    NEW,
    REARMED,
    ADDED_AGAIN
  }

  private final LongAdder found = new LongAdder();
  private final LongAdder bounds = new LongAdder();
  private final LongAdder gaps = new LongAdder();

  @ParameterizedTest
  @EnumSource
  void theyMissNothingWithoutAGapAndTheirNumbersAreNeverTooHigh(StampKind kind) {
    check(kind, false);
  }

  @ParameterizedTest
  @EnumSource
  void norIfBasesAndTrimsDoNotWaitForThem(StampKind kind) {
    check(kind, true);
  }

  private void check(StampKind kind, boolean leftOut) {
    for (Shape shape : List.of(Shape.TINY, Shape.SMALL, Shape.MEDIUM)) {
      Seeds.check(
          shape == Shape.MEDIUM ? 6 : 250,
          seed -> Timed.generate(seed, shape),
          (scenario, seed) -> new Trial(scenario, kind, Seeds.random(seed)).run(leftOut));
    }
    assertThat(found.sum()).isGreaterThan(100);
    assertThat(bounds.sum()).isGreaterThan(20);
    assertThat(gaps.sum()).isGreaterThan(5);
  }

  /** A history that begins with a restart opens at no time, unlike any live one. */
  static List<Step> withOpeningTimes(List<Step> steps) {
    Set<String> opened = new HashSet<>();
    return steps.stream()
        .map(
            step ->
                opened.add(step.process()) && step.op() instanceof Step.Restart
                    ? new Step(
                        step.process(), new Step.Send("opens " + step.process()), step.wallMicros())
                    : step)
        .toList();
  }

  private final class Trial {
    private final Random random;
    private final int middle;
    private final long sinceMicros;
    private final Scenario scenario;
    private final Recording recording;
    private final Judge judge;
    private final Set<List<Object>> reported = new HashSet<>();
    private final Set<String> counted = new HashSet<>();

    Trial(Scenario plain, StampKind kind, Random random) {
      this.random = random;
      middle = random.nextInt(plain.steps().size());
      sinceMicros = plain.steps().get(middle).wallMicros();
      List<Watch> watches = new ArrayList<>();
      for (Watch watch : plain.watches()) {
        // Long enough to reach from the trimmed history to well after the since.
        Long lasting =
            random.nextInt(3) == 0 ? Long.valueOf(3L * plain.steps().size()) : watch.forMicros();
        watches.add(
            watch.withLimits(watch.withinMicros(), lasting, watch.whileAlive(), sinceMicros));
      }
      scenario = new Scenario(withOpeningTimes(plain.steps()), watches);
      recording = Recording.of(scenario, kind);
      judge = new Judge(scenario);
    }

    void run(boolean leftOut) {
      var host = new TrimmingHost(random, scenario, recording, this::detected);
      List<RunFacts> facts = Runs.facts(recording);
      List<WatchSpec> watches = Judge.watches(scenario);
      host.tell(facts.get(0));
      host.trim(random.nextBoolean() ? Trimming.AT_ONCE : Trimming.SOME_BASES_LATER);
      List<Way> ways =
          watches.stream()
              .map(w -> random.nextBoolean() ? Way.NEW : Way.values()[random.nextInt(3)])
              .toList();
      for (int i = 0; i < watches.size(); i++) {
        if (ways.get(i) != Way.NEW) {
          // It wants nothing, so it lets all be trimmed.
          host.addWatch(
              new WatchSpec(watches.get(i).name(), watches.get(i).condition(), Long.MAX_VALUE / 2));
          counted.add(watches.get(i).name());
        }
      }
      host.play(0, middle, ROUNDS);

      for (int i = 0; i < watches.size(); i++) {
        if (ways.get(i) == Way.REARMED) {
          host.rearm(watches.get(i).name(), sinceMicros, sinceMicros);
        } else {
          host.addWatch(watches.get(i));
        }
      }
      if (leftOut) {
        host.leaveOutLateWatches();
        counted.clear();
      }
      host.play(middle, scenario.steps().size(), ROUNDS);
      host.finish(facts.get(2));

      var untrimmed = new TrimmingHost(random, scenario, recording, detection -> {});
      watches.forEach(untrimmed::addWatch);
      untrimmed.finish(facts.get(2));
      for (WatchSpec watch : watches) {
        checkMatches(watch.name(), host.conclusions(watch.name()));
        checkCounts(
            host.conclusions(watch.name()).get(0), untrimmed.conclusions(watch.name()).get(0));
      }
    }

    private void detected(Detection detection) {
      Answer answer = judge.answer(detection.watch());
      Match earliest = answer.matchOf(detection.bindings());
      reported.add(List.of(detection.watch(), earliest.instance()));
      found.increment();
      if (detection.afterGaps().isEmpty()) {
        assertThat(detection.cut()).noneMatch(CutEntry::intervalIsBound);
        answer.confirm(detection.bindings(), detection.cut().stream().map(Judge::claim).toList());
        return;
      }
      assertThat(counted).as("the watches that the bases knew").doesNotContain(detection.watch());
      for (CutEntry entry : detection.cut()) {
        Interval truth =
            answer.candidates(earliest, entry.process()).stream()
                .filter(
                    interval ->
                        interval.from() < entry.until() && entry.until() <= interval.until())
                .findAny()
                .orElseThrow();
        assertThat(entry.interval())
            .as("a number of %s", detection)
            .isBetween(entry.intervalIsBound() ? 1L : truth.number(), (long) truth.number());
        bounds.add(entry.interval() < truth.number() ? 1 : 0);
      }
    }

    private void checkMatches(String watch, List<Conclusion> shares) {
      if (shares.stream().flatMap(share -> share.gaps().stream()).anyMatch(Gap::lost)) {
        assertThat(counted).as("the watches that the bases knew").doesNotContain(watch);
        gaps.increment();
      } else {
        assertThat(judge.answer(watch).matches())
            .as("matches of %s", watch)
            .allMatch(match -> reported.contains(List.of(watch, match.instance())));
      }
    }

    private void checkCounts(Conclusion trimmed, Conclusion whole) {
      for (int i = 0; i < whole.terms().size(); i++) {
        TermCount count = trimmed.terms().get(i);
        long truth = whole.terms().get(i).held();
        assertThat(count.held()).as("%s", count).isBetween(count.heldIsBound() ? 0 : truth, truth);
      }
    }
  }
}
