package io.cutwatch.example.microraft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Report;
import io.cutwatch.api.Verdict;
import io.cutwatch.api.WatchReport;
import io.cutwatch.junit.TestRun;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.StampKind;
import io.cutwatch.watch.Watch;
import io.cutwatch.watch.WatchesFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("slow")
class ScenarioTest {
  @ParameterizedTest
  @EnumSource
  void raftHasTwoLeadersButNeverInOneTerm(StampKind stamps) throws Exception {
    List<WatchSpec> watches =
        WatchesFile.read(Path.of("watches.yaml")).stream().map(Watch::spec).toList();
    Report report;
    String explanation;
    try (TestRun run = TestRun.start(watches, stamps)) {
      Scenario.run(run.environment(Scenario.NAMES.toArray(String[]::new)));
      report = run.finish();
      explanation = run.explain();
    }

    Map<String, WatchReport> byName =
        report.watches().stream().collect(Collectors.toMap(WatchReport::name, watch -> watch));
    for (String name : List.of("two-leaders-in-one-term", "followed-before-elected")) {
      assertThat(byName.get(name).verdict()).as(explanation).isEqualTo(Verdict.NEVER_HELD);
    }
    assertThat(explanation).contains("The last that each had heard of the others");
    assertThat(byName.get("two-leaders").gaps()).isEmpty();
    assertThat(byName.get("two-leaders").detections())
        .isNotEmpty()
        .allSatisfy(
            reported ->
                assertThat(reported.detection().cut())
                    .extracting(CutEntry::note)
                    .hasSize(2)
                    .doesNotHaveDuplicates()
                    .allMatch(note -> note.startsWith("term ")));
  }
}
