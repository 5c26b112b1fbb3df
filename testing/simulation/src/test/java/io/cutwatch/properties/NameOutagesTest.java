package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Detection;
import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.oracle.Watch.Term;
import io.cutwatch.probe.StampKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Several processes of each name come, lead and go. The right verdict needs no intervals: it is
 * read off the ticks of the clock in which each name had the flag.
 */
@Tag("slow")
class NameOutagesTest {
  private static final long STEP_MICROS = 10;
  private static final String DRIVER = "driver";
  private static final List<String> NAMES = List.of("db-a", "db-b");
  private static final FlagId LEADS = new FlagId("leads", "7");
  private static final FlagId TESTING = new FlagId("testing", "7");
  private static final Faults SHARED_NAMES =
      new Faults() {
        @Override
        public Set<Fault> before(Step step) {
          return Set.of();
        }

        @Override
        public String nameOf(String process) {
          return process.replaceAll("[0-9]", "");
        }
      };

  private final LongAdder outages = new LongAdder();
  private final LongAdder passes = new LongAdder();

  @ParameterizedTest
  @EnumSource
  void aNameHasTheFlagWhileAnyOfItsProcessesDoes(StampKind kind) {
    Seeds.check(
        75, NameOutagesTest::generate, (scenario, seed) -> check(scenario, kind, seed, seed));

    assertThat(outages.sum()).isGreaterThan(50);
    assertThat(passes.sum()).isGreaterThan(50);
  }

  @Test
  void anOutageAcrossARestartIsFoundHoweverItsHistoryArrives() {
    long seed = 7_100_074;
    LongStream.range(0, 150).forEach(order -> check(generate(seed), StampKind.DIRECT, seed, order));
  }

  private void check(Scenario scenario, StampKind kind, long seed, long order) {
    var recording = new Recording(scenario, kind, SHARED_NAMES);
    if (!scenario.unfinished().isEmpty()
        || Runs.roster(recording).size() <= NAMES.size()
        || !generate(seed).watches().containsAll(scenario.watches())) {
      return; // Shrinking has taken too much.
    }
    Random random = Seeds.random(order);
    Set<String> detected = new HashSet<>();
    Consumer<Detection> noting = found -> detected.add(found.watch());
    var host =
        new Host(
            random,
            recording,
            new Host.Share(0, 1),
            noting.andThen(Runs.verifying(scenario, recording)));
    host.play(Judge.watches(scenario), Runs.facts(recording));
    for (Watch watch : scenario.watches()) {
      boolean holds = holds(watch, scenario);
      assertThat(detected.contains(watch.name())).as("%s", watch).isEqualTo(holds);
      assertThat(host.conclusion(watch.name()).gaps()).isEmpty();
      (holds ? outages : passes).increment();
    }

    detected.clear();
    var trimming = new TrimmingHost(random, scenario, recording, noting);
    trimming.trim(
        random.nextBoolean()
            ? TrimmingHost.Trimming.AT_ONCE
            : TrimmingHost.Trimming.SOME_BASES_LATER);
    trimming.tell(Runs.facts(recording).get(0));
    Judge.watches(scenario).forEach(trimming::addWatch);
    trimming.play(0, scenario.steps().size(), 8);
    trimming.finish(Runs.abandoned(recording));
    for (Watch watch : scenario.watches()) {
      boolean found = detected.contains(watch.name());
      if (found
          || trimming.conclusions(watch.name()).stream().allMatch(end -> end.gaps().isEmpty())) {
        assertThat(found).as("%s, with trimming", watch).isEqualTo(holds(watch, scenario));
      }
    }
  }

  private static boolean holds(Watch watch, Scenario scenario) {
    Term counted = watch.terms().get(0);
    int needed = counted.all() ? NAMES.size() : counted.atLeast();
    return needed == NAMES.size()
        ? areOutTogether(NAMES, watch, scenario)
        : NAMES.stream().anyMatch(name -> areOutTogether(List.of(name), watch, scenario));
  }

  private static boolean areOutTogether(List<String> names, Watch watch, Scenario scenario) {
    BitSet out = ticksUp(DRIVER, scenario);
    names.forEach(name -> out.andNot(ticksUp(name, scenario)));
    return out.stream().anyMatch(tick -> out.nextClearBit(tick) - tick >= watch.forMicros());
  }

  private static BitSet ticksUp(String name, Scenario scenario) {
    var ticks = new BitSet();
    Map<String, Integer> lastSeenUp = new HashMap<>();
    for (Step step : scenario.steps()) {
      int tick = step.wallMicros().intValue();
      Integer since = lastSeenUp.remove(step.process());
      boolean wasUp = since != null && !(step.op() instanceof Step.Restart);
      if (since != null) {
        // A life that a restart ends lasts to its latest time, if only for an instant.
        ticks.set(since, wasUp ? tick : since + 1);
      }
      if (SHARED_NAMES.nameOf(step.process()).equals(name)
          && (step.op() instanceof Step.SetFlag set ? set.value() : wasUp)) {
        lastSeenUp.put(step.process(), tick);
      }
    }
    return ticks;
  }

  private static Scenario generate(long seed) {
    Random random = Seeds.random(seed);
    List<Step> steps = new ArrayList<>();
    List<String> living = new ArrayList<>(List.of(DRIVER));
    for (String name : NAMES) {
      IntStream.range(0, random.nextInt(1, 4)).forEach(i -> living.add(name + i));
    }
    add(steps, DRIVER, new Step.SetFlag(TESTING, true));
    for (int turn = random.nextInt(10, 80); turn > 0; turn--) {
      String process = living.get(random.nextInt(living.size()));
      int choice = random.nextInt(16);
      if (choice < 6) {
        String message = "m" + turn;
        add(steps, process, new Step.Send(message));
        add(steps, living.get(random.nextInt(living.size())), new Step.Receive(message));
      } else if (process.equals(DRIVER)) {
        add(steps, process, new Step.SetFlag(TESTING, choice > 8));
      } else if (choice < 13) {
        add(steps, process, new Step.SetFlag(LEADS, random.nextInt(5) < 3));
      } else if (choice < 15) {
        add(steps, process, new Step.Send("last " + turn));
        add(steps, process, new Step.Restart());
      } else {
        add(steps, process, new Step.End());
        living.remove(process);
      }
    }
    living.forEach(process -> add(steps, process, new Step.End()));
    List<Watch> watches = new ArrayList<>();
    for (String key : List.of("7", "$k")) {
      for (int count = 0; count <= NAMES.size(); count++) {
        List<Term> terms =
            List.of(
                new Term(count == 0, count, true, LEADS.name(), key, "db-*"),
                new Term(false, false, TESTING.name(), key, DRIVER));
        long lasting = STEP_MICROS * random.nextInt(steps.size() / 3) + STEP_MICROS / 2;
        watches.add(
            new Watch("w" + watches.size(), terms, null, null)
                .withLimits(null, lasting, false, null));
      }
    }
    return new Scenario(steps, watches);
  }

  private static void add(List<Step> steps, String process, Step.Op op) {
    steps.add(new Step(process, op, STEP_MICROS * steps.size()));
  }
}
