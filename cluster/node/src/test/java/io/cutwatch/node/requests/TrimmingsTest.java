package io.cutwatch.node.requests;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Status;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.model.RunFacts;
import io.cutwatch.node.handover.RemainsSurvey;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.store.bytes.Copy;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Extent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** One node has the start and the end of an abandoned history. The other may have the middle. */
class TrimmingsTest {
  private static final Address SELF = new Address("self", 1);
  private static final Address OTHER = new Address("other", 1);

  @Test
  void bytesBehindAHoleCountAsTrimmedOnlyOnceNoNodeCanFillIt() {
    assertThat(trimmedBytes(() -> List.of(new Copy(1, 10, List.of())))).isEqualTo(90);
    assertThat(trimmedBytes(() -> List.of(new Copy(1, 50, List.of())))).isZero();
    assertThat(
            trimmedBytes(
                () -> {
                  throw new UncheckedIOException(new IOException("no answer"));
                }))
        .isZero();
  }

  private static long trimmedBytes(Supplier<List<Copy>> others) {
    Map<Address, Peer> nodes =
        Map.of(
            SELF, having(() -> List.of(new Copy(1, 10, List.of(new Extent(50, 100))))),
            OTHER, having(others));
    try (LocalLedger ledger = LocalLedger.inMemory();
        var peers = new Peers(SELF, nodes::get, () -> List.of(OTHER), Runnable::run)) {
      ledger
          .submit(new Command.StartRun("r", null, List.of(), List.of(), 1, false, 60_000L))
          .join();
      ledger.submit(new Command.Lose("r", new RunFacts.Loss(1L, "a", "abandoned"))).join();
      Status.Retention status =
          new Trimmings(ledger.view(), ledger.view().run("r"))
              .status(List::of, new RemainsSurvey(ledger.view(), peers), 0, null);
      return status.trimmedBytes();
    }
  }

  private static Peer having(Supplier<List<Copy>> copies) {
    return (Peer)
        Proxy.newProxyInstance(
            Peer.class.getClassLoader(),
            new Class<?>[] {Peer.class},
            (self, method, given) -> copies.get());
  }
}
