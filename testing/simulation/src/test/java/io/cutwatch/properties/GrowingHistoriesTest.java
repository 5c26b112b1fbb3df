package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.RunFacts;
import io.cutwatch.oracle.FlagId;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Step;
import io.cutwatch.oracle.Watch;
import io.cutwatch.oracle.Watch.Term;
import io.cutwatch.probe.StampKind;
import io.cutwatch.properties.Recording.History;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Turns are so short that each sweep and proof takes several, and some history grows between any
 * two. The answers must be the oracle's, and no end may fall back behind what the checker had seen.
 */
class GrowingHistoriesTest {
  private final LongAdder openEnds = new LongAdder();

  @Test
  void everyFormWithEveryClause() {
    Seeds.check(300, Crossings::generate, this::check);

    assertThat(openEnds.sum()).isPositive();
  }

  @Test
  void wideMatchesAmongWorkersThatGoOnTalking() {
    Seeds.check(300, seed -> workers(Seeds.random(seed)), this::check);

    assertThat(openEnds.sum()).isPositive();
  }

  private void check(Scenario drawn, long seed) {
    Random random = Seeds.random(~seed);
    var scenario =
        new Scenario(
            drawn.steps(),
            drawn.watches().stream().filter(each -> each.isValidFor(drawn.roster())).toList());
    StampKind stamps = random.nextInt(3) == 0 ? StampKind.VECTOR : StampKind.DIRECT;
    var staging =
        new Staging(
            stamps, true, random.nextBoolean(), Map.of(), true, false, Limits.shrunk(random, 0));
    var recording = new Recording(scenario, stamps, staging);
    List<Detection> found = new ArrayList<>();
    Map<Long, Long> seen = new HashMap<>();
    Consumer<Detection> judging = Runs.verifying(scenario, recording).andThen(found::add);
    var host =
        new Host(
            random,
            recording,
            new Host.Share(0, 1),
            judging.andThen(detection -> requireEndsSince(seen, detection, recording)),
            ShuffledRunner::new,
            staging.thresholds());
    List<RunFacts> facts = Runs.facts(recording);

    host.tell(facts.get(0));
    host.playStepByStep(scenario, seen::putAll);
    host.tell(facts.get(2));
    host.rest();

    var oracle = new SceneOracle(scenario, staging);
    for (Watch watch : scenario.watches().stream().filter(oracle::knows).toList()) {
      List<Detection> own = found.stream().filter(d -> d.watch().equals(watch.name())).toList();
      oracle.allows(watch, own);
      if (host.conclusion(watch.name()).gaps().isEmpty()) {
        oracle.asksNoMore(watch, own);
        oracle.confirms(watch, own, recording);
      }
    }
  }

  /** A checker that is behind may stop at the next event. An ended history is sighted too. */
  private void requireEndsSince(Map<Long, Long> seenAtRest, Detection found, Recording recording) {
    for (CutEntry entry : found.cut()) {
      History history = recording.history(HistoryIds.parse(entry.history()));
      Long seen = seenAtRest.get(history.id());
      if (seen != null && entry.open() && !entry.exited() && !entry.neverEnds()) {
        assertThat(entry.endMicros())
            .as("the end of %s in %s", entry, found.watch())
            .isGreaterThanOrEqualTo(Math.min(seen, lastSeenBy(entry.until(), history)));
        openEnds.increment();
      }
    }
  }

  /** When the process was last seen alive, up to the event at this position. */
  private static long lastSeenBy(long position, History history) {
    var record = new HistoryDecoder();
    record.feed(history.bytes(), 0, history.bytes().length);
    long wall = Long.MIN_VALUE;
    while (record.position() < position) {
      int type = record.next();
      if (type == HistoryDecoder.INCOMPLETE) {
        return Long.MAX_VALUE;
      }
      wall = type == HistoryFormat.RESTART ? wall : record.wall();
    }
    return wall;
  }

  /** Workers mostly raise their keys and keep them, and some restart. */
  private static Scenario workers(Random random) {
    List<String> workers =
        IntStream.range(0, random.nextInt(2, 10)).mapToObj(i -> "w-" + i).toList();
    List<Step> steps = new ArrayList<>();
    int length = random.nextInt(20, 150);
    for (int i = 0; i < length; i++) {
      String one = i < workers.size() ? workers.get(i) : pick(workers, random);
      String key = "k" + random.nextInt(2);
      int deed = random.nextInt(24);
      if (deed < 10) {
        steps.add(set(one, "busy", key, deed > 0));
      } else if (deed < 13) {
        steps.add(set(one, "owns", key, true));
        steps.add(set(one, "owns", key, random.nextInt(8) == 0));
      } else if (deed < 15) {
        steps.add(set("driver", "wanted", key, random.nextInt(4) > 0));
      } else if (deed == 15 && random.nextInt(3) == 0) {
        steps.add(new Step(one, new Step.Restart(), null));
      }
      steps.add(new Step(random.nextBoolean() ? "driver" : one, new Step.Send("m" + i), null));
      steps.add(new Step(pick(workers, random), new Step.Receive("m" + i), null));
    }
    new Scenario(steps, List.of())
        .unfinished()
        .forEach(process -> steps.add(new Step(process, new Step.End(), null)));
    List<Step> timed = Timed.of(new Scenario(steps, List.of())).steps();
    List<Watch> watches = new ArrayList<>();
    for (List<Term> terms : wideForms(workers.size())) {
      long micros = 10L * random.nextInt(length);
      int clause = random.nextInt(5);
      watches.add(
          new Watch(
              "wide-" + watches.size(),
              terms,
              List.of(),
              clause == 0 ? Long.valueOf(0) : null,
              clause == 1 || clause == 2 ? Long.valueOf(micros) : null,
              random.nextInt(5) == 0,
              random.nextInt(5) == 0 ? pick(timed, random).wallMicros() : null));
    }
    return new Scenario(LateWatchesTest.withOpeningTimes(timed), watches);
  }

  private static List<List<Term>> wideForms(int workers) {
    int most = Math.max(2, workers - 1);
    var wanted = new Term(false, false, "wanted", "$k", "driver");
    return List.of(
        List.of(new Term(true, false, "busy", "$k", "w-*")),
        List.of(new Term(true, false, "busy", "k0", "w-*")),
        List.of(new Term(true, true, "owns", "k0", "w-*")),
        List.of(wanted, new Term(true, true, "owns", "$k", "w-*")),
        List.of(wanted, new Term(false, most, true, "owns", "$k", "w-*")),
        List.of(new Term(false, most, false, "busy", "$k", "w-*")),
        List.of(new Term(false, most, false, "busy", "$k", "w-*", Term.Count.HOLDS)));
  }

  private static Step set(String process, String flag, String key, boolean value) {
    return new Step(process, new Step.SetFlag(new FlagId(flag, key), value), null);
  }

  private static <T> T pick(List<T> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
