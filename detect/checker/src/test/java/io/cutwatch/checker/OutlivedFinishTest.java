package io.cutwatch.checker;

import static io.cutwatch.checker.ScriptedRun.send;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Counted cuts of processes that go on after their hosts have listed them. */
class OutlivedFinishTest {
  private static final List<String> ROSTER = List.of("a", "b", "c");

  @ParameterizedTest
  @CsvSource({
    "AT LEAST 2 lock@*, DIRECT",
    "AT LEAST 2 lock@*, VECTOR",
    "AT LEAST 2 HOLDS lock@*, DIRECT",
    "AT LEAST 2 HOLDS lock@*, VECTOR"
  })
  void aCountedCutWaitsForItsPast(String condition, StampKind stamps) {
    var matches = new TwoMatches(condition, stamps);
    assertThat(matches.run.detections).isEmpty();

    matches.run.ship(matches.late);
    matches.run.settle();

    assertThat(matches.reported()).containsExactly("a", "b");
  }

  @ParameterizedTest
  @EnumSource
  void aLossEndsTheWaitAndIsNamed(StampKind stamps) {
    var matches = new TwoMatches("AT LEAST 2 HOLDS lock@*", stamps);

    matches.finish(List.of(new RunFacts.Loss(matches.late.id(), "b", "abandoned")));

    assertThat(matches.reported()).containsExactly("a", "c");
    assertThat(matches.run.detections.get(0).afterGaps()).extracting(Gap::process).contains("b");
  }

  /** a overlaps b, and then c, which has heard of b's end. Only b's history is late. */
  private static final class TwoMatches {
    final ScriptedRun run;
    final ScriptedProbe late;
    private final List<RunFacts.Listed> listed;

    TwoMatches(String condition, StampKind stamps) {
      run = new ScriptedRun(condition);
      run.stamps = stamps;
      ScriptedProbe[] all = ROSTER.stream().map(run::openLive).toArray(ScriptedProbe[]::new);
      listed =
          IntStream.range(0, all.length)
              .mapToObj(i -> new RunFacts.Listed(all[i].id(), ROSTER.get(i), all[i].length(), 0))
              .toList();
      ScriptedProbe a = all[0];
      late = all[1];
      ScriptedProbe c = all[2];
      run.ship(all);
      finish(List.of());

      // With a's clock ahead, b cannot have told c of an end of a's hold.
      for (int i = 0; i < 10; i++) {
        a.probe().flag("busy").set(i % 2 == 0);
      }
      a.probe().flag("lock").set(true);
      late.probe().flag("lock").set(true);
      late.probe().flag("lock").set(false);
      send(late, c);
      c.probe().flag("lock").set(true);
      run.ship(a, c);
      run.settle();
    }

    void finish(List<RunFacts.Loss> losses) {
      run.checker.factsChanged(
          new RunFacts(1L + losses.size(), ROSTER, true, List.of(), listed, losses));
      run.settle();
    }

    List<String> reported() {
      assertThat(run.detections).hasSize(1);
      return run.detections.get(0).cut().stream().map(CutEntry::process).sorted().toList();
    }
  }
}
