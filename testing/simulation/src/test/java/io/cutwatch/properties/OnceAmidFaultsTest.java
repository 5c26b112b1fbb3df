package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.Insight;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.oracle.OnceOracle;
import io.cutwatch.oracle.OnceOracle.Knowledge;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.properties.Faults.Fault;
import io.cutwatch.verify.Verification;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Watches with ONCE where stamps, records or whole hosts are lost, names are shared, and history
 * comes in any order. Nothing false is reported, and nothing is missed without a gap.
 */
@Tag("slow")
class OnceAmidFaultsTest {
  private static final List<Set<Fault>> KINDS =
      List.of(
          Set.of(),
          Set.of(Fault.BAD_STAMP),
          Set.of(Fault.SPOOL_FULL, Fault.SPOOL_FREED),
          Set.of(Fault.CUT_OFF, Fault.HOST_LOST),
          Set.of(Fault.values()));

  private final LongAdder matches = new LongAdder();
  private final LongAdder passes = new LongAdder();

  @Test
  void checkersThatCrashAndShareTheWorkFindOnlyTrueMatchesAndAllOrNameAGap() {
    check(
        (scene, random) -> {
          int shares = random.nextInt(3) == 0 ? 2 : 1;
          List<Detection> found = new ArrayList<>();
          List<Host> hosts = new ArrayList<>();
          for (int share = 0; share < shares; share++) {
            var host = new Host(random, scene.recording, new Host.Share(share, shares), found::add);
            host.play(scene.specs(), Runs.facts(scene.recording));
            host.tell(scene.lastFacts());
            host.settle();
            hosts.add(host);
          }
          for (Watch watch : scene.watches) {
            judge(
                scene,
                watch,
                found.stream().filter(each -> each.watch().equals(watch.name())).toList(),
                hosts.stream()
                    .flatMap(each -> each.conclusion(watch.name()).gaps().stream())
                    .toList());
            hosts.get(0).inquire(checker -> checker.explain(watch.name()));
          }
          found.stream().limit(5).forEach(each -> explain(each, scene, hosts.get(0)));
        });
  }

  @Test
  void checkersUnderARetentionFindOnlyTrueMatchesAndAllOrNameAGap() {
    check(
        (scene, random) -> {
          var host = new TrimmingHost(random, scene.scenario, scene.recording, any -> {});
          host.tell(Runs.facts(scene.recording).get(0));
          scene.specs().forEach(host::addWatch);
          host.play(0, scene.scenario.steps().size(), random.nextInt(1, 8));
          host.finish(scene.lastFacts());
          for (Watch watch : scene.watches) {
            judge(
                scene,
                watch,
                host.detections(watch.name()).values(),
                host.conclusions(watch.name()).stream()
                    .flatMap(end -> end.gaps().stream())
                    .toList());
          }
        });
  }

  private void check(BiConsumer<Scene, Random> property) {
    Seeds.check(
        300,
        WithOnce::generate,
        (scenario, seed) -> {
          Random random = Seeds.random(~seed);
          var scene = new Scene(scenario, random, seed);
          try {
            property.accept(scene, random);
          } catch (AssertionError | RuntimeException wrong) {
            throw new AssertionError(wrong + "\nin " + scene, wrong);
          }
        });

    if (Long.getLong("seed") == null) {
      assertThat(matches.sum()).isGreaterThan(100);
      assertThat(passes.sum()).isGreaterThan(100);
    }
  }

  private void judge(Scene scene, Watch watch, Collection<Detection> found, List<Gap> gaps) {
    Set<Set<String>> right =
        OnceOracle.matches(
                scene.scenario, watch, scene::nameOf, scene.live ? Knowledge.LIVE : Knowledge.TRACE)
            .keySet();
    assertThat(gaps).noneMatch(gap -> gap.reason().startsWith(Gap.OF_A_BUG));
    for (Detection each : found) {
      assertThat(right)
          .as("those that may be found: %s", each)
          .contains(WithOnce.instanceOf(watch, each));
      Verification result = Runs.verifier(scene.recording).verify(Entrance.spec(watch), each);
      assertThat(result.outcome())
          .as("verifying %s: %s", each, result.reason())
          .isNotEqualTo(Verification.Outcome.REFUTED);
    }
    if (gaps.isEmpty()) {
      assertThat(found.stream().map(each -> WithOnce.instanceOf(watch, each)))
          .as("those that %s found", watch.name())
          .containsAll(right);
    }
    (found.isEmpty() ? passes : matches).add(gaps.isEmpty() || !found.isEmpty() ? 1 : 0);
  }

  private static void explain(Detection found, Scene scene, Host host) {
    String condition = Runs.spec(scene.scenario, found).condition();
    Insight insight = host.inquire(checker -> checker.explain(found, condition, List.of()));
    assertThat(insight.detection().cut()).hasSameSizeAs(found.cut());
  }

  private static final class Scene implements Faults {
    private final Scenario scenario;
    private final RandomFaults faults;
    private final Staging staging;
    private final boolean live;
    private final Recording recording;
    private final List<Watch> watches;

    Scene(Scenario scenario, Random random, long seed) {
      this.scenario = scenario;
      faults =
          new RandomFaults(seed, KINDS.get(random.nextInt(KINDS.size())), 5 + random.nextInt(40));
      staging = Staging.draw(random);
      live = staging.live();
      recording = new Recording(scenario, staging.stamps(), this);
      watches =
          scenario.watches().stream()
              .filter(
                  watch ->
                      WithOnce.isTaken(watch, scenario) && watch.isValidFor(Runs.roster(recording)))
              .toList();
    }

    List<WatchSpec> specs() {
      return watches.stream().map(Entrance::spec).toList();
    }

    RunFacts lastFacts() {
      return Runs.abandoned(recording);
    }

    @Override
    public Set<Fault> before(Step step) {
      return faults.before(step);
    }

    @Override
    public boolean live() {
      return live;
    }

    @Override
    public String nameOf(String process) {
      return staging.nameOf(process);
    }

    @Override
    public String toString() {
      return staging + faults.in(scenario);
    }
  }
}
