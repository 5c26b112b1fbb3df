package io.cutwatch.server.raft;

import static java.util.stream.Collectors.toSet;

import io.cutwatch.ledger.LedgerView;
import io.cutwatch.model.BadInputException;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.server.raft.admission.KnownPeers;
import io.cutwatch.server.raft.log.PeerState;
import io.cutwatch.server.raft.log.Voters;
import io.cutwatch.server.raft.voting.Seating;
import io.cutwatch.wire.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Waits for a spare member to take the seat of a leaving voter. That is one change of the voters,
 * so the ledger is never a vote short.
 */
final class Succession {
  private static final Duration LOOK = Duration.ofMillis(100);
  private static final Duration BETWEEN_ROLL_CALLS = Duration.ofSeconds(6);
  private static final Duration ROLL_CALL = Duration.ofSeconds(5);

  /** Twice what the leader takes to give up on a dead spare, and to turn to another zone. */
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final LedgerView view;
  private final Supervisor supervisor;
  private final KnownPeers knownPeers;

  Succession(LedgerView view, Supervisor supervisor, KnownPeers knownPeers) {
    this.view = view;
    this.supervisor = supervisor;
    this.knownPeers = knownPeers;
  }

  /**
   * Returns once no live member is due a seat. A dead spare keeps nobody from leaving.
   *
   * @param startNanos when the leave began to wait for its vote to move
   * @throws BadInputException if a live spare does not take its seat
   */
  void await(Address leaver, long startNanos) {
    while (!endsSoon(leaver)) {
      Optional<String> obstacle = obstacle(callTheRoll());
      if (obstacle.isEmpty()) {
        return;
      }
      refuseIfLate(leaver, startNanos, obstacle.get());
    }
  }

  static void refuseIfLate(Address leaver, long startNanos, String obstacle) {
    if (System.nanoTime() - startNanos > PATIENCE.toNanos()) {
      throw new BadInputException(
          "%s is still a member, since %s. Keep every other node up, see `status`, and repeat the leave"
              .formatted(leaver, obstacle));
    }
  }

  private boolean endsSoon(Address leaver) {
    long startNanos = System.nanoTime();
    while (view.leaving().contains(leaver.toString()) && !isSucceeded()) {
      if (System.nanoTime() - startNanos > BETWEEN_ROLL_CALLS.toNanos()) {
        return false;
      }
      Threads.sleep(LOOK);
    }
    return true;
  }

  private boolean isSucceeded() {
    Voters voters = supervisor.voters();
    return voters.previous().isEmpty() && Seating.of(view).successors(voters.addresses()).isEmpty();
  }

  private List<PeerState> callTheRoll() {
    List<Address> members = view.members().stream().map(m -> Address.parse(m.name())).toList();
    try {
      List<PeerState> answers = new ArrayList<>(knownPeers.greet(members, ROLL_CALL));
      supervisor.state().ifPresent(answers::add);
      return answers;
    } catch (InterruptedException e) {
      throw Threads.interrupted(e);
    }
  }

  /** It goes by the leader's voters, since a node that has lost its seat hears of them late. */
  private Optional<String> obstacle(List<PeerState> answers) {
    PeerState leader =
        answers.stream()
            .filter(PeerState::leads)
            .max(Comparator.comparingLong(PeerState::term))
            .orElse(null);
    if (leader == null || !leader.voters().previous().isEmpty()) {
      return Optional.of("the ledger has no leader, or its voters are still changing");
    }
    Set<Address> live = answers.stream().map(PeerState::address).collect(toSet());
    List<Address> voters = leader.voters().addresses();
    return Seating.of(view, node -> !live.contains(node)).successors(voters).stream()
        .findFirst()
        .map(spare -> "%s vote, and %s has not taken its seat".formatted(voters, spare));
  }
}
