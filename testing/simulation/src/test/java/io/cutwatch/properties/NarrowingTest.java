package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Shape;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.probe.StampKind;
import io.cutwatch.properties.TrimmingHost.Trimming;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shares that are split in the middle of a run give the answers of one checker that has it all. */
@Tag("slow")
class NarrowingTest {
  private static final int ROUNDS = 12;
  private static final int PROCESSES = 4;
  private static final int KEYS = 6;

  /** Each leaves instances pending, which must not be decided on what is left of their keys. */
  private static final List<String> KEYED =
      List.of(
          "lock[$k]@$a AND lock[$k]@$b",
          "lock[$k]@$a AND lock[$k]@$b WITHIN 20ms",
          "lock[$k]@$a AND lock[$k]@$b FOR 10ms",
          "lock[$k]@$a AND audit[$k]@$b",
          "lock[$k]@$a AND audit[$k]@$b AND NOT audit[$k]@$a",
          "audit[$k]@$a AND audit[$j]@$b AND $k != $j",
          "lock[$k]@$a AND lock[$k]@$b AND audit[$j]@$c",
          "AT LEAST 2 lock[$k]@p*",
          "ALL NOT lock[$k]@p* AND audit[$k]@p0");

  @ParameterizedTest
  @EnumSource
  void anyWatches(StampKind kind) {
    Seeds.Property same = (run, seed) -> agree(run, Judge.watches(run), kind, seed);
    Seeds.check(Shape.SMALL, 100, same);
    Seeds.check(Shape.MEDIUM, 6, same);
    Seeds.check(6, SharedHoldsTest::mixed, same);
  }

  @ParameterizedTest
  @EnumSource
  void keysThatAreHandedOn(StampKind kind) {
    List<WatchSpec> watches =
        KEYED.stream().map(each -> new WatchSpec("w" + KEYED.indexOf(each), each, null)).toList();
    Seeds.check(40, NarrowingTest::handOffs, (run, seed) -> agree(run, watches, kind, seed));
  }

  private static void agree(Scenario scenario, List<WatchSpec> watches, StampKind kind, long seed) {
    var recording = new Recording(scenario, kind, new RandomFaults(seed, Set.of(), 1));
    List<RunFacts> facts = Runs.facts(recording);
    var whole = new TrimmingHost(Seeds.random(seed), scenario, recording, found -> {});
    watches.forEach(whole::addWatch);
    whole.finish(facts.get(2));

    var split = new TrimmingHost(Seeds.random(seed), scenario, recording, found -> {});
    split.splitShares();
    split.trim(seed % 2 == 0 ? Trimming.NEVER : Trimming.AT_ONCE);
    split.tell(facts.get(0));
    watches.forEach(split::addWatch);
    // A process that first appeared after a base would be a stranger, and so a gap.
    int opening = Math.min(PROCESSES, scenario.steps().size());
    split.play(0, opening, 1);
    split.play(opening, scenario.steps().size(), ROUNDS);
    split.finish(facts.get(2));

    assertThat(split.cuts()).containsExactlyInAnyOrderEntriesOf(whole.cuts());
    for (WatchSpec watch : watches) {
      assertThat(gaps(split, watch)).as("the gaps of %s", watch).isEqualTo(gaps(whole, watch));
    }
  }

  private static Set<Gap> gaps(TrimmingHost host, WatchSpec watch) {
    return Set.copyOf(Conclusion.merge(host.conclusions(watch.name())).gaps());
  }

  /** Keys go on by way of a third process, so a late history leaves a hand-off undecided. */
  private static Scenario handOffs(long seed) {
    Random random = Seeds.random(seed);
    List<Step> steps = new ArrayList<>();
    int[] holders = new int[KEYS];
    FlagId[] held = new FlagId[KEYS];
    IntStream.range(0, PROCESSES).forEach(each -> add(steps, each, new Step.Send("from " + each)));
    for (int turn = 0; turn < 120; turn++) {
      int key = random.nextInt(KEYS);
      if (held[key] != null) {
        add(steps, holders[key], new Step.SetFlag(held[key], false));
      }
      for (int hop = 0; hop < 2; hop++) {
        add(steps, holders[key], new Step.Send(turn + "/" + hop));
        holders[key] = random.nextInt(PROCESSES);
        if (random.nextInt(16) > 0) {
          add(steps, holders[key], new Step.Receive(turn + "/" + hop));
        }
      }
      held[key] = new FlagId(random.nextInt(5) == 0 ? "audit" : "lock", "k" + key);
      add(steps, holders[key], new Step.SetFlag(held[key], true));
    }
    List<Watch.Term> flags =
        Stream.of("lock", "audit")
            .map(flag -> new Watch.Term(false, false, flag, "k0", "p0"))
            .toList();
    // A process declares the flags of the scenario's watches as it opens.
    return new Scenario(steps, List.of(new Watch("declares", flags, null, null)));
  }

  private static void add(List<Step> steps, int process, Step.Op op) {
    steps.add(new Step("p" + process, op, 1_000L * (steps.size() + 1)));
  }
}
