package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.RunFacts;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Watch;
import io.cutwatch.probe.StampKind;
import io.cutwatch.properties.Recording.History;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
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
    Seeds.check(300, Workers::talking, this::check);

    assertThat(openEnds.sum()).isPositive();
  }

  @Test
  void keysThatPassFromWorkerToWorker() {
    Seeds.check(200, Workers::handingOver, this::check);

    assertThat(openEnds.sum()).isPositive();
  }

  void check(Scenario drawn, long seed) {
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
}
