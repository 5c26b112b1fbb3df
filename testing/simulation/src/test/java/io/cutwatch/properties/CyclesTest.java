package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.history.Provenance;
import io.cutwatch.model.ClockJump;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Clocks.Breach;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.oracle.CycleScenarios;
import io.cutwatch.oracle.Cycles;
import io.cutwatch.oracle.Cycles.Arc;
import io.cutwatch.oracle.Interval;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Skew;
import io.cutwatch.oracle.Step;
import io.cutwatch.probe.StampKind;
import io.cutwatch.properties.Faults.Fault;
import io.cutwatch.properties.TrimmingHost.Trimming;
import io.cutwatch.verify.Verification;
import io.cutwatch.verify.Verification.Outcome;
import io.cutwatch.verify.Verifier;
import io.cutwatch.watch.Rings;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Holds CYCLE to the oracle, alone and where it meets each other feature. */
@Tag("slow")
class CyclesTest {
  private static final LongFunction<Scenario> SCENARIOS =
      seed ->
          seed % 20 == 19
              ? CycleScenarios.generate(seed, 60, 400)
              : CycleScenarios.generate(seed, seed % 2 == 0 ? 4 : 10, seed % 3 == 0 ? 30 : 120);

  private final LongAdder rings = new LongAdder();
  private final LongAdder neverHeld = new LongAdder();

  private void check(int seeds, Consumer<Trial> property) {
    Seeds.check(
        seeds,
        SCENARIOS,
        (scenario, seed) -> {
          var trial = new Trial(scenario, seed);
          try {
            property.accept(trial);
          } catch (AssertionError | RuntimeException wrong) {
            throw new AssertionError(wrong + "\nin " + trial, wrong);
          }
        });
    if (Long.getLong("seed") == null) {
      assertThat(rings.sum()).isGreaterThan(seeds / 2);
      assertThat(neverHeld.sum()).isGreaterThan(seeds / 4);
    }
  }

  @Test
  void eachComponentHasItsShortestRingReportedHoweverTheHistoryArrives() {
    check(500, Trial::withWholeHistories);
  }

  @Test
  void aRetentionChangesNoRingOfAWatchThatIsRearmedOrAddedLate() {
    check(400, Trial::underARetention);
  }

  @Test
  void aProcessIsForgottenOnlyOnceItsArcsCanBeInNoRing() {
    var forgotten = new LongAdder();
    check(300, trial -> forgotten.add(trial.withProcessesThatEnd()));
    assertThat(forgotten.sum()).isPositive();
  }

  @Test
  void doubtsAndLostHistoryMakeNoFalseRingAndHideNoneWithoutAGap() {
    check(400, Trial::withFaults);
  }

  @Test
  void arcsThatStartAtOneTimeGiveEveryCheckerTheSameRings() {
    check(200, Trial::withEqualTimes);
  }

  @Test
  void aRingThatOnlyTheClocksCouldMakeIsAGap() {
    check(400, Trial::withDifferingClocks);
  }

  private static String ringOf(Detection found) {
    return found.instance()
        + Rings.arcsOf(found).stream().map(arc -> arc.history() + ":" + arc.from()).toList();
  }

  private final class Trial {
    private Scenario truth;
    private final long seed;
    private final Random random;
    private final List<RingWatch> watches;
    private final List<Detection> found = new ArrayList<>();
    private Scenario seen;
    private Faults faults;
    private Recording recording;
    private Clocks clocks = Clocks.EXACT;

    Trial(Scenario truth, long seed) {
      this.truth = truth;
      this.seed = seed;
      seen = truth;
      random = Seeds.random(seed);
      watches = RingWatch.draw(random, SCENARIOS.apply(seed).steps().size());
    }

    private void record(Faults given) {
      faults = given;
      recording = new Recording(seen, seed % 4 == 0 ? StampKind.VECTOR : StampKind.DIRECT, given);
    }

    private List<WatchSpec> specs() {
      return watches.stream().map(RingWatch::spec).toList();
    }

    void withWholeHistories() {
      Staging staging = Staging.draw(random);
      record(staging);
      List<RunFacts> facts = Runs.facts(recording);
      List<Host> hosts = new ArrayList<>();
      for (int shares = random.nextInt(4) == 0 ? 2 : 1; hosts.size() < shares; ) {
        var host = new Host(random, recording, new Host.Share(hosts.size(), shares), found::add);
        hosts.add(host);
        if (staging.hasRoster()) {
          host.tell(facts.get(0));

          host.answerNoRollCall();
        }
        host.play(specs(), facts.subList(1, facts.size()));
      }
      boolean isForeseen = !staging.live() || (staging.hasRoster() && staging.aliases().isEmpty());
      for (RingWatch watch : watches) {
        List<Gap> gaps = gapsOf(hosts.stream().map(h -> h.conclusion(watch.name())).toList());
        verify(watch, own(watch));
        judge(watch, own(watch), gaps, isForeseen && !staging.killed(), Long.MAX_VALUE);
        if (!staging.killed()) {
          assertThat(gaps).as("gaps of %s", watch).allMatch(this::isOfTheRun);
        }
      }
      for (RingWatch watch : watches) {
        own(watch).stream()
            .limit(1)
            .forEach(
                first -> {
                  explain(hosts.get(0), watch, first);
                  refuteForgeries(watch, first);
                });
      }
    }

    private void refuteForgeries(RingWatch watch, Detection real) {
      List<CutEntry> cut = real.cut();
      Detection lacksAnArc =
          new Detection(
              real.watch(),
              real.instance(),
              real.bindings(),
              cut.subList(1, cut.size()),
              null,
              null,
              List.of());
      Detection isBoundWrongly =
          new Detection(
              real.watch(),
              real.instance(),
              Map.of("from", "x", "to", "y"),
              cut,
              null,
              null,
              List.of());
      String condition = watch.spec().condition();
      Verifier verifier = Runs.verifier(recording);
      Stream<Verification> ofOtherWatches =
          Stream.of(
                  condition.replace("@", "@other"),
                  condition.replace("waits", "other"),
                  "CYCLE waits[$from,$to]@* FOR 1h",
                  "TWICE waits[$from,$to]@*")
              .map(other -> verifier.verify(new WatchSpec(watch.name(), other, null), real));
      Stream<Verification> ofOtherCuts =
          Stream.of(lacksAnArc, isBoundWrongly)
              .map(forged -> verifier.verify(watch.spec(), forged));
      assertThat(Stream.concat(ofOtherWatches, ofOtherCuts).map(Verification::outcome))
          .as("forgeries of %s", real)
          .containsOnly(Outcome.REFUTED);
    }

    private void explain(Host host, RingWatch watch, Detection detection) {
      Detection latest =
          host.inquire(checker -> checker.explain(detection, watch.spec().condition(), List.of()))
              .detection();
      List<Arc> ring = watch.confirm(latest, watch.oracle(truth, faults), seen, recording);
      if (!watch.isOnce()) {
        assertThat(Rings.arcsOf(latest).stream().map(CutEntry::until))
            .isEqualTo(ring.stream().map(arc -> (long) arc.interval().until()).toList());
      }
    }

    void underARetention() {
      Staging staging = Staging.draw(random);
      record(staging);
      List<RunFacts> facts = Runs.facts(recording);
      var host = new TrimmingHost(random, truth, recording, any -> {}, staging.thresholds());
      boolean isForeseen = !staging.live() || (staging.hasRoster() && staging.aliases().isEmpty());
      upset(host, staging, isForeseen);
      host.answerNoRollCall();
      host.tell(staging.hasRoster() ? facts.get(0) : RunFacts.NONE);
      int moment = random.nextInt(truth.steps().size());
      long micros = truth.steps().get(moment).wallMicros();
      int shipped = random.nextInt(moment + 1);
      RingWatch late = watches.get(random.nextInt(watches.size()));
      RingWatch rearmed = watches.get(random.nextInt(watches.size()));
      List<RingWatch> early = watches.stream().filter(watch -> !watch.equals(late)).toList();
      early.forEach(watch -> host.addWatch(watch.spec()));
      host.play(0, shipped, random.nextInt(1, 6));
      host.addWatch(late.spec());
      String ended = host.rearm(rearmed.name(), micros, micros);
      host.play(shipped, truth.steps().size(), random.nextInt(1, 8));
      host.finish(facts.get(2));
      boolean isExact = isForeseen && !staging.killed();
      judgeTrimmed(host, ended, rearmed, isExact, micros, !rearmed.equals(late));
      for (RingWatch watch : watches) {
        boolean isNew = watch.equals(rearmed);
        RingWatch armed = isNew ? watch.since(micros) : watch;
        judgeTrimmed(
            host, watch.name(), armed, isExact, Long.MAX_VALUE, !isNew && !watch.equals(late));
      }
    }

    /** Returns how many were forgotten. One process's history comes only at the end. */
    long withProcessesThatEnd() {
      List<Step> steps = new ArrayList<>();
      truth
          .roster()
          .forEach(
              process -> steps.add(new Step(process, new Step.Send("opens " + process), 999_990L)));
      int opened = steps.size();
      List<Step> own =
          truth.steps().stream().filter(step -> !(step.op() instanceof Step.Receive)).toList();
      Map<String, Long> ends = new HashMap<>();
      truth
          .roster()
          .forEach(
              process -> ends.put(process, 1_000_000L + 10L * random.nextInt(2 * own.size() + 1)));
      for (Step step : own) {
        if (ends.containsKey(step.process())) {
          boolean isLast =
              step.op() instanceof Step.End || step.wallMicros() >= ends.get(step.process());
          steps.add(isLast ? new Step(step.process(), new Step.End(), step.wallMicros()) : step);
          ends.keySet().removeIf(process -> isLast && process.equals(step.process()));
        }
      }
      truth = new Scenario(steps, truth.watches());
      seen = truth;
      faults = Faults.NONE.inALiveRun();
      recording = new Recording(truth, StampKind.DIRECT, faults);
      var host = new TrimmingHost(random, truth, recording, any -> {});
      host.expectNobodyBack();
      List<RingWatch> lasting = watches.stream().filter(watch -> !watch.isOnce()).toList();
      lasting.forEach(watch -> host.addWatch(watch.spec()));
      host.play(0, opened, 1);
      Map<Long, Long> prompt =
          recording.histories().stream()
              .skip(random.nextInt(2))
              .collect(Collectors.toMap(Recording.History::id, each -> (long) each.bytes().length));
      host.playRounds(Collections.nCopies(5, prompt));
      host.finish(Runs.facts(recording).get(2));
      lasting.forEach(watch -> judgeTrimmed(host, watch.name(), watch, true, Long.MAX_VALUE, true));
      return host.forgotten();
    }

    private void upset(TrimmingHost host, Staging staging, boolean isForeseen) {
      host.trim(random.nextInt(3) > 0 ? Trimming.AT_ONCE : Trimming.SOME_BASES_LATER);
      if (staging.killed()) {
        host.expectUnseenDeaths();
      }
      if (staging.givesUp()) {
        host.expectNobodyBack();
      }
      if (!isForeseen) {
        host.expectUnforeseenArcs();
      }
      if (random.nextInt(3) == 0) {
        host.splitShares();
      }
      if (random.nextInt(4) == 0) {
        host.failBetweenBases();
      }
    }

    private void judgeTrimmed(
        TrimmingHost host,
        String key,
        RingWatch watch,
        boolean isExact,
        long untilMicros,
        boolean sawAll) {
      List<Gap> gaps = gapsOf(host.conclusions(key));
      Collection<Detection> own = host.detections(key).values();
      for (Detection each : own) {
        Verification result = host.verifier().verify(watch.spec(), each);
        assertThat(result.outcome()).as("%s of %s", result, each).isNotEqualTo(Outcome.REFUTED);
      }
      if (isExact && sawAll) {
        assertThat(gaps).as("gaps of %s", watch).allMatch(this::isOfTheRun);
      }
      judge(watch, own, gaps, isExact && gaps.stream().allMatch(this::isOfTheRun), untilMicros);
    }

    void withFaults() {
      Set<Fault> kinds = EnumSet.of(Fault.SPOOL_FREED);
      Stream.of(Fault.values()).filter(any -> random.nextInt(3) == 0).forEach(kinds::add);
      record(new RandomFaults(seed, kinds, 5 + random.nextInt(100)));
      List<RunFacts> facts = new ArrayList<>(Runs.facts(recording));
      facts.add(Runs.abandoned(recording));
      var host = new Host(random, recording, new Host.Share(0, 1), found::add);
      host.tellStoredLengths();
      host.play(specs(), facts);
      var trimming = new TrimmingHost(random, truth, recording, any -> {});
      trimming.expectUnforeseenArcs();
      trimming.tell(facts.get(0));
      specs().forEach(trimming::addWatch);
      trimming.play(0, truth.steps().size(), 6);
      trimming.finish(facts.get(3));
      for (RingWatch watch : watches) {
        judgeTrimmed(trimming, watch.name(), watch, false, Long.MAX_VALUE, true);
        verify(watch, own(watch));
        judge(
            watch,
            own(watch),
            gapsOf(List.of(host.conclusion(watch.name()))),
            false,
            Long.MAX_VALUE);
      }
    }

    void withEqualTimes() {
      long tick = 10L << random.nextInt(1, 6);
      seen =
          new Scenario(
              truth.steps().stream()
                  .map(step -> new Step(step.process(), step.op(), step.wallMicros() / tick * tick))
                  .toList(),
              truth.watches());
      record(random.nextBoolean() ? Faults.NONE : Faults.NONE.inALiveRun());
      List<RunFacts> facts = Runs.facts(recording);
      var host = new Host(random, recording, new Host.Share(0, 1), found::add);
      host.tell(facts.get(0));
      host.answerNoRollCall();
      host.play(specs(), facts.subList(1, facts.size()));
      TrimmingHost racer = race(facts);
      for (RingWatch watch : watches) {
        List<Gap> gaps = gapsOf(List.of(host.conclusion(watch.name())));
        verify(watch, own(watch));
        assertSameRings(watch, racer);
        assertThat(own(watch).isEmpty())
            .as("%s finds no ring", watch)
            .isEqualTo(watch.oracle(seen, faults).reports().isEmpty());
        assertThat(gaps).as("gaps of %s", watch).allMatch(this::isOfTheRun);
        rings.add(own(watch).size());
        neverHeld.add(own(watch).isEmpty() ? 1 : 0);
      }
    }

    /** Checks the run again, under a retention. */
    private TrimmingHost race(List<RunFacts> facts) {
      var racer = new TrimmingHost(random, seen, recording, any -> {});
      racer.answerNoRollCall();
      racer.tell(facts.get(0));
      specs().forEach(racer::addWatch);
      racer.play(0, seen.steps().size(), 6);
      racer.finish(facts.get(2));
      return racer;
    }

    private void assertSameRings(RingWatch watch, TrimmingHost racer) {
      assertThat(racer.detections(watch.name()).values().stream().map(CyclesTest::ringOf))
          .as("the rings that another checker has of %s", watch)
          .containsExactlyInAnyOrderElementsOf(
              own(watch).stream().map(CyclesTest::ringOf).collect(Collectors.toSet()));
    }

    void withDifferingClocks() {
      long tolerance = List.of(4L, 25L, 100L).get(random.nextInt(3));
      int trouble = random.nextInt(6);
      int moment = random.nextInt(truth.steps().size());
      long from = truth.steps().get(moment).wallMicros();
      Skew skew =
          trouble == 2
              ? Skew.ofOneHost(truth.roster())
              : Skew.draw(truth.roster(), trouble == 0 ? 1_000 : tolerance, random);
      long by = trouble == 2 && random.nextBoolean() ? random.nextInt(-150, 150) : 0;
      var stretch = new Breach(from + Math.min(0, by) - 10, from + Math.max(0, by) + 1, "set");
      var jump = new ClockJump(stretch, Math.abs(by), List.of(Provenance.named("host-0").host()));
      var breach =
          trouble == 0
              ? new Breach(Long.MIN_VALUE, Long.MAX_VALUE, "far off")
              : new Breach(from, from + random.nextInt(200), "idle");
      clocks =
          new Clocks(
              tolerance,
              trouble < 2 ? List.of(breach) : List.of(),
              by == 0 ? List.of() : List.of(jump));
      seen = skew.asSeenIfSet(truth, "host-0", moment, by);
      record(new OnHosts(skew));
      List<RunFacts> facts = Runs.facts(recording, clocks);
      var host = new Host(random, recording, new Host.Share(0, 1), found::add);
      host.tell(facts.get(0));
      host.answerNoRollCall();
      host.play(specs(), facts.subList(1, facts.size()));
      TrimmingHost racer = race(facts);
      for (RingWatch watch : watches) {
        List<Gap> gaps = gapsOf(List.of(host.conclusion(watch.name())));
        verify(watch, own(watch));
        assertSameRings(watch, racer);
        // A clock that is set back gives several arcs one time.
        if (by >= 0) {
          judgeSkewed(watch, gaps, trouble == 2 && by == 0 ? 0 : 2 * (tolerance + by));
        }
      }
    }

    private void judgeSkewed(RingWatch watch, List<Gap> gaps, long margin) {
      // A ring on one machine takes the time of an arming to be of that machine's clock.
      Cycles oracle = watch.armedLaterBy(-margin).oracle(truth, faults);
      own(watch).forEach(each -> watch.confirm(each, oracle, seen, recording));
      if (own(watch).isEmpty() && gaps.isEmpty()) {
        assertThat(watch.armedLaterBy(margin).oracle(truth, faults).reports())
            .as("missed by %s", watch)
            .isEmpty();
        neverHeld.increment();
      }
      rings.add(own(watch).size());
      if (clocks.breaches().isEmpty() || watch.isOnce()) {
        if (!watch.harderBy(margin).oracle(truth, faults).reports().isEmpty()) {
          assertThat(own(watch))
              .as("what passes %s by more than the tolerance", watch)
              .isNotEmpty();
        }
        if (watch.harderBy(-margin).oracle(truth, faults).reports().isEmpty()) {
          assertThat(gaps).as("gaps of %s", watch).allMatch(this::isOfTheRun);
        }
      }
    }

    private List<Detection> own(RingWatch watch) {
      return found.stream().filter(each -> each.watch().equals(watch.name())).toList();
    }

    private boolean isOfTheRun(Gap gap) {
      return gap.reason().equals("history not finished")
          || gap.reason().startsWith("the roster has no process")
          || gap.reason().startsWith("no process has declared");
    }

    private List<Gap> gapsOf(List<Conclusion> shares) {
      List<Gap> gaps = shares.stream().flatMap(each -> each.gaps().stream()).toList();
      assertThat(gaps).noneMatch(gap -> gap.reason().startsWith(Gap.OF_A_BUG));
      return gaps;
    }

    private void verify(RingWatch watch, List<Detection> own) {
      for (Detection each : own) {
        Verification result = Runs.verifier(recording, clocks).verify(watch.spec(), each);
        assertThat(result.outcome()).as("%s of %s", result, each).isEqualTo(Outcome.VERIFIED);
      }
    }

    /** {@code isExact}: no process came unforeseen, and all times are known. */
    private void judge(
        RingWatch watch, Collection<Detection> own, List<Gap> gaps, boolean isExact, long until) {
      Cycles oracle = watch.oracle(truth, faults);
      List<List<Arc>> due =
          oracle.reports().stream()
              .filter(ring -> ring.get(ring.size() - 1).startMicros() <= until)
              .toList();
      Set<List<Arc>> reported = new HashSet<>();
      for (Detection each : own) {
        List<Arc> ring = watch.confirm(each, oracle, seen, recording);
        reported.add(ring);
        assertThat(ring).allMatch(arc -> arc.startMicros() <= until);
        if (isExact) {
          checkEntries(watch, Rings.arcsOf(each), ring, oracle);
        }
      }
      if (isExact) {
        assertThat(reported).as("the rings of %s", watch).containsExactlyInAnyOrderElementsOf(due);
      } else if (gaps.isEmpty() && (watch.isOnce() || faults.killed())) {
        // Another ring may stand for the component.
        assertThat(due.isEmpty() || !own.isEmpty()).as("%s finds one of %s", watch, due).isTrue();
      } else if (gaps.isEmpty()) {
        assertThat(reported.stream().map(Cycles::instanceOf))
            .as("the rings of %s", watch)
            .containsAll(due.stream().map(Cycles::instanceOf).toList());
      }
      rings.add(reported.size());
      neverHeld.add(own.isEmpty() && gaps.isEmpty() ? 1 : 0);
    }

    private void checkEntries(
        RingWatch watch, List<CutEntry> entries, List<Arc> ring, Cycles oracle) {
      for (int i = 0; i < ring.size(); i++) {
        Interval interval = ring.get(i).interval();
        CutEntry entry = entries.get(i);
        assertThat(entry.from()).isEqualTo(interval.from());
        assertThat(entry.startMicros()).isEqualTo(interval.startMicros());
        long number = watch.isOnce() ? 1 : oracle.numberOf(ring.get(i));
        assertThat(entry.interval())
            .as("the number of %s", entry)
            .isBetween(entry.intervalIsBound() ? 1 : number, number);
        for (CutEntry other : entries) {
          long heard =
              oracle
                  .execution()
                  .clock(interval, ring.get(entries.indexOf(other)).interval().process());
          assertThat(entry.clock().getOrDefault(other.process(), 0L))
              .as("the clock of %s", entry)
              .isBetween(heard, entry.clockIsBound() ? Long.MAX_VALUE : heard);
        }
      }
    }

    @Override
    public String toString() {
      return faults + " under " + clocks + " with " + specs();
    }
  }

  private record OnHosts(Skew skew) implements Faults {
    @Override
    public Set<Fault> before(Step step) {
      return Set.of();
    }

    @Override
    public boolean live() {
      return true;
    }

    @Override
    public String hostOf(String process) {
      return skew.hostOf(process);
    }
  }
}
