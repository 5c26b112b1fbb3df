package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An explanation has the ends that came after its detection. */
class LaterEndsTest {
  private static final long SECOND = 1_000_000;

  @Test
  void namesakesHaveTheirs() {
    var run = new ScriptedRun(1 << 20, "AT LEAST 2 up@p");
    var both = List.of(run.openLive("p"), run.openLive("p"));
    both.forEach(each -> each.probe().flag("up").set(true));
    run.sight(SECOND, both.get(0), both.get(1));
    assertThat(run.detections).hasSize(1);

    for (var each : both) {
      each.setWall(2 * SECOND);
      each.probe().flag("up").set(false);
      run.sight(3 * SECOND, each);
    }

    assertThat(explainedCut(run)).hasSize(2).noneMatch(CutEntry::open);
  }

  @Test
  void soHasATermBesideACountThatMayHaveLeftItsProcessOut() {
    var run = new ScriptedRun(1 << 20, "AT LEAST 1 up@p* AND serving@p1");
    var counted = run.openLive("p0");
    var server = run.openLive("p1");
    counted.probe().flag("up").set(true);
    server.probe().flag("serving").set(true);
    run.sight(SECOND, counted, server);
    assertThat(run.detections).hasSize(1);

    server.setWall(2 * SECOND);
    server.probe().flag("serving").set(false);
    run.sight(3 * SECOND, counted, server);

    assertThat(explainedCut(run)).extracting(CutEntry::open).containsExactly(true, false);
  }

  private static List<CutEntry> explainedCut(ScriptedRun run) {
    var found = run.detections.get(0);
    var inquiry = run.checker.explain(found, found.watch(), List.of());
    while (inquiry.step()) {
      run.settle();
    }
    return inquiry.answer().detection().cut();
  }
}
