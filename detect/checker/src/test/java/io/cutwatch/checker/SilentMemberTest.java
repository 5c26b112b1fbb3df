package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.RunFacts;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A count is broken while a process that could have taken part is not seen. */
class SilentMemberTest {
  private static final String WATCH = "AT LEAST 2 up@*";

  @Test
  void theWatchSaysWhomItWaitsForAndWhatEndsTheWait() {
    var run = new ScriptedRun(WATCH);
    ScriptedProbe[] holders = {run.openLive("a"), run.openLive("b")};
    ScriptedProbe silent = run.openLive("c");
    run.sight(1, silent);
    for (ScriptedProbe holder : holders) {
      holder.setWall(10);
      holder.probe().flag("up").set(true);
    }
    for (long wall = 100; wall < 200; wall++) {
      run.sight(wall, holders);
    }

    assertThat(run.detections).isEmpty();
    assertThat(run.checker.progress(WATCH).waitingFor()).contains("process c", "abandon --process");

    var loss = new RunFacts.Loss(silent.id(), "c", "abandoned");
    run.checker.factsChanged(new RunFacts(1, null, false, List.of(), List.of(), List.of(loss)));
    run.settle();
    assertThat(run.detections).hasSize(1);
  }
}
