package io.cutwatch.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.RunFacts;
import io.cutwatch.wire.HostId;
import java.util.List;
import org.junit.jupiter.api.Test;

class LateListTest {
  private static final String RUN = "soak";
  private static final long HISTORY = 7;

  private final LocalLedger ledger = LocalLedger.inMemory();

  /**
   * Or no shipper could report that history, and a silent node could never leave without a loss.
   */
  @Test
  void aDeadShippersListDoesNotTakeAHistoryBackFromItsSuccessor() {
    commit(new Command.StartRun(RUN, null, List.of(), List.of(), 1));
    commit(new Command.RegisterHost("host", 1, List.of()));
    commit(new Command.FinishRun(RUN, null, List.of(), 2));
    commit(new Command.RegisterHost("host", 2, List.of(1L)));
    commit(listBy(2));

    commit(listBy(1));

    assertThat(ledger.view().deliveringHosts(RUN)).containsExactly(new HostId("host", 2));
  }

  private static Command listBy(long spool) {
    var listed = new RunFacts.Listed(HISTORY, "p", 130, 0);
    return new Command.ListHistories(RUN, "host", spool, List.of(listed), true, List.of(HISTORY));
  }

  private void commit(Command command) {
    ledger.submit(command).join();
  }
}
