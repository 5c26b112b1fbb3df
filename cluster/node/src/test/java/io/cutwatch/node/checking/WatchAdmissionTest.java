package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.peers.Job;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** With no retention no re-arming is refused, so a node must hold ended armings to its limit. */
class WatchAdmissionTest {
  private static final List<String> ROSTER =
      IntStream.range(0, 600).mapToObj(i -> "p" + i).toList();
  private static final WatchSpec WIDE = new WatchSpec("wide", "ALL f@* AND g@p0", null);

  private final Ledger ledger = LocalLedger.inMemory();

  @Test
  void endedArmingsCountTowardsTheLimitAndGiveWayToAnotherRun() {
    MemoryAccount memory = withTerms(1_200);
    startAndRearm("one", 3);
    WatchAdmission one = admitted("one", memory);

    assertThat(one.endedArmings())
        .extracting(ArmingTurns.Ended::terms)
        .containsExactly(244L, 244L, 244L);
    assertThat(one.roomForEndedArmings()).isEqualTo(300);

    startAndRearm("two", 0);
    assertThat(admitted("two", memory).problem()).isNull();
    assertThat(one.roomForEndedArmings()).isZero();
  }

  @Test
  void aRearmingLeavesOtherWatchesTheirCursors() {
    startAndRearm("one", 3);
    var pair = new WatchSpec("pair", "f@$a AND f@$b", null);
    ledger.submit(new Command.AddWatches("one", List.of(pair))).join();

    WatchAdmission one = admitted("one", withTerms(900));

    assertThat(ledger.view().run("one").watches()).hasSize(2).allMatch(one::admits);
    assertThat(one.roomForEndedArmings()).isEqualTo((900 - 600 - 75) / 2);
  }

  private static MemoryAccount withTerms(long terms) {
    return new MemoryAccount(terms * WatchSizes.HEAP_BYTES_PER_TERM / 2);
  }

  private void startAndRearm(String run, int times) {
    ledger.submit(new Command.StartRun(run, ROSTER, List.of(), List.of(WIDE), 1)).join();
    for (long now = 1; now <= times; now++) {
      ledger.submit(new Command.RearmWatch(run, WIDE.name(), now, now)).join();
    }
  }

  private WatchAdmission admitted(String name, MemoryAccount memory) {
    var admission = new WatchAdmission(Job.whole(name), memory.newGrant(() -> {}), watch -> false);
    admission.review(ledger.view().run(name), ROSTER.size());
    return admission;
  }
}
