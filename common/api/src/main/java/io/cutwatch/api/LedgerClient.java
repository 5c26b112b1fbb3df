package io.cutwatch.api;

import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Talks to one node about its own ledger, which works without a majority. */
public final class LedgerClient {
  private static final Duration SILENCE = Duration.ofSeconds(10);
  private static final Duration PAUSE = Duration.ofMillis(100);

  private final HttpNode node;
  private final Duration patience;

  private interface Call<T> {
    T make() throws IOException;
  }

  /** It keeps trying for {@code patience}, while the node cannot answer. */
  public LedgerClient(Address node, @Nullable Credential credential, Duration patience) {
    Credential.requireBeyondLoopback(node, credential);
    this.node =
        new HttpNode(node, credential == null ? null : credential.sslContext().getSocketFactory());
    this.patience = patience;
  }

  public LedgerOutlook outlook() {
    return retry(() -> node.get(LedgerOutlook.class, "/api/ledger", SILENCE));
  }

  /** Has the node go on from its own log. */
  public void force(LedgerOutlook.Log shown) {
    force(null, shown, LedgerOutlook.ANY_ERA);
  }

  /**
   * Consents, for once, to giving up any commits beyond the log that the node {@code from} has
   * shown.
   */
  public void force(@Nullable String from, LedgerOutlook.Log shown, long era) {
    String target =
        HttpNode.target(
            "/api/ledger/force",
            "term",
            shown.term(),
            "index",
            shown.index(),
            "from",
            from,
            "era",
            era);
    retry(
        () -> {
          node.change("POST", target, UUID.randomUUID(), null, SILENCE);
          return node;
        });
  }

  /** A {@link Failover} would ask only a node that has a majority. */
  private <T> T retry(Call<T> call) {
    long deadline = System.nanoTime() + patience.toNanos();
    while (true) {
      try {
        return call.make();
      } catch (IOException e) {
        if (System.nanoTime() - deadline > 0 || Thread.currentThread().isInterrupted()) {
          throw new DebuggerException(node + " could not answer: " + e.getMessage(), e);
        }
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }
}
