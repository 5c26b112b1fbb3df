package io.cutwatch.node.requests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.Report;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.RunFacts;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A process was lost with its host, and has a second history that {@code abandon} must spare. */
class LossesTest {
  private static final String RUN = "r";

  private final LocalLedger ledger = LocalLedger.inMemory();
  private final ScriptedProbe lost = ScriptedProbe.open(RUN, "a", 1, StampKind.DIRECT);
  private final ScriptedProbe healthy = ScriptedProbe.open(RUN, "a", 2, StampKind.DIRECT);
  private LongUnaryOperator lengthAtLook = look -> healthy.length();
  private long looks;
  private boolean readsFail;

  LossesTest() {
    ledger.submit(new Command.StartRun(RUN, null, List.of(), List.of(), 1)).join();
    healthy.probe().flag("f").set(true);
  }

  @AfterEach
  void close() {
    ledger.close();
  }

  @Test
  void aReadThatFailsGivesUpNothing() {
    healthy.probe().close();
    readsFail = true;
    assertThatThrownBy(this::abandoned).isInstanceOf(UnavailableException.class);
    readsFail = false;
    assertThat(abandoned()).containsExactly(lost.id());
  }

  @Test
  void aBacklogThatIsArrivingIsSparedThoughItBringsNoSighting() {
    lengthAtLook = look -> healthy.length() - (look == 0 ? 1 : 0);
    assertThat(abandoned()).containsExactly(lost.id());
  }

  /** After its host's clock has stepped back, an idle process is not reported for a while. */
  @Test
  void theUserChoosesAmongHistoriesThatAreEquallySilent() {
    assertThatThrownBy(this::abandoned)
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll(
            "--history", HistoryIds.format(lost.id()), HistoryIds.format(healthy.id()));
  }

  @Test
  void aHistoryThatIsLostAlreadyLeavesNoDoubt() {
    var earlier = new RunFacts.Loss(healthy.id(), "a", "abandoned");
    ledger.submit(new Command.LoseAll(RUN, List.of(earlier))).join();
    assertThat(abandoned()).contains(lost.id());
  }

  private List<Long> abandoned() {
    try (var peers = new Peers(new Address(Address.LOOPBACK, 1), store(), List::of, null)) {
      var report = new Report(RUN, false, false, 0, List.of(), List.of());
      var health = new HistoryHealth(ledger.view(), peers, RUN);
      return new Losses(ledger.view().run(RUN), health, report)
          .ofProcess("a").stream().map(RunFacts.Loss::history).toList();
    }
  }

  private Peer store() {
    return (Peer)
        Proxy.newProxyInstance(
            Peer.class.getClassLoader(),
            new Class<?>[] {Peer.class},
            (self, method, given) ->
                method.getName().equals("histories")
                    ? histories()
                    : read((long) given[1], (long) given[2], (int) given[3]));
  }

  private List<Peer.Held> histories() {
    return List.of(
        new Peer.Held(lost.id(), "a", lost.length(), 1),
        new Peer.Held(healthy.id(), "a", lengthAtLook.applyAsLong(looks++), 1));
  }

  private byte[] read(long history, long offset, int length) {
    if (readsFail) {
      throw new UncheckedIOException(new IOException("not just now"));
    }
    byte[] bytes = (history == lost.id() ? lost : healthy).bytes();
    return Arrays.copyOfRange(bytes, (int) offset, (int) offset + length);
  }
}
