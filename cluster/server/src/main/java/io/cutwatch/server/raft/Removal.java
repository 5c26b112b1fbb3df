package io.cutwatch.server.raft;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.model.BadInputException;
import io.cutwatch.wire.Address;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Takes one node out of the members, then out of the voters, and waits for a spare to be seated.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Its callbacks pass every outcome on.
final class Removal {
  private static final Duration DISMISS_PATIENCE = Duration.ofSeconds(5);

  private static final Duration DISMISS_PAUSE = Duration.ofMillis(100);

  /** The spare may be dead, and must not keep another node from leaving. */
  private static final Duration SUCCESSION = Duration.ofSeconds(6);

  private final Ledger ledger;
  private final Supervisor supervisor;
  private final Rpc rpc;
  private final StopSignal stop;
  private final Address node;
  private final CompletableFuture<Void> done = new CompletableFuture<>();

  Removal(Ledger ledger, Supervisor supervisor, Rpc rpc, StopSignal stop, Address node) {
    this.ledger = ledger;
    this.supervisor = supervisor;
    this.rpc = rpc;
    this.stop = stop;
    this.node = node;
  }

  CompletableFuture<Void> start(UUID request) {
    if (supervisor.voters().addresses().equals(List.of(node))) {
      done.completeExceptionally(onlyVoter());
      return done;
    }
    // In this order, or the node would be offered the seat that it has just left.
    CompletableFuture<Void> removed =
        ledger.submit(request, new Command.RemoveMember(node.toString()));
    removed.whenComplete(
        (ignored, failure) -> {
          if (failure != null) {
            done.completeExceptionally(failure);
          } else if (isMember()) {
            done.complete(null); // The request is a repeat, and the node has joined again since.
          } else {
            dismiss();
          }
        });
    done.whenComplete((ignored, failure) -> removed.cancel(false));
    return done;
  }

  private boolean isMember() {
    return ledger.view().members().stream().anyMatch(m -> m.name().equals(node.toString()));
  }

  private void dismiss() {
    if (stop.isRaised() || done.isDone()) {
      done.cancel(false);
      return;
    }
    rpc.call(
            supervisor.leader().orElse(supervisor.self()),
            new Request.Dismiss(node),
            Boolean.class,
            DISMISS_PATIENCE)
        .whenComplete(
            (dismissed, failure) -> {
              if (failure != null) {
                CompletableFuture.delayedExecutor(DISMISS_PAUSE.toMillis(), TimeUnit.MILLISECONDS)
                    .execute(this::dismiss);
              } else if (dismissed) {
                done.completeOnTimeout(null, SUCCESSION.toMillis(), TimeUnit.MILLISECONDS);
                awaitSuccessor();
              } else {
                done.completeExceptionally(onlyVoter());
              }
            });
  }

  /** Until a spare has the seat, the cluster cannot afford the next step of a rolling change. */
  private void awaitSuccessor() {
    Voters voters = supervisor.voters();
    int seats = Math.min(Leadership.wantedVoters(ledger.view()), ledger.view().members().size());
    if (voters.previous().isEmpty()
        && !voters.addresses().contains(node)
        && voters.current().size() >= seats) {
      done.complete(null);
    } else if (!done.isDone()) {
      CompletableFuture.delayedExecutor(DISMISS_PAUSE.toMillis(), TimeUnit.MILLISECONDS)
          .execute(this::awaitSuccessor);
    }
  }

  private BadInputException onlyVoter() {
    return new BadInputException(node + " is the only node that holds the ledger");
  }
}
