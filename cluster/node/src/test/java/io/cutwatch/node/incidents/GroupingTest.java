package io.cutwatch.node.incidents;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Incident;
import io.cutwatch.api.IncidentIndex;
import io.cutwatch.api.Reported;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.report.IncidentSummary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

class GroupingTest {
  private static final Grouping.Rules RULES =
      Grouping.Rules.of(
          new WatchSpec(
              "w", "lock[$k]@$a AND lock[$k]@$b", null, null, List.of(Map.of("k", "filed"))));
  private static final long SECOND = 1_000_000;

  private final Grouping grouping = new Grouping();
  private final List<Reported> all = new ArrayList<>();

  @RepeatedTest(20)
  void inAnyOrderAnIncidentIsAChainOfShortPausesOnTheSameProcesses(RepetitionInfo seed) {
    var random = new Random(seed.getCurrentRepetition());
    Map<String, TreeSet<Long>> times = new HashMap<>();
    for (int i = 0; i < 200; i++) {
      String other = "p" + random.nextInt(3);
      long micros = random.nextInt(-100, 100) * 10 * SECOND;
      times.computeIfAbsent(other, absent -> new TreeSet<>()).add(micros);
      add("k" + random.nextInt(4), other, micros, null);
    }

    List<Incident> incidents = grouping.incidents();

    times.forEach(
        (other, own) ->
            assertThat(incidents)
                .filteredOn(each -> each.processes().contains(other))
                .extracting(Incident::fromMicros)
                .containsExactlyInAnyOrderElementsOf(
                    own.stream()
                        .filter(at -> own.subSet(at - 30 * SECOND, at).isEmpty())
                        .toList()));
    for (Incident each : incidents) {
      assertThat(
              all.stream()
                  .filter(each::contains)
                  .map(found -> found.detection().bindings().get("k"))
                  .distinct())
          .hasSize(each.keyCount());
    }
    assertEachDetectionLeadsToOneIncident();
  }

  @Test
  void overlapsInRealTimeComeFirstAndKnownOnesLast() {
    add("filed", "known", 0L, true);
    add("1", "apart", 0L, false);
    add("1", "apart", 0L, false);
    add("1", "open", 0L, null);
    add("1", "timeless", null, null);
    add("1", "real", 0L, true);
    add("2", "real", 19 * SECOND, null);

    assertThat(grouping.incidents())
        .map(each -> new IncidentSummary(each).toString())
        .containsExactly(
            "2 keys, between a and real, over 19 s; at least 1 overlapped in real time",
            "1 key, between a and open; for 1, an overlap in real time was not known at detection",
            "1 key, between a and timeless",
            "2 detections on 1 key, between a and apart; none overlapped in real time",
            "1 key, between a and known; 1 overlapped in real time; 1 known");
    assertEachDetectionLeadsToOneIncident();
  }

  @Test
  void beyondItsBoundsItStillCountsAllAndKeepsARealOverlapApart() {
    IntStream.rangeClosed(0, Grouping.MAX_KEYS).forEach(key -> add("k" + key, "b", 0L, false));
    IntStream.range(0, Grouping.MAX_INCIDENTS + 9)
        .forEach(i -> add("k", "p" + i, i * SECOND, false));
    add("k", "timeless", null, null);
    add("k", "real", 0L, true);

    List<Incident> incidents = grouping.incidents();

    assertThat(incidents).hasSize(Grouping.MAX_INCIDENTS + 2);
    assertThat(incidents.get(0).processes()).containsExactly("a", "real");
    assertThat(incidents)
        .filteredOn(each -> each.first() == 1)
        .singleElement()
        .extracting(Incident::keyCount)
        .isNull();
    assertEachDetectionLeadsToOneIncident();
  }

  private void assertEachDetectionLeadsToOneIncident() {
    var index = new IncidentIndex(grouping.incidents());
    assertThat(all.stream().collect(Collectors.groupingBy(index::find, Collectors.counting())))
        .isEqualTo(
            grouping.incidents().stream()
                .collect(Collectors.toMap(each -> each, Incident::detectionCount)));
  }

  private void add(String key, String other, @Nullable Long micros, @Nullable Boolean overlapped) {
    List<CutEntry> cut =
        (all.size() % 2 == 0 ? Stream.of("a", other) : Stream.of(other, "a"))
            .map(
                name ->
                    new CutEntry(
                        name, "1", 1, 1, 2, Map.of(), false, false, false, micros, micros, null, 0))
            .toList();
    var found =
        new Reported(
            all.size() + 1L,
            new Detection(
                "w", "", Map.of("k", key, "a", "a", "b", other), cut, null, overlapped, List.of()));
    all.add(found);
    grouping.add(found, RULES);
  }
}
