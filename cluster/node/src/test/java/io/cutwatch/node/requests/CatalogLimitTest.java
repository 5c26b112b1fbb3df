package io.cutwatch.node.requests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.model.WatchSpec;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogLimitTest {
  private static final List<String> ROSTER =
      IntStream.range(10_000, 20_000).mapToObj(i -> "worker-" + i).toList();

  private final Ledger ledger = LocalLedger.inMemory();

  @Test
  void storedRostersRefuseAStartBeforeTheyRefuseAFinishAndDeletingMakesRoom() {
    var limit = new CatalogLimit(ledger.view(), 50 << 20);
    commit(new Command.StartRun("open", null, List.of(), List.of(), 1));
    for (int run = 0; run < 10; run++) {
      limit.checkStart("r" + run);
      commit(new Command.StartRun("r" + run, ROSTER, List.of(), List.of(), 1));
    }
    assertThatThrownBy(() -> limit.checkStart("next")).hasMessageContaining("delete a run");
    limit.checkLateRoster("open");

    commit(new Command.DeleteRun("r0"));
    limit.checkStart("next");
    assertThat(ledger.view().runs()).hasSize(10);
  }

  @Test
  void endedArmingsAreBounded() {
    var limit = new CatalogLimit(ledger.view(), 1 << 20);
    commit(new Command.StartRun("r", null, List.of(), List.of(new WatchSpec("w", "f@a", null)), 1));
    for (long now = 1; now <= 300; now++) {
      commit(new Command.RearmWatch("r", "w", now, now));
    }
    assertThatThrownBy(limit::checkRearming).hasMessageContaining("earlier armings");
  }

  @Test
  void theTextOfOneRunsWatchesIsBoundedAndRemovingOneMakesRoom() {
    var limit = new CatalogLimit(ledger.view(), 1 << 20);
    String condition = "f[\"" + "k".repeat(900) + "\"]@a";
    List<WatchSpec> fitting =
        IntStream.range(0, 30).mapToObj(i -> new WatchSpec("w" + i, condition, null)).toList();
    List<WatchSpec> further = List.of(new WatchSpec("further", condition, null));
    commit(new Command.StartRun("r", null, List.of(), fitting, 1));

    limit.checkAdding("r", fitting);
    assertThatThrownBy(() -> limit.checkAdding("r", further))
        .hasMessageContaining("remove a watch");
    commit(new Command.RemoveWatches("r", List.of("w0")));
    limit.checkAdding("r", further);
  }

  private void commit(Command command) {
    ledger.submit(command).join();
  }
}
