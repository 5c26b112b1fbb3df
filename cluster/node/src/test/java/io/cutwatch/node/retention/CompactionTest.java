package io.cutwatch.node.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.ledger.Run;
import io.cutwatch.node.checking.Scheduler;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.wire.Address;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class CompactionTest {
  private static final long MIB = 1 << 20;

  @Test
  void largePreludesAreWrittenAgainOnlyForFarMoreNewHistory() {
    assertThat(Compaction.isWorthwhile(MIB, 1_000 * MIB)).isFalse();
    assertThat(Compaction.isWorthwhile(2_000 * MIB, 1_000 * MIB)).isFalse();
    assertThat(Compaction.isWorthwhile(4_000 * MIB, 1_000 * MIB)).isTrue();
  }

  @Test
  void smallPreludesHoldNoBaseBack() {
    assertThat(Compaction.isWorthwhile(1, 5 * MIB)).isTrue();
  }

  @Test
  void aSixteenthMoreProcessesAreWorthABaseHoweverLittleTheyWrote() {
    assertThat(Compaction.keepsUpWithProcesses(1_499, 24_000)).isFalse();
    assertThat(Compaction.keepsUpWithProcesses(1_500, 24_000)).isTrue();
  }

  @Test
  void aCutIsDatedAfterItsHistoryWasListed() {
    var micros = new AtomicLong(1_000_000);
    Peer slow =
        answering(
            Peer.class,
            () -> {
              micros.addAndGet(5_000_000);
              return List.of();
            });
    try (var ledger = LocalLedger.inMemory();
        var peers = new Peers(new Address(Address.LOOPBACK, 1), slow, List::of, null)) {
      ledger.submit(new Command.StartRun("r", null, List.of(), List.of(), 1, false, 6_000L)).join();
      Run run = ledger.view().run("r");
      Scheduler clock = answering(Scheduler.class, micros::get);
      var parts =
          new Retainer.Parts(
              ledger, null, peers, null, clock, Runnable::run, null, Retainer.Endings.USUAL);
      var compaction =
          new Compaction(parts, null, run, run.retention(), Long.MAX_VALUE, micros.get(), true);

      compaction.make(new ReentrantLock());

      assertThat(compaction.cutMicros()).isEqualTo(6_000_000);
    }
  }

  private static <T> T answering(Class<T> type, Supplier<Object> answer) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(), new Class<?>[] {type}, (self, method, args) -> answer.get()));
  }
}
