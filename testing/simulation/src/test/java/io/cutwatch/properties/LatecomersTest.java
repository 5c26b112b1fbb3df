package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.cutwatch.model.Conclusion;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Match;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.probe.StampKind;
import io.cutwatch.properties.TrimmingHost.Trimming;
import io.cutwatch.verify.Verification;
import io.cutwatch.verify.Verifier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Processes join a run with no roster, one after another, while its history is being trimmed. */
@Tag("slow")
class LatecomersTest {
  private static final int PROCESSES = 5;
  private static final int STEPS_BETWEEN_JOINS = 60;
  private static final int ROUNDS = 12;
  private static final List<FlagId> FLAGS = List.of(new FlagId("x", null), new FlagId("y", null));
  private static final List<FlagId> KEYED_FLAGS =
      List.of(new FlagId("x", null), new FlagId("z", "1"), new FlagId("z", "2"));
  private static final List<Watch> WATCHES =
      List.of(
          pair("same", "x", "$a", "x", "$b"),
          pair("different", "x", "$a", "y", "$b"),
          pair("one-named", "x", "p1", "y", "$b"),
          pair("both-named", "x", "p0", "y", "p3"));
  private static final List<Watch> KEYED_WATCHES =
      List.of(
          pair("one-key", "z[$k]", "$a", "z[$k]", "$b"),
          pair("any-keys", "z[$k]", "$a", "z[$l]", "$b"),
          pair("fixed-key", "z[1]", "$a", "x", "$b"),
          pair("named-keys", "z[$k]", "p0", "z[2]", "p2"));

  private final LongAdder matchesInACut = new LongAdder();

  @ParameterizedTest
  @EnumSource
  void oneThatRaisesItsFlagsBeforeItHearsAnythingMissesNoMatchAndBringsNoGap(StampKind kind) {
    Seeds.check(
        100,
        seed -> joins(seed, true),
        (scenario, seed) -> assertThat(gapsOf(scenario, kind, seed, false)).isZero());
    assertThat(matchesInACut.sum()).isGreaterThan(100);
  }

  /** These may hear old stamps first, or come back after they were given up. */
  @ParameterizedTest
  @EnumSource
  void anyOtherMissesNoneWithoutAGap(StampKind kind) {
    Seeds.check(
        200, seed -> joins(seed, false), (run, seed) -> gapsOf(run, kind, seed, seed % 3 == 0));
    assertThat(matchesInACut.sum()).isGreaterThan(100);
  }

  @ParameterizedTest
  @EnumSource
  void oneThatRaisesItsKeysAtOnceAndLivesOnMissesNoMatchAndBringsNoGap(StampKind kind) {
    Seeds.check(
        100,
        seed -> withoutRestarts(joins(seed, true, KEYED_FLAGS, KEYED_WATCHES)),
        (scenario, seed) -> assertThat(gapsOf(scenario, kind, seed, false)).isZero());
    assertThat(matchesInACut.sum()).isGreaterThan(100);
  }

  @ParameterizedTest
  @EnumSource
  void anyOtherMissesNoneOfAKeyWithoutAGap(StampKind kind) {
    Seeds.check(
        300,
        seed -> joins(seed, seed % 5 < 2, KEYED_FLAGS, KEYED_WATCHES),
        (run, seed) -> gapsOf(run, kind, seed, seed % 3 == 0));
    assertThat(matchesInACut.sum()).isGreaterThan(100);
  }

  @ParameterizedTest
  @EnumSource
  void nothingIsMissedWithoutAGapWhereProcessesComeAndGo(StampKind kind) {
    Seeds.check(150, LatecomersTest::churn, (run, seed) -> gapsOf(run, kind, seed, seed % 4 != 0));
  }

  /** In these, as many holders of a key are settled as it has, though one of them is new. */
  @ParameterizedTest
  @ValueSource(longs = {9_000_000_000_078L, 9_100_000_001_149L})
  void aHolderThatWasFreedHidesNoNewOne(long seed) {
    assertThatNoException().isThrownBy(() -> gapsOf(churn(seed), StampKind.DIRECT, seed, true));
  }

  /** Each process opens some time before it takes part, and ends when two more have joined. */
  private static Scenario churn(long seed) {
    Random random = Seeds.random(seed);
    List<FlagId> flags = seed % 3 == 0 ? FLAGS : KEYED_FLAGS;
    List<Step> steps = new ArrayList<>();
    List<String> sent = new ArrayList<>();
    int last = 2 * PROCESSES;
    for (int opened = 1; opened <= last; opened++) {
      steps.add(new Step("p" + opened, new Step.SetFlag(flags.get(0), false), null));
      for (int step = 0; step < STEPS_BETWEEN_JOINS; step++) {
        int process = opened - 1 - random.nextInt(Math.min(3, opened));
        steps.add(new Step("p" + process, anyOp(random, flags, sent), null));
      }
      if (opened >= 3) {
        steps.add(new Step("p" + (opened - 3), new Step.End(), null));
      }
    }
    IntStream.rangeClosed(last - 2, last)
        .forEach(process -> steps.add(new Step("p" + process, new Step.End(), null)));
    return Timed.of(
        new Scenario(steps, seed % 3 == 0 ? WATCHES.subList(0, 2) : KEYED_WATCHES.subList(0, 3)));
  }

  private static Scenario withoutRestarts(Scenario scenario) {
    List<Step> steps =
        scenario.steps().stream().filter(step -> !(step.op() instanceof Step.Restart)).toList();
    return new Scenario(steps, scenario.watches());
  }

  /** Holds every answer that names no gap to the oracle, and returns the number of gaps. */
  private long gapsOf(Scenario scenario, StampKind kind, long seed, boolean givesUp) {
    var recording = Recording.of(scenario, kind);
    var judge = new Judge(scenario);
    List<Verifier.Claim> found = new ArrayList<>();
    Set<List<Object>> reported = new HashSet<>();
    var host = new TrimmingHost[1];
    host[0] =
        new TrimmingHost(
            Seeds.random(seed),
            scenario,
            recording,
            detection -> {
              Match match = judge.answer(detection.watch()).matchOf(detection.bindings());
              reported.add(List.of(detection.watch(), match.instance()));
              if (detection.afterGaps().isEmpty()) {
                judge.detected(detection);
                found.add(new Verifier.Claim(Runs.spec(scenario, detection), detection));
                matchesInACut.add(hasTrimmedInterval(detection, host[0]) ? 1 : 0);
              }
            });
    if (givesUp) {
      host[0].expectNobodyBack();
    }
    host[0].trim(seed % 2 == 0 ? Trimming.AT_ONCE : Trimming.SOME_BASES_LATER);
    Judge.watches(scenario).forEach(host[0]::addWatch);
    host[0].play(0, scenario.steps().size(), ROUNDS);
    host[0].finish(Runs.facts(recording).get(2));

    assertThat(host[0].verifier().verify(found))
        .allMatch(
            v -> v.outcome() == Verification.Outcome.VERIFIED || v.reason().contains("trimmed"));
    long gaps = 0;
    for (WatchSpec watch : Judge.watches(scenario)) {
      List<Conclusion> shares = host[0].conclusions(watch.name());
      long own = shares.stream().mapToLong(share -> share.gaps().size()).sum();
      if (own == 0) {
        assertThat(judge.answer(watch.name()).matches())
            .as("matches of %s", watch)
            .allMatch(match -> reported.contains(List.of(watch.name(), match.instance())));
      }
      gaps += own;
    }
    return gaps;
  }

  private static boolean hasTrimmedInterval(Detection detection, TrimmingHost host) {
    for (CutEntry entry : detection.cut()) {
      if (entry.until() <= host.base().cutoff(HistoryIds.parse(entry.history())).position()) {
        return true;
      }
    }
    return false;
  }

  private static Scenario joins(long seed, boolean raiseAtOnce) {
    return joins(seed, raiseAtOnce, FLAGS, WATCHES);
  }

  private static Scenario joins(
      long seed, boolean raiseAtOnce, List<FlagId> flags, List<Watch> watches) {
    Random random = Seeds.random(seed);
    List<Step> steps = new ArrayList<>();
    List<String> sent = new ArrayList<>();
    for (int joined = 0; joined < PROCESSES; joined++) {
      for (FlagId flag : flags) {
        boolean raised = raiseAtOnce || random.nextBoolean();
        steps.add(new Step("p" + joined, new Step.SetFlag(flag, raised), null));
      }
      for (int step = 0; step < STEPS_BETWEEN_JOINS; step++) {
        steps.add(new Step("p" + random.nextInt(joined + 1), anyOp(random, flags, sent), null));
      }
    }
    for (int process = 0; process < PROCESSES; process++) {
      steps.add(new Step("p" + process, new Step.End(), null));
    }
    return Timed.of(new Scenario(steps, watches));
  }

  private static Step.Op anyOp(Random random, List<FlagId> flags, List<String> sent) {
    int choice = random.nextInt(40);
    if (choice == 0) {
      return new Step.Restart();
    }
    if (choice < 15) {
      FlagId flag = flags.get(random.nextInt(flags.size()));
      return new Step.SetFlag(flag, random.nextInt(3) == 0);
    }
    if (choice < 25 || sent.isEmpty()) {
      sent.add("m" + sent.size());
      return new Step.Send(sent.get(sent.size() - 1));
    }
    int age = choice < 37 ? 0 : random.nextInt(sent.size());
    return new Step.Receive(sent.get(sent.size() - 1 - age));
  }

  private static Watch pair(String name, String flag, String on, String other, String otherOn) {
    return new Watch(name, List.of(term(flag, on), term(other, otherOn)), null, null);
  }

  private static Watch.Term term(String flag, String on) {
    String[] parts = flag.split("[\\[\\]]");
    return new Watch.Term(false, false, parts[0], parts.length > 1 ? parts[1] : null, on);
  }
}
