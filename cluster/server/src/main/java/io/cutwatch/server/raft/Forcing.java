package io.cutwatch.server.raft;

import io.cutwatch.api.LedgerOutlook;
import io.cutwatch.model.BadInputException;
import io.cutwatch.node.requests.Inputs;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.server.raft.admission.KnownPeers;
import io.cutwatch.server.raft.disk.Consent;
import io.cutwatch.server.raft.log.Eras;
import io.cutwatch.server.raft.log.PeerState;
import io.cutwatch.server.raft.log.Position;
import io.cutwatch.server.raft.log.Sighting;
import io.cutwatch.wire.Address;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Lets a user make this node go on from a log of their choice, while the ledger has no majority.
 */
public final class Forcing {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final RaftLedger ledger;
  private final Supervisor supervisor;
  private final KnownPeers knownPeers;

  Forcing(RaftLedger ledger, Supervisor supervisor, KnownPeers knownPeers) {
    this.ledger = ledger;
    this.supervisor = supervisor;
    this.knownPeers = knownPeers;
  }

  /** What {@link #force} would give up, as far as the nodes that answer can tell. */
  public LedgerOutlook outlook() {
    boolean hasMajority = hasMajority();
    PeerState self =
        supervisor
            .state()
            .orElseThrow(() -> new UnavailableException("it has yet to read its ledger"));
    Set<Address> voters = new LinkedHashSet<>(self.voters().addresses());
    voters.remove(self.address());
    Set<Address> possible = voters.size() <= 1 ? knownPeers.possibleVotersAndPeers() : Set.of();
    KnownPeers.Survey survey =
        survey(
            Stream.of(voters, possible, knownPeers.contacts())
                .flatMap(Collection::stream)
                .toList());
    List<PeerState> answers = survey.answers();
    // An old log does not name those who have become voters since.
    survey.silent().stream().filter(possible::contains).forEach(voters::add);
    answers.stream()
        .filter(peer -> peer.last().compareTo(self.last()) > 0)
        .forEach(peer -> voters.add(peer.address()));
    long committed =
        Stream.concat(Stream.of(self), answers.stream())
            .flatMap(peer -> peer.seen().values().stream())
            .max(Comparator.naturalOrder())
            .filter(seen -> seen.era() >= Eras.of(self.last().term()))
            .map(Sighting::index)
            .orElse(-1L);
    long latestEra =
        Stream.concat(Stream.of(self), answers.stream())
            .mapToLong(PeerState::latestEra)
            .max()
            .orElseThrow();
    return new LedgerOutlook(
        self.address().toString(),
        hasMajority,
        ledger.status().waitingFor(),
        supervisor.disk().exists() ? logOf(self) : null,
        Math.max(committed, supervisor.disk().mark().committed()),
        Eras.of(Eras.termBeyond(latestEra)),
        voters.stream().map(voter -> describe(voter, answers)).toList());
  }

  /** Goes on from this node's own log. */
  public void force(LedgerOutlook.Log shown, long era) {
    force(supervisor.self(), shown, era);
  }

  /**
   * Does nothing if there is a majority after all.
   *
   * @param shown the end of the log of {@code from}, in the outlook that the user saw
   * @param era the same for all nodes that are forced together
   */
  public void force(Address from, LedgerOutlook.Log shown, long era) {
    Inputs.checkRange("the era", era, 0, Eras.lastToChoose());
    if (hasMajority()) {
      return;
    }
    knownPeers.hearOf(List.of(from));
    if (supervisor.disk().exists()) {
      var last = new Position(shown.term(), shown.index());
      supervisor.disk().consent().give(new Consent.Plan(from, last, era));
    } else if (from.equals(supervisor.self())) {
      throw new BadInputException(from + " has no voter's ledger to go on from");
    }
  }

  /** A leader that has just been lost is still named, so only a commit shows one. */
  private boolean hasMajority() {
    if (supervisor.leader().isEmpty()) {
      return false;
    }
    try {
      Threads.await(ledger.barrier(), PATIENCE);
      return true;
    } catch (UnavailableException noMajority) {
      return false;
    }
  }

  private KnownPeers.Survey survey(List<Address> nodes) {
    try {
      return knownPeers.survey(nodes);
    } catch (InterruptedException e) {
      throw Threads.interrupted(e);
    }
  }

  private static LedgerOutlook.Voter describe(Address voter, List<PeerState> answers) {
    Optional<PeerState> answer =
        answers.stream().filter(peer -> peer.address().equals(voter)).findAny();
    return new LedgerOutlook.Voter(
        voter.toString(),
        answer.isPresent(),
        answer.filter(peer -> !peer.last().equals(Position.NONE)).map(Forcing::logOf).orElse(null));
  }

  private static LedgerOutlook.Log logOf(PeerState peer) {
    return new LedgerOutlook.Log(peer.last().term(), peer.last().index());
  }
}
