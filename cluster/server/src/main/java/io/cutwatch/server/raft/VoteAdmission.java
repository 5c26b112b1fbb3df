package io.cutwatch.server.raft;

import io.cutwatch.server.raft.PeerState.Standing;
import io.cutwatch.wire.Address;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides whether a restarted voter may vote again while no quorum exists without it, as after a
 * loss of power. Pure.
 *
 * <p>Returning voters come in one at a time, the most up-to-date log first, and only until they are
 * a quorum. That quorum has the best log of all who answered, and cannot elect a worse one. So if
 * all voters answer, no commit is lost as long as one of its copies is intact, even if nobody can
 * tell which disk is an old one. If some do not answer, the evidence of the rest has to do.
 */
final class VoteAdmission {
  /** How long a quorum waits for the remaining voters. */
  static final Duration GRACE = Duration.ofSeconds(2);

  /** How long it waits for voters that should come in first, or elect a leader, but do not. */
  static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final Comparator<PeerState> BEST_FIRST =
      Comparator.comparing(PeerState::last).reversed().thenComparing(PeerState::id);

  private final PeerState self;
  private final List<PeerState> answers;
  private final Voters voters;
  private final List<PeerState> usable;

  VoteAdmission(PeerState self, List<PeerState> answers) {
    this.self = self;
    this.answers = answers;
    List<PeerState> withDisks =
        Stream.concat(Stream.of(self), answers.stream())
            .filter(PeerState::hasUsableDisk)
            .sorted(BEST_FIRST)
            .toList();
    this.voters = withDisks.get(0).voters();
    this.usable = withDisks.stream().filter(peer -> voters.find(peer.id()).isPresent()).toList();
  }

  /** The furthest that anyone, this node included, has seen its disk get. */
  long witnessed() {
    return Stream.concat(Stream.of(self), answers.stream())
        .mapToLong(peer -> peer.seen().getOrDefault(self.id(), -1L))
        .max()
        .orElseThrow();
  }

  Voters voters() {
    return voters;
  }

  boolean quorumAnswers() {
    return usable.contains(self) && voters.isQuorum(ids(usable.stream()));
  }

  /**
   * Returns what the voter must wait for, or nothing if it may vote.
   *
   * @param copied its directory is a copy, for which nobody has vouched
   * @param waited since a quorum began to answer
   */
  Optional<String> obstacle(boolean copied, Duration waited) {
    if (!quorumAnswers()) {
      return Optional.of("a majority of the voters " + voters.addresses());
    }
    if (copied && usable.size() < voters.all().size()) {
      return Optional.of("all of the voters " + voters.addresses() + ", as its files are a copy");
    }
    Set<Address> heard = answers.stream().map(PeerState::address).collect(Collectors.toSet());
    boolean allHeard =
        voters.addresses().stream().allMatch(a -> a.equals(self.address()) || heard.contains(a));
    if (!allHeard && waited.compareTo(GRACE) < 0) {
      return Optional.of("the remaining voters");
    }
    if (!copied && waited.compareTo(PATIENCE) >= 0) {
      return Optional.empty();
    }
    if (voters.isQuorum(ids(usable.stream().filter(peer -> peer.standing() == Standing.VOTING)))) {
      return Optional.of("the other voters to elect a leader");
    }
    PeerState next =
        usable.stream().filter(p -> p.standing() == Standing.RETURNING).findFirst().orElseThrow();
    return next.equals(self) ? Optional.empty() : Optional.of(next.address() + " to vote first");
  }

  private static Set<String> ids(Stream<PeerState> peers) {
    return peers.map(PeerState::id).collect(Collectors.toSet());
  }
}
