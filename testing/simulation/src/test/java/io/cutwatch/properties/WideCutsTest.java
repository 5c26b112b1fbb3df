package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.oracle.Answer;
import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.probe.StampKind;
import io.cutwatch.properties.Faults.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The clocks that one sweep gives for a wide cut are the oracle's, or are marked as bounds. */
class WideCutsTest {
  private static final FlagId WAITING = new FlagId("waiting", null);

  private final AtomicInteger exact = new AtomicInteger();
  private final AtomicInteger bounds = new AtomicInteger();

  @Test
  void withNothingLost() {
    Seeds.check(
        60,
        seed -> generate(Seeds.random(seed), seed % 10 == 0 ? 140 : 30),
        (scenario, seed) -> WholeHistoryTest.agreesWithOracle(scenario, StampKind.DIRECT, seed));
  }

  @ParameterizedTest
  @EnumSource(names = {"CUT_OFF", "HOST_LOST", "SPOOL_FULL"})
  void withRelaysThatLoseHistory(Fault loss) {
    Seeds.check(40, seed -> generate(Seeds.random(seed), 20), (run, seed) -> lose(run, loss, seed));
    assertThat(exact).hasPositiveValue();
    assertThat(bounds).hasPositiveValue();
  }

  private void lose(Scenario scenario, Fault loss, long seed) {
    Set<Fault> kinds = Set.of(loss, Fault.SPOOL_FREED);
    var faults = new OfRelays(new RandomFaults(seed, kinds, 200));
    Recording recording = new Recording(scenario, StampKind.DIRECT, faults);
    Answer answer = new Judge(scenario).answer("all");
    new Host(Seeds.random(seed), recording, new Host.Share(0, 1), found -> judge(found, answer))
        .play(Judge.watches(scenario), List.of(Runs.abandoned(recording)));
  }

  private void judge(Detection found, Answer answer) {
    answer.confirm(found.bindings(), found.cut().stream().map(Judge::claim).toList());
    for (CutEntry entry : found.cut()) {
      (entry.clockIsBound() ? bounds : exact).incrementAndGet();
    }
  }

  private record OfRelays(Faults faults) implements Faults {
    @Override
    public Set<Fault> before(Step step) {
      return step.process().startsWith("relay") ? faults.before(step) : Set.of();
    }
  }

  /**
   * Members start to wait, together or far apart, and talk to each other and to relays. The seed
   * picks whether they keep to groups, fall silent, pause, or get messages very late.
   */
  private static Scenario generate(Random random, int most) {
    int members = 7 + random.nextInt(most - 7);
    List<String> names = new ArrayList<>();
    for (int i = 0; i < members + 4; i++) {
      names.add(i < members ? "w-" + i : "relay-" + i);
    }
    int length = 200 + random.nextInt(random.nextBoolean() ? 1_000 : 8_000);
    int groups = random.nextBoolean() ? 1 : 2 + random.nextInt(3);
    int lateness = random.nextBoolean() ? 3 : 1 + random.nextInt(length);
    int spread = random.nextBoolean() ? 50 : length;
    int[] startsAt = random.ints(members, length - spread, length).toArray();
    int[] stopsAt = random.ints(names.size(), 0, 4 * length).toArray();
    int pause = random.nextInt(2 * length);
    List<Step> steps = new ArrayList<>();
    List<Integer> senders = new ArrayList<>();
    for (int now = 0; now < length; now++) {
      for (int i = 0; i < members; i++) {
        if (startsAt[i] == now) {
          steps.add(new Step(names.get(i), new Step.SetFlag(WAITING, true), null));
        }
      }
      int one = random.nextInt(names.size());
      if (now >= stopsAt[one] && now < stopsAt[one] + pause) {
        continue;
      }
      int message = senders.size() - 1 - random.nextInt(lateness);
      if (message >= 0 && senders.get(message) % groups == one % groups) {
        steps.add(new Step(names.get(one), new Step.Receive("m" + message), null));
      }
      // Each change is an event, so that an entry which is a little early is a wrong position.
      steps.add(
          new Step(names.get(one), new Step.SetFlag(new FlagId("busy", null), now % 2 == 0), null));
      steps.add(new Step(names.get(one), new Step.Send("m" + senders.size()), null));
      senders.add(one);
    }
    // A word after the starts leaves a silent process with no witness before them.
    for (String name : names) {
      if (random.nextBoolean()) {
        steps.add(new Step(name, new Step.SetFlag(new FlagId("back", null), true), null));
        steps.add(new Step(name, new Step.Send("last of " + name), null));
        steps.add(new Step(names.get(0), new Step.Receive("last of " + name), null));
      }
    }
    Watch.Term all = new Watch.Term(true, false, WAITING.name(), null, "w-*");
    return new Scenario(steps, List.of(new Watch("all", List.of(all), null, null)));
  }
}
