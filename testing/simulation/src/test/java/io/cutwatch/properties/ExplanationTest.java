package io.cutwatch.properties;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Excerpt;
import io.cutwatch.model.Excerpt.Lane;
import io.cutwatch.model.Excerpt.Message;
import io.cutwatch.model.Excerpt.News;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.Insight;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.oracle.Scenario;
import io.cutwatch.oracle.Scenarios;
import io.cutwatch.oracle.Shape;
import io.cutwatch.probe.StampKind;
import io.cutwatch.properties.Faults.Fault;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.ConditionParser;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** All that an explanation shows is in the histories, and its chains and its cut hold together. */
@Tag("slow")
class ExplanationTest {
  private static final int DETECTIONS_EXPLAINED = 10;

  private final AtomicInteger longChains = new AtomicInteger();
  private final AtomicInteger missesWithVariables = new AtomicInteger();
  private final AtomicInteger missesWithout = new AtomicInteger();

  @ParameterizedTest
  @EnumSource
  void withWholeHistories(StampKind kind) {
    check(kind, Set.of(), Shape.SMALL, 150);
    check(kind, Set.of(), Shape.MEDIUM, 15);
    check(kind, Set.of(), Shape.LONG, 1);
    assertThat(missesWithVariables).hasPositiveValue();
    assertThat(missesWithout).hasPositiveValue();
    assertThat(longChains.get() > 0).isEqualTo(kind == StampKind.DIRECT);
  }

  @ParameterizedTest
  @EnumSource
  void withHistoryLateLostOrDamaged(StampKind kind) {
    check(kind, EnumSet.allOf(Fault.class), Shape.SMALL, 150);
    check(kind, EnumSet.allOf(Fault.class), Shape.MEDIUM, 10);
  }

  @ParameterizedTest
  @EnumSource
  void withOutages(StampKind kind) {
    Seeds.check(
        150,
        seed -> WithOutages.of(Scenarios.generate(seed, Shape.SMALL), seed),
        (scenario, seed) -> new Trial(scenario, Recording.of(scenario, kind), true).run(seed));
  }

  private void check(StampKind kind, Set<Fault> kinds, Shape shape, int count) {
    Seeds.check(
        count,
        seed -> Timed.generate(seed, shape),
        (scenario, seed) -> {
          var faults = new RandomFaults(seed, kinds, shape.steps() / 3);
          new Trial(scenario, new Recording(scenario, kind, faults), kinds.isEmpty()).run(seed);
        });
  }

  private final class Trial {
    private final Scenario scenario;
    private final Recording recording;
    private final boolean whole;
    private final Map<String, Set<List<Long>>> received = new HashMap<>();

    Trial(Scenario scenario, Recording recording, boolean whole) {
      this.scenario = scenario;
      this.recording = recording;
      this.whole = whole;
    }

    void run(long seed) {
      List<Detection> found = new ArrayList<>();
      var host = new Host(Seeds.random(seed), recording, new Host.Share(0, 1), found::add);
      host.play(Judge.watches(scenario), Runs.facts(recording));
      Consumer<Detection> verifying = Runs.verifying(scenario, recording);
      for (Detection detection : found.stream().limit(DETECTIONS_EXPLAINED).toList()) {
        String condition = Runs.spec(scenario, detection).condition();
        Insight insight = host.inquire(c -> c.explain(detection, condition, List.of()));
        if (whole && insight.detection().join() == null) {
          verifying.accept(insight.detection());
        }
        checkMessages(insight.excerpt());
        checkCut(detection, insight.excerpt());
      }
      for (WatchSpec watch : Judge.watches(scenario)) {
        Excerpt miss = host.inquire(checker -> checker.explain(watch.name())).excerpt();
        if (miss != null) {
          (watch.condition().contains("$") ? missesWithVariables : missesWithout).incrementAndGet();
          checkMessages(miss);
          checkMiss(watch, miss);
        }
      }
    }

    private void checkMessages(Excerpt excerpt) {
      for (Message message : excerpt.messages()) {
        long sender = HistoryIds.parse(excerpt.lanes().get(message.from()).history());
        String receiver = excerpt.lanes().get(message.to()).history();
        var record = List.of(sender, message.sentAt(), message.receivedAt());
        assertThat(received.computeIfAbsent(receiver, this::receivesOf).contains(record))
            .as("%s is recorded", message)
            .isTrue();
      }
      excerpt.heard().stream().filter(n -> !n.chain().isEmpty()).forEach(n -> follow(excerpt, n));
    }

    private void follow(Excerpt excerpt, News news) {
      int lane = news.about();
      long time = news.event().time();
      for (Message message : news.chain()) {
        assertThat(message.from()).isEqualTo(lane);
        assertThat(message.sentAt()).isGreaterThanOrEqualTo(time);
        lane = message.to();
        time = message.receivedAt();
      }
      assertThat(excerpt.messages()).containsAll(news.chain());
      assertThat(lane).isEqualTo(news.hearer());
      assertThat(time).isLessThanOrEqualTo(excerpt.lanes().get(lane).interval().start().time());
      longChains.addAndGet(news.chain().size() > 1 ? 1 : 0);
    }

    private void checkCut(Detection detection, Excerpt excerpt) {
      List<Lane> lanes = excerpt.lanes();
      for (int i = 0; i < detection.cut().size(); i++) {
        Excerpt.Interval interval = lanes.get(i).interval();
        assertThat(interval.start() == null ? 0 : interval.start().position())
            .isEqualTo(detection.cut().get(i).from());
        assertThat(lanes.get(i).cut())
            .as("the cut of %s in %s", detection, excerpt)
            .isGreaterThanOrEqualTo(interval.start() == null ? 0 : interval.start().time())
            .isLessThan(interval.end() == null ? Long.MAX_VALUE : interval.end().time());
      }
      assertThat(excerpt.messages())
          .noneMatch(
              m ->
                  m.receivedAt() <= lanes.get(m.to()).cut()
                      && m.sentAt() > lanes.get(m.from()).cut());
      for (News news : excerpt.heard()) {
        CutEntry hearer = detection.cut().get(news.hearer());
        if (whole && !hearer.clockIsBound()) {
          long position = hearer.clock().getOrDefault(lanes.get(news.about()).process(), 0L);
          assertThat(news.event() == null ? 0 : news.event().position()).isEqualTo(position);
          assertThat(news.chain().isEmpty()).isEqualTo(position == 0);
        }
      }
    }

    private void checkMiss(WatchSpec watch, Excerpt miss) {
      Excerpt.Event end = miss.lanes().get(0).interval().end();
      if (miss.heard().isEmpty()) {
        Condition condition = ConditionParser.parse(watch.condition());
        assertThat(condition.wallKeyword()).isNotNull();
        long slack = Math.min(0, Objects.requireNonNullElse(condition.slackMicros(), 0L));
        long lastStart =
            miss.lanes().stream()
                .limit(2)
                .map(lane -> lane.interval().start())
                .filter(Objects::nonNull)
                .mapToLong(Excerpt.Event::micros)
                .max()
                .orElseThrow();
        assertThat(end.micros()).isLessThan(lastStart - slack);
      } else {
        assertThat(miss.heard().get(0).event()).isEqualTo(end);
        assertThat(miss.heard().get(0).chain()).isNotEmpty();
      }
    }

    /** Each as its sender, the sender's time and the receiver's. */
    private Set<List<Long>> receivesOf(String history) {
      byte[] bytes = recording.history(HistoryIds.parse(history)).bytes();
      var record = new HistoryDecoder();
      record.feed(bytes, 0, bytes.length);
      List<Long> peers = new ArrayList<>();
      Set<List<Long>> receives = new HashSet<>();
      for (int type = record.next(); type != HistoryDecoder.INCOMPLETE; type = record.next()) {
        if (type == HistoryFormat.PEER) {
          peers.add(record.id());
        } else if (type == HistoryDecoder.HEARD) {
          receives.add(
              List.of(peers.get((int) record.argument()), record.sentAt(), record.heardAt()));
        }
      }
      return receives;
    }
  }
}
