package io.cutwatch.server.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.Refusals;
import io.cutwatch.model.BadInputException;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.server.raft.log.Request;
import io.cutwatch.server.raft.log.Rpc;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;

/**
 * Takes one node out of the cluster. It stays a member, and so keeps running, until its copies and
 * its vote are elsewhere. Every step can be repeated, by any node.
 */
final class Removal {
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Duration PAUSE = Duration.ofMillis(100);

  private final Ledger ledger;
  private final Supervisor supervisor;
  private final Rpc rpc;
  private final Succession succession;
  private final Address node;

  Removal(Ledger ledger, Supervisor supervisor, Rpc rpc, Succession succession, Address node) {
    this.ledger = ledger;
    this.supervisor = supervisor;
    this.rpc = rpc;
    this.succession = succession;
    this.node = node;
  }

  void run(UUID request, Runnable handOverCopies) {
    Threads.await(ledger.barrier(), PATIENCE);
    int attempt = 0;
    while (outcomeOfEnd(request, attempt).equals(Optional.of(Refusals.UNVERIFIED))) {
      attempt++;
    }
    if (outcomeOfEnd(request, attempt).equals(Optional.of(""))) {
      return; // By now, the node may have joined again.
    }
    if (!isMember() && supervisor.voters().addresses().contains(node)) {
      askLeader(new Request.Dismiss(node, false)); // An earlier release's leave was cut short.
      return;
    }
    if (ledger.view().strays().contains(node.toString())) {
      var forget = new Command.ForgetStray(node.toString());
      Threads.await(ledger.submit(idOfEnd(request, attempt), forget), PATIENCE);
      return;
    }
    askLeader(new Request.Dismiss(node, true));
    Threads.await(ledger.submit(request, new Command.BeginLeave(node.toString())), PATIENCE);
    do {
      handOverCopies.run();
    } while (!finish(idOfEnd(request, attempt++)));
  }

  private Optional<String> outcomeOfEnd(UUID request, int attempt) {
    return ledger.view().outcome(idOfEnd(request, attempt));
  }

  private static UUID idOfEnd(UUID request, int attempt) {
    return UUID.nameUUIDFromBytes((request + " end " + attempt).getBytes(UTF_8));
  }

  /** Returns false if the members have changed since the hand-over, which must then be redone. */
  private boolean finish(UUID request) {
    // Otherwise the request is a repeat, or the node has joined again. The ledger knows which.
    if (ledger.view().leaving().contains(node.toString())) {
      takeVote();
    }
    try {
      Threads.await(ledger.submit(request, new Command.FinishLeave(node.toString())), PATIENCE);
      return true;
    } catch (BadInputException e) {
      if (Refusals.UNVERIFIED.equals(e.getMessage())) {
        return false;
      }
      throw e;
    }
  }

  /** A client would ask the next node, whose wait would begin again, and so on without end. */
  private void takeVote() {
    long startNanos = System.nanoTime();
    while (true) {
      succession.await(node, startNanos);
      try {
        askLeader(new Request.Dismiss(node, false));
        return;
      } catch (UnavailableException e) {
        Threads.await(ledger.barrier(), PATIENCE); // If this node is cut off, another may do it.
        Succession.refuseIfLate(node, startNanos, "the voters cannot be changed");
      }
    }
  }

  private boolean isMember() {
    return ledger.view().members().stream().anyMatch(m -> m.name().equals(node.toString()));
  }

  private void askLeader(Request.Dismiss request) {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        Address leader = supervisor.leader().orElse(supervisor.self());
        String refusal = rpc.await(leader, request, String.class, PATIENCE);
        if (!refusal.isEmpty()) {
          throw new BadInputException(refusal);
        }
        return;
      } catch (IOException e) {
        if (System.nanoTime() - startNanos > PATIENCE.toNanos()) {
          throw new UnavailableException("the voters cannot be changed: " + e.getMessage());
        }
        Threads.sleep(PAUSE);
      }
    }
  }
}
