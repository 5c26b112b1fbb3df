package io.cutwatch.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.wire.ClusterView;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class DelayBudgetTest {
  @Test
  void shippersAreShownEachRunsOwnBudgetOrTheDefault() {
    var state = new LedgerState(new MemoryTable());
    state.apply(
        UUID.randomUUID(),
        new Command.StartRun("quick", null, List.of(), List.of(), 1, false, null, 0L, "", 25));
    state.apply(UUID.randomUUID(), new Command.StartRun("usual", null, List.of(), List.of(), 1));

    assertThat(DataPath.runsOf(state))
        .extracting(ClusterView.Run::delayBudgetMillis)
        .containsExactly(25, 100);
  }
}
