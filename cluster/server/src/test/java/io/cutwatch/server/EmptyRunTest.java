package io.cutwatch.server;

import static io.cutwatch.api.Verdict.INCOMPLETE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.model.WatchSpec;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A run that no probe joined has checked nothing. */
class EmptyRunTest extends HostFixture {
  @Test
  void itDoesNotEndNeverHeldWithAnEmptyRoster() {
    var variables = new WatchSpec("split", "leader@$a AND leader@$b", null);
    cluster.client.startRun(RUN, new RunStart(null, List.of(), List.of(variables)));
    cluster.client.finishRun(RUN, RunFinish.of(List.of()));

    assertThat(cluster.finalReport(RUN).watches().get(0).verdict()).isEqualTo(INCOMPLETE);
  }

  @Test
  void itHasNoSeenRoster() {
    start(RUN);

    assertThatThrownBy(() -> cluster.client.seenRoster(RUN)).hasMessageContaining("no process");
  }
}
