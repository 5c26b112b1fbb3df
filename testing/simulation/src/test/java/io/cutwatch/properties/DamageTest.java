package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.oracle.Answer;
import io.cutwatch.oracle.Interval;
import io.cutwatch.oracle.Match;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Scenarios;
import io.cutwatch.oracle.Shape;
import io.cutwatch.oracle.Watch;
import io.cutwatch.probe.StampKind;
import io.cutwatch.properties.Faults.Fault;
import io.cutwatch.properties.Recording.History;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * With history late, lost or damaged, there is no false alarm and no false "never held", and every
 * match that the faults cannot touch is still found.
 */
@Tag("slow")
class DamageTest {
  /** These lose nothing until a user abandons what is missing. */
  private static final Set<Fault> LATENESS = Set.of(Fault.CUT_OFF, Fault.HOST_LOST);

  @ParameterizedTest
  @EnumSource
  void historiesThatAreCutOff(StampKind kind) {
    check(kind, LATENESS);
  }

  @ParameterizedTest
  @EnumSource
  void corruptedStamps(StampKind kind) {
    check(kind, Set.of(Fault.BAD_STAMP));
  }

  @ParameterizedTest
  @EnumSource
  void fullSpools(StampKind kind) {
    check(kind, Set.of(Fault.SPOOL_FULL, Fault.SPOOL_FREED));
  }

  @ParameterizedTest
  @EnumSource
  void allFaultsAtOnce(StampKind kind) {
    check(kind, EnumSet.allOf(Fault.class));
  }

  @ParameterizedTest
  @EnumSource
  void outagesUnderAllFaults(StampKind kind) {
    for (Shape shape : List.of(Shape.TINY, Shape.SMALL)) {
      Seeds.check(
          100,
          seed -> WithOutages.of(Scenarios.generate(seed, shape), seed),
          (scenario, seed) -> {
            var faults = new RandomFaults(seed, EnumSet.allOf(Fault.class), shape.steps() / 2);
            survives(scenario, kind, faults, seed);
          });
    }
  }

  private static void check(StampKind kind, Set<Fault> kinds) {
    check(kind, kinds, Shape.TINY, 150);
    check(kind, kinds, Shape.SMALL, 150);
    check(kind, kinds, Shape.MEDIUM, 10);
    check(kind, kinds, Shape.CROWD, 1);
  }

  private static void check(StampKind kind, Set<Fault> kinds, Shape shape, int count) {
    Seeds.check(
        count,
        seed -> Timed.generate(seed, shape),
        (scenario, seed) -> {
          RandomFaults faults =
              new RandomFaults(seed, kinds, shape.steps() / (2 + 3 * (int) (seed % 2)));
          survives(scenario, kind, faults, seed);
        });
  }

  /** The scenario must be {@link Timed}. */
  static void survives(Scenario scenario, StampKind kind, RandomFaults faults, long seed) {
    try {
      var recording = new Recording(scenario, kind, faults);
      for (LostHost lostHost : LostHost.casesOf(scenario, recording)) {
        new Trial(scenario, kind, faults, recording, lostHost).run(seed);
      }
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("faults:" + faults.in(scenario), e);
    }
  }

  private static final class Trial {
    private final Scenario scenario;
    private final StampKind kind;
    private final Recording recording;
    private final LostHost lostHost;
    private final Judge judge;
    private final Set<List<Object>> found = new HashSet<>();
    private final boolean onlyLate;
    private boolean anythingLost;

    /** Nothing counts as missed until every share has had its turn. */
    private boolean isLastShare;

    private final Map<String, List<Gap>> gapsOfFirstShare = new HashMap<>();

    Trial(
        Scenario scenario,
        StampKind kind,
        RandomFaults faults,
        Recording recording,
        LostHost lostHost) {
      this.scenario = scenario;
      this.kind = kind;
      this.recording = recording;
      this.lostHost = lostHost;
      judge = new Judge(scenario);
      onlyLate = faults.kinds().equals(LATENESS);
    }

    void run(long seed) {
      int shares = seed % 5 == 0 ? 2 : 1;
      for (int share = 0; share < shares; share++) {
        run(seed, new Host.Share(share, shares));
      }
    }

    private void run(long seed, Host.Share share) {
      anythingLost = !onlyLate;
      isLastShare = share.index() == share.of() - 1;
      Consumer<Detection> judging = this::detected;
      Host host =
          new Host(
              Seeds.random(seed),
              recording,
              share,
              judging.andThen(Runs.verifying(scenario, recording)));
      host.onConclusion(this::concluded);
      List<RunFacts> facts = Runs.facts(recording);
      int early = seed % 4 < 2 ? facts.size() : 1;
      host.play(Judge.watches(scenario), facts.subList(0, early));
      // The checker expects missing records for 0.5 s. With this it has been idle for 0.6 s.
      host.settle();
      requireUntouchedMatches(
          early == facts.size() && recording.histories().stream().noneMatch(History::cutOff));
      facts.subList(early, facts.size()).forEach(host::tell);
      host.settle();
      anythingLost = true;
      host.tell(lostHost.abandoned(recording));
      host.settle();
      requireUntouchedMatches(true);
      scenario
          .watches()
          .forEach(watch -> assertThat(host.conclusion(watch.name())).as("conclusion").isNotNull());
    }

    private void detected(Detection detection) {
      Answer answer = judge.answer(detection.watch());
      Match earliest = answer.matchOf(detection.bindings());
      found.add(List.of(detection.watch(), earliest.instance()));
      if (!anythingLost) {
        judge.detected(detection);
        return;
      }
      List<Interval> match =
          Timed.trueMatch(detection, answer, earliest, recording)
              .orElseThrow(() -> new AssertionError("false alarm: " + detection));
      if (!earliest.cut().values().containsAll(match)) {
        assertThat(detection.afterGaps())
            .as("gaps of %s, which follows %s", detection, earliest)
            .isNotEmpty();
      }
    }

    /** A watch's gaps are those of all its shares. */
    private void concluded(Conclusion conclusion) {
      if (!isLastShare) {
        gapsOfFirstShare.put(conclusion.watch(), conclusion.gaps());
      }
      if (conclusion.gaps().isEmpty()) {
        assertThat(recording.histories())
            .as("histories behind %s", conclusion)
            .allMatch(History::whole);
        if (gapsOfFirstShare.getOrDefault(conclusion.watch(), List.of()).isEmpty()) {
          assertThat(missed(conclusion.watch())).as("missed before %s", conclusion).isEmpty();
        }
      }
    }

    private void requireUntouchedMatches(boolean nothingIsToCome) {
      for (Watch watch : scenario.watches()) {
        assertThat(
                missed(watch.name())
                    .filter(match -> isUntouched(match, watch))
                    .filter(
                        match ->
                            nothingIsToCome
                                || !(Runs.needsASighting(recording, watch, match)
                                    || UnheardLives.mayChange(match))))
            .as("missed matches of %s that no fault touches", watch.name())
            .isEmpty();
      }
    }

    private Stream<Match> missed(String watch) {
      return judge.answer(watch).matches().stream()
          .filter(match -> isLastShare && !found.contains(List.of(watch, match.instance())));
    }

    /** No fault is in the past of a start. A watch on wall times needs the ends too. */
    private boolean isUntouched(Match match, Watch watch) {
      List<History> cut =
          recording.histories().stream()
              .filter(history -> match.cut().containsKey(history.process()))
              .toList();
      boolean cutIsWhole = cut.stream().allMatch(History::whole);
      if (recording.histories().stream().anyMatch(History::cutOff)
          && UnheardLives.needsOthersAlive(scenario, watch, match)) {
        return false;
      }
      if (lostHost.excuses(match)) {
        return false;
      }
      // Vector stamps need no other process's history.
      if (kind == StampKind.VECTOR && cutIsWhole && !anythingLost) {
        return true;
      }
      return cut.stream().allMatch(history -> history.bytes().length > 0)
          && match.cut().values().stream()
              .noneMatch(interval -> recording.followsFault(interval.startStep()))
          && (cutIsWhole || watch.equals(watch.withLimits(null, null, false, null)));
    }
  }
}
