package io.cutwatch.node.requests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.ledger.Codec;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.Patience;
import io.cutwatch.node.waiting.Threads;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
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
      commit(limit.checkStart(start("r" + run)).apply(start("r" + run)));
    }
    assertThatThrownBy(() -> limit.checkStart(start("next"))).hasMessageContaining("delete a run");
    limit.checkLateRoster("open", ROSTER);

    commit(new Command.DeleteRun("r0"));
    limit.checkStart(start("next"));
    assertThat(ledger.view().runs()).hasSize(10);
  }

  @Test
  void endedArmingsAreBounded() {
    var limit = new CatalogLimit(ledger.view(), 1 << 20);
    commit(new Command.StartRun("r", null, List.of(), List.of(new WatchSpec("w", "f@a", null)), 1));
    for (long now = 1; now <= 300; now++) {
      commit(new Command.RearmWatch("r", "w", now, now));
    }
    assertThatThrownBy(() -> limit.checkRearming(new WatchSpec("w", "f@a", null)))
        .hasMessageContaining("earlier armings");
  }

  @Test
  void theTextOfOneRunsWatchesIsBoundedAndRemovingOneMakesRoom() {
    var limit = new CatalogLimit(ledger.view(), 1 << 20);
    List<WatchSpec> fitting = watches("w", 30);
    List<WatchSpec> further = watches("further", 1);
    commit(new Command.StartRun("r", null, List.of(), fitting, 1));

    limit.checkAdding("r", fitting);
    assertThatThrownBy(() -> limit.checkAdding("r", further))
        .hasMessageContaining("remove a watch");
    commit(new Command.RemoveWatches("r", List.of("w0")));
    limit.checkAdding("r", further);
  }

  @Test
  void textCountsByItsBytesInAnyScript() {
    var limit = new CatalogLimit(ledger.view(), 1 << 20);
    limit.checkAdding("r", watches("w", 20, "k".repeat(450)));

    for (String key : List.of("键".repeat(450), "ж" + "k".repeat(449))) {
      assertThatThrownBy(() -> limit.checkAdding("r", watches("w", 20, key)))
          .hasMessageContaining("remove a watch");
    }
  }

  @Test
  void ofTwoAdditionsAtOnceThatDoNotFitTogetherOneIsRefused() {
    commit(new Command.StartRun("r", null, List.of(), List.of(), 1));
    WatchRequests requests = overtakenBy(1 << 20, other -> other.add(id(), "r", watches("a", 20)));

    assertThatThrownBy(() -> requests.add(id(), "r", watches("b", 20)))
        .hasMessageContaining("remove a watch");
    assertThat(ledger.view().run("r").watches()).hasSize(20);
  }

  @Test
  void twoThatFitTogetherAreBothAccepted() {
    commit(new Command.StartRun("r", null, List.of(), List.of(), 1));
    overtakenBy(1 << 20, other -> other.add(id(), "r", watches("a", 15)))
        .add(id(), "r", watches("b", 15));

    assertThat(ledger.view().run("r").watches()).hasSize(30);
  }

  @Test
  void aStartIsRefusedIfAnotherHasJustFilledTheCatalog() {
    WatchRequests requests = overtakenBy(1 << 20, other -> other.start(id(), start("first")));

    assertThatThrownBy(() -> requests.start(id(), start("second")))
        .hasMessageContaining("delete a run");
    assertThat(ledger.view().runs()).hasSize(1);
  }

  /** Another node's request is committed between the first check and its commit. */
  private WatchRequests overtakenBy(long heapBytes, Consumer<WatchRequests> request) {
    var other = new WatchRequests(ledger.view(), ledger::view, this::commit, heapBytes);
    var overtaken = new AtomicBoolean();
    return new WatchRequests(
        ledger.view(),
        ledger::view,
        (id, command) -> {
          if (!overtaken.getAndSet(true)) {
            request.accept(other);
          }
          commit(id, command);
        },
        heapBytes);
  }

  private static List<WatchSpec> watches(String prefix, int count) {
    return watches(prefix, count, "k".repeat(450));
  }

  private static List<WatchSpec> watches(String prefix, int count, String key) {
    String condition = "f[\"" + key + "\"]@a";
    return IntStream.range(0, count)
        .mapToObj(i -> new WatchSpec(prefix + i, condition, null))
        .toList();
  }

  private static Command.StartRun start(String run) {
    return new Command.StartRun(run, ROSTER, List.of(), List.of(), 1);
  }

  private static UUID id() {
    return UUID.randomUUID();
  }

  private void commit(Command command) {
    commit(id(), command);
  }

  private void commit(UUID id, Command command) {
    Command stored = Codec.decode(Codec.encode(command), Command.class);
    Threads.await(ledger.submit(id, stored), Patience.PATIENCE);
  }
}
