package io.cutwatch.load.tidewater;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.cutwatch.load.tidewater.Topology.Job;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.RosterCheck;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LayoutTest {
  private static Workload workload(double scale, Shape shape, long seed) {
    return new Workload(scale, 1.5e6 * scale, seed, shape, Payload.STANDARD, 0, 1, 2, 3, 14);
  }

  @Test
  void scaleOneHasTheStandardProcessesAndRates() {
    Topology topology = new Topology(1, Shape.STANDARD);
    assertThat(List.of(Job.values()).stream().map(topology::count))
        .containsExactly(120, 60, 360, 60);
    assertThat(topology.roster()).hasSize(600).doesNotHaveDuplicates();
    assertThat(Workload.settlementsPerSecond(Workload.STANDARD_RATE))
        .isCloseTo(50_000, withinPercentage(0.01));
    assertThat(workload(1, Shape.STANDARD, 1).paymentsPerSecond() * 6 + 100_000)
        .isCloseTo(1.5e6, withinPercentage(0.01));
  }

  @ParameterizedTest
  @CsvSource({
    "0.001,STANDARD,1",
    "0.03,LAGGING,1",
    "0.05,MESH,1",
    "0.6,STANDARD,1",
    "1,STANDARD,1",
    "0.02,GROUPS,2",
    "1,GROUPS,10"
  })
  void everyScaleHasTwentyValidWatchesAndItsCausalGraphs(double scale, Shape shape, int graphs) {
    Topology topology = new Topology(scale, shape);
    Map<String, String> watches = Watches.of(workload(scale, shape, 1));
    assertThat(watches.values()).hasSize(20).doesNotHaveDuplicates();
    watches
        .values()
        .forEach(text -> RosterCheck.check(ConditionParser.parse(text), topology.roster()));
    assertThat(components(topology)).isEqualTo(graphs);
  }

  @Test
  void headroomScaleHasWatchesOverZonesAndOverAllOfOneGraph() {
    Topology topology = new Topology(16.67, Shape.STANDARD);
    List<String> roster = topology.roster();
    assertThat(roster).hasSize(10_030).doesNotHaveDuplicates();
    assertThat(components(topology)).isEqualTo(1);
    Map<String, String> watches = Watches.of(workload(16.67, Shape.STANDARD, 1));
    watches.values().forEach(text -> RosterCheck.check(ConditionParser.parse(text), roster));
    assertThat(watches).containsEntry("all-idle", "ALL idle@*").containsKey("audit-under-lock");
    for (int zone = 0; zone < 8; zone++) {
      String suffix = "-zone" + zone;
      assertThat(watches).containsEntry("all-flushing" + suffix, "ALL flushing@*" + suffix);
      assertThat(roster.stream().filter(name -> name.endsWith(suffix))).hasSizeGreaterThan(1_000);
    }
  }

  private static int components(Topology topology) {
    BitSet seen = new BitSet();
    int components = 0;
    for (int root = 0; root < topology.processes(); root = seen.nextClearBit(root), components++) {
      seen.set(root);
      ArrayDeque<Integer> frontier = new ArrayDeque<>(List.of(root));
      while (!frontier.isEmpty()) {
        int process = frontier.remove();
        for (int peer = 0; peer < topology.processes(); peer++) {
          if (!seen.get(peer) && topology.linked(process, peer)) {
            seen.set(peer);
            frontier.add(peer);
          }
        }
      }
    }
    return components;
  }

  @Test
  void accountsAreDistinctNewForEachSeedAndDrawnByZipfsLaw() {
    Topology topology = new Topology(1, Shape.STANDARD);
    Accounts accounts = new Accounts(workload(1, Shape.STANDARD, 1), topology, 0);
    assertThat(IntStream.range(0, accounts.count()).mapToLong(accounts::number).distinct().count())
        .isEqualTo(200_000);
    assertThat(new Accounts(workload(1, Shape.STANDARD, 2), topology, 0).number(0))
        .isNotEqualTo(accounts.number(0));

    int draws = 2_000_000;
    int[] hits = new int[accounts.count()];
    SplittableRandom random = new SplittableRandom(1);
    IntStream.range(0, draws).forEach(draw -> hits[accounts.draw(random)]++);
    double harmonic = IntStream.rangeClosed(1, hits.length).mapToDouble(k -> 1.0 / k).sum();
    for (int rank : new int[] {1, 2, 10}) {
      assertThat((double) hits[rank - 1]).isCloseTo(draws / harmonic / rank, withinPercentage(3));
    }
    assertThat((double) IntStream.of(hits).skip(100_000).sum())
        .isCloseTo(draws * Math.log(2) / harmonic, withinPercentage(3));
  }

  @ParameterizedTest
  @CsvSource({"STANDARD,200", "SMALL,64", "HEAVY,197"})
  void payloadsHaveTheirStatedMeans(Payload payload, double mean) {
    SplittableRandom random = new SplittableRandom(1);
    assertThat(
            IntStream.range(0, 2_000_000)
                .map(i -> payload.nextSize(random))
                .average()
                .orElseThrow())
        .isCloseTo(mean, withinPercentage(2));
  }

  @Test
  void workloadSurvivesItsTripToAWorker() {
    Workload workload = workload(0.07, Shape.LAGGING, -5);
    assertThat(Workload.fromArguments(workload.toArguments().toArray(String[]::new)))
        .isEqualTo(workload);
  }
}
