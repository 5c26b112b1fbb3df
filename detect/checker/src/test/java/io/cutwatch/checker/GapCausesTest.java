package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Gap;
import io.cutwatch.probe.internal.ScriptedProbe;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class GapCausesTest {
  @Test
  void eachGapOfAHistoryHasItsOwnReason() {
    ScriptedRun run = new ScriptedRun("up@a");
    ScriptedProbe a = run.openLive("a");
    a.probe().flag("up");
    a.beginGap();
    a.endGap();
    a.probe().stamp(ByteBuffer.allocate(0));

    assertThat(run.conclude(a).gaps())
        .extracting(Gap::reason)
        .containsExactlyInAnyOrder("spool space ran out", "a message left without its stamp");
  }
}
