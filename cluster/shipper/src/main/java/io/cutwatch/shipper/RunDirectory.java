package io.cutwatch.shipper;

import io.cutwatch.shipper.Spools.Mark;
import io.cutwatch.shipper.Spools.Owner;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.ClusterView.RunState;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Decides whether a listing of a run's directory shows all that the run has had on this host. */
final class RunDirectory {
  final Spools.RunId id;
  final Spools.Run spools;

  private final Spools root;
  private final Dispatcher dispatcher;
  private @Nullable Doubt doubt;
  private boolean claimed;
  private boolean lacksAHistory;
  private boolean repeatedDoubts;

  RunDirectory(Spools.RunId id, Spools.Run spools, Spools root, Dispatcher dispatcher) {
    this.id = id;
    this.spools = spools;
    this.root = root;
    this.dispatcher = dispatcher;
  }

  /**
   * Ties the directory to the run, unless its lack of a claim shows that it was deleted. Then it
   * lets a later shipper tell that it was deleted, or whose it was.
   */
  private void claim() throws IOException {
    if (!claimed && !root.remembers(id)) {
      spools.forgetShippedHistories(); // They went to an earlier run of this name.
    }
    if (!claimed && (!root.remembers(id) || spools.owner(id) == Owner.THIS_RUN)) {
      spools.claimFor(id);
      root.remember(id);
    }
    claimed = true;
  }

  /**
   * Whether the host may vouch for the directory now. If not, it sees to it that the run gets a
   * gap, after which it may.
   *
   * @param confirmed a majority has just confirmed the view
   */
  boolean isSound(boolean confirmed) throws IOException {
    claim(); // A full disk may refuse it until some of the spools have been shipped.
    if (doubt != null && doubt.isSettled()) {
      root.rememberLoss(id, doubt.cause.name());
      clearSigns();
      doubt = null;
    }
    Doubt.Cause cause = doubt == null ? causeForDoubt() : null;
    if (cause == Doubt.Cause.SET_BACK && !confirmed) {
      dispatcher.views.confirm();
    } else if (cause != null) {
      doubt =
          new Doubt(
              id.name(),
              dispatcher.registration.id(),
              cause,
              dispatcher.requests,
              dispatcher.clock);
    }
    return cause == null && doubt == null;
  }

  /**
   * As {@link #isSound}, with a look for each unlisted history. Ask it just before vouching.
   *
   * @param accountedFor as in {@link Spools.Run#lacksAHistory}
   */
  boolean isWhole(LongPredicate accountedFor) throws IOException {
    lacksAHistory = lacksAHistory || spools.lacksAHistory(accountedFor);
    boolean whole = isSound(false);
    if (whole && !repeatedDoubts) {
      repeatDoubts();
    }
    return whole;
  }

  /** Their signs were cleared once the ledger had them, but a restore may have undone that. */
  private void repeatDoubts() throws IOException {
    for (Doubt.Cause cause : Doubt.Cause.values()) {
      if (root.remembersLoss(id, cause.name())) {
        dispatcher.requests.add(cause.request(id.name(), dispatcher.registration.id(), Map.of()));
      }
    }
    repeatedDoubts = true;
  }

  private Doubt.@Nullable Cause causeForDoubt() throws IOException {
    if (lacksAHistory || spools.owner(id) != Owner.THIS_RUN) {
      return Doubt.Cause.REMOVED;
    }
    if (!spools.has(Mark.FINISHED)) {
      return spools.has(Mark.TURNED_AWAY) ? Doubt.Cause.TURNED_AWAY : null;
    }
    boolean forgotten =
        known().state() == RunState.RUNNING || (spools.has(Mark.LISTED) && isAwaited());
    return forgotten ? Doubt.Cause.SET_BACK : null;
  }

  private void clearSigns() throws IOException {
    spools.claimFor(id);
    root.remember(id);
    spools.forgetDeletedHistories();
    lacksAHistory = false;
    spools.remove(Mark.TURNED_AWAY);
    spools.remove(Mark.LISTED);
    if (known().state() == RunState.RUNNING) {
      spools.remove(Mark.FINISHED);
    }
  }

  /** Whether the run has finished, and waits for the list of this very spool. */
  boolean isAwaited() {
    return dispatcher.registration.isAwaitedBy(known());
  }

  boolean isFinished() {
    return known().state() == RunState.FINISHED;
  }

  ClusterView.Run known() {
    return Objects.requireNonNull(dispatcher.views.run(id.name()));
  }
}
