package io.cutwatch.node.retention;

import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Retention.StoredBase;
import io.cutwatch.ledger.Run;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Which of a run's late watches its next base or trim must allow for. Mostly that is all of them.
 * But watches may change faster than bases can be made for them. So once a trim is overdue, it
 * waits for none that has come lately, when the history was already older than the retention.
 */
final class Claims {
  private static final long LEAST_GRACE_MICROS = 10_000_000;
  private static final int LOOKS_PER_GRACE = 10;

  /** Any watch with a greater id came after this time, even if this node's ledger was behind. */
  private record Look(long micros, CompletableFuture<Long> lastWatchId) {}

  private record Ruling(long expiryMicros, long lastWatchId) {}

  private final Ledger ledger;
  private final Queue<Look> looks = new ArrayDeque<>();
  private long nextLookMicros = Long.MIN_VALUE;

  /** It stands while the base is made and evidence is taken, however long that lasts. */
  private volatile @Nullable Ruling ruling;

  Claims(Ledger ledger) {
    this.ledger = ledger;
  }

  /** The last id of those watches. The bases' dates and the time are by the steady clock. */
  long lastClaimant(Run run, Retention dated, long nowMicros) {
    StoredBase newest = dated.newest();
    if (newest.number() == 0 || !dated.hasLatecomer(run.watches(), Retention.EVERY_WATCH)) {
      return Retention.EVERY_WATCH;
    }
    if (dated.bases().size() == 1) {
      // A watch that is catching up would hold the cut back. The base is made again for it.
      return newest.lastWatchId();
    }
    long retainMicros = 1_000 * dated.retainMillis();
    long expiryMicros = newest.madeMicros() + retainMicros;
    long graceMicros = Math.max(LEAST_GRACE_MICROS, retainMicros);
    if (nowMicros >= expiryMicros) {
      look(run.name(), graceMicros, nowMicros);
    }
    return nowMicros < expiryMicros + graceMicros
        ? Retention.EVERY_WATCH
        : Math.max(newest.lastWatchId(), rule(expiryMicros));
  }

  private void look(String run, long graceMicros, long nowMicros) {
    looks.removeIf(
        look ->
            look.micros() < nowMicros - graceMicros
                || look.lastWatchId().isCompletedExceptionally());
    if (nowMicros >= nextLookMicros) {
      nextLookMicros = nowMicros + graceMicros / LOOKS_PER_GRACE;
      looks.add(
          new Look(
              nowMicros,
              ledger.barrier().thenApply(level -> ledger.view().run(run).lastWatchId())));
    }
  }

  private long rule(long expiryMicros) {
    Ruling standing = ruling;
    if (standing != null && standing.expiryMicros() == expiryMicros) {
      return standing.lastWatchId();
    }
    Look earliest = looks.peek();
    Long seen =
        earliest == null
            ? null
            : earliest.lastWatchId().exceptionally(failure -> null).getNow(null);
    if (seen == null) {
      return Retention.EVERY_WATCH;
    }
    ruling = new Ruling(expiryMicros, seen);
    return seen;
  }

  /**
   * Something else holds the trim back, so the watches that come meanwhile may yet have a claim.
   */
  void reopen() {
    ruling = null;
  }
}
