package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Conclusion;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.properties.Entrance.Way;
import io.cutwatch.properties.TrimmingHost.Trimming;
import io.cutwatch.verify.Verification;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Crosses every form of watch with every clause, and with restarts, kills, namesakes, late watches
 * and trims. A checker that has the whole history at once must answer as the oracle does, and one
 * that follows the run under a retention must answer the same, or name a further gap.
 */
@Tag("slow")
class CrossingsTest {
  private final LongAdder agreedMatches = new LongAdder();
  private final LongAdder agreedPasses = new LongAdder();
  private final LongAdder excused = new LongAdder();

  @Test
  void eachSceneAnswersTheSameWithAndWithoutARetentionOrNamesAGap() {
    Seeds.check(400, Crossings::generate, this::check);

    if (Long.getLong("seed") == null) {
      assertThat(agreedMatches.sum()).isGreaterThan(excused.sum());
      assertThat(agreedPasses.sum()).isGreaterThan(excused.sum());
    }
  }

  @Test
  void keysThatPassFromWorkerToWorkerAnswerTheSameOrNameAGap() {
    checkSeeds(200, Workers::handingOver);
  }

  void checkSeeds(int count, LongFunction<Scenario> generator) {
    Seeds.check(
        count,
        generator,
        (scenario, seed) -> new Scene(scenario, generator.apply(seed), seed).check());

    assertThat(agreedMatches.sum()).isPositive();
  }

  @Test
  void eachSceneWithOnceAnswersAsTheOracleDoesWithAndWithoutARetentionOrNamesAGap() {
    Seeds.check(
        400,
        WithOnce::generate,
        (scenario, seed) -> {
          if (scenario.watches().stream().allMatch(watch -> WithOnce.isTaken(watch, scenario))) {
            new Scene(scenario, WithOnce.generate(seed), seed).check();
          }
        });

    if (Long.getLong("seed") == null) {
      assertThat(agreedMatches.sum()).isGreaterThan(excused.sum() / 2);
      assertThat(agreedPasses.sum()).isGreaterThan(excused.sum() / 2);
    }
  }

  void check(Scenario scenario, long seed) {
    new Scene(scenario, Crossings.generate(seed), seed).check();
  }

  /** What a checker has said of one arming. The detections are by instance. */
  private record Outcome(Map<String, Detection> found, List<Gap> gaps) {
    static Outcome of(TrimmingHost host, String key) {
      List<Conclusion> shares = host.conclusions(key);
      List<Gap> gaps = shares.stream().flatMap(end -> end.gaps().stream()).toList();
      assertThat(gaps).noneMatch(gap -> gap.reason().startsWith(Gap.OF_A_BUG));
      return new Outcome(host.detections(key), gaps);
    }

    List<Detection> foundBeyond(Outcome other) {
      return found.values().stream()
          .filter(each -> !other.found.containsKey(each.instance()))
          .toList();
    }
  }

  private final class Scene {
    private final Random random;
    private final Staging staging;
    private final Scenario scenario;
    private final Recording recording;
    private final List<Entrance> entrances;

    /** By the key of each arming. */
    private final Map<String, Entrance> armings = new LinkedHashMap<>();

    Scene(Scenario scenario, Scenario unshrunk, long seed) {
      this.scenario = scenario;
      random = Seeds.random(~seed);
      staging = Staging.draw(random);
      recording = new Recording(scenario, staging.stamps(), staging);
      // Taken from the unshrunk scenario and each watch's name, the moments survive shrinking.
      List<Step> all = unshrunk.steps();
      entrances =
          scenario.watches().stream()
              .filter(watch -> watch.isValidFor(Runs.roster(recording)))
              .map(
                  watch ->
                      Entrance.draw(watch, all, Seeds.random(31 * seed + watch.name().hashCode())))
              .sorted(Comparator.comparingLong(Entrance::shippedMicros))
              .toList();
    }

    void check() {
      try {
        TrimmingHost whole = run(false);
        armings.forEach((key, entrance) -> holdToOracle(key, entrance, Outcome.of(whole, key)));
        TrimmingHost trimmed = run(true);
        armings.forEach(
            (key, entrance) ->
                compare(key, entrance, Outcome.of(trimmed, key), Outcome.of(whole, key)));
      } catch (AssertionError | RuntimeException wrong) {
        throw new AssertionError(wrong + "\nin " + staging + " with " + entrances, wrong);
      }
    }

    private TrimmingHost run(boolean retains) {
      var host =
          new TrimmingHost(random, scenario, recording, detection -> {}, staging.thresholds());
      List<RunFacts> facts = Runs.facts(recording);
      host.tell(staging.hasRoster() ? facts.get(0) : RunFacts.NONE);
      if (retains) {
        upset(host);
      }
      entrances.stream()
          .filter(each -> each.way() != Way.LATE)
          .forEach(each -> host.addWatch(Entrance.spec(each.first())));
      int shipped = 0;
      for (Entrance entrance : entrances) {
        if (retains && entrance.way() != Way.AT_THE_START) {
          host.play(shipped, shipped = stepsBefore(entrance.shippedMicros()), random.nextInt(1, 4));
        }
        enter(entrance, host);
        if (entrance.way() != Way.AT_THE_START
            && !host.base().isEmpty()
            && random.nextInt(8) == 0) {
          host.leaveOutLateWatches();
        }
      }
      if (retains) {
        host.play(shipped, scenario.steps().size(), random.nextInt(1, 8));
      }
      host.finish(facts.get(2));
      return host;
    }

    private void upset(TrimmingHost host) {
      host.trim(random.nextInt(3) > 0 ? Trimming.AT_ONCE : Trimming.SOME_BASES_LATER);
      if (staging.killed()) {
        host.expectUnseenDeaths();
      }
      if (staging.givesUp()) {
        host.expectNobodyBack();
      }
      if (random.nextInt(3) == 0) {
        host.splitShares();
      }
      if (random.nextInt(4) == 0) {
        host.failBetweenBases();
      }
    }

    private int stepsBefore(long micros) {
      return (int) scenario.steps().stream().filter(step -> step.wallMicros() < micros).count();
    }

    private void enter(Entrance entrance, TrimmingHost host) {
      String name = entrance.last().name();
      armings.put(name, entrance);
      if (entrance.way() == Way.REARMED) {
        armings.put(host.rearm(name, entrance.micros(), entrance.micros()), entrance);
      } else if (entrance.way() != Way.AT_THE_START) {
        host.addWatch(Entrance.spec(entrance.last()));
      }
    }

    private void holdToOracle(String key, Entrance entrance, Outcome whole) {
      boolean hasEnded = !key.equals(entrance.last().name());
      Watch watch = hasEnded ? entrance.first() : entrance.last();
      Collection<Detection> found = whole.found().values();
      for (Detection each : found) {
        Verification result = Runs.verifier(recording).verify(Entrance.spec(watch), each);
        assertThat(result.outcome())
            .as("verifying %s: %s", each, result.reason())
            .isEqualTo(Verification.Outcome.VERIFIED);
      }
      var oracle = new SceneOracle(scenario, staging);
      if (oracle.knows(watch)) {
        oracle.allows(watch, found);
        if (whole.gaps().isEmpty() && hasEnded) {
          oracle.asksNoMoreUntil(entrance.micros(), watch, found);
        } else if (whole.gaps().isEmpty()) {
          oracle.asksNoMore(watch, found);
          oracle.confirms(watch, found, recording);
        }
      }
    }

    private void compare(String key, Entrance entrance, Outcome trimmed, Outcome whole) {
      assertThat(trimmed.foundBeyond(whole))
          .as("found by %s only under a retention, beside %s", key, whole.gaps())
          .isEmpty();
      boolean hasAChoice = Crossings.counts(entrance.last()) || entrance.last().comparesProcesses();
      // With ONCE, a cut has the namesakes and the members of a count that had come by then.
      boolean mayDiffer =
          entrance.last().hasOnce()
              ? hasAChoice || !staging.aliases().isEmpty()
              : hasAChoice && staging.hasStrangers();
      trimmed.found().values().stream()
          .filter(found -> found.afterGaps().isEmpty() && !mayDiffer)
          .forEach(
              found ->
                  assertThat(cutOf(found))
                      .as("the cut of %s", found)
                      .isEqualTo(cutOf(whole.found().get(found.instance()))));
      if (!whole.gaps().containsAll(trimmed.gaps())) {
        excused.increment();
        return;
      }
      assertThat(whole.foundBeyond(trimmed))
          .as("missed by %s under a retention, beside %s", key, trimmed.gaps())
          .isEmpty();
      if (whole.found().isEmpty() && !whole.gaps().isEmpty()) {
        assertThat(trimmed.gaps()).as("the gaps of %s, for %s", key, whole.gaps()).isNotEmpty();
      }
      (whole.found().isEmpty() ? agreedPasses : agreedMatches).increment();
    }
  }

  private static List<String> cutOf(Detection found) {
    return found.cut().stream().map(CrossingsTest::intervalOf).toList();
  }

  private static String intervalOf(CutEntry entry) {
    return entry.history() + " number " + entry.interval();
  }
}
