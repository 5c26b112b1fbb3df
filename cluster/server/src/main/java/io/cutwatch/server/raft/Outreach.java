package io.cutwatch.server.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cutwatch.server.raft.admission.KnownPeers;
import io.cutwatch.server.raft.log.Barriers;
import io.cutwatch.server.raft.log.PeerState;
import io.cutwatch.server.raft.log.Rpc;
import io.cutwatch.server.raft.log.StopSignal;
import io.cutwatch.server.raft.voting.Voter;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the leader greet the nodes that do not vote. One that returns with an old disk, on which it
 * is the only voter, thus hears that the cluster has grown. If it has gone on alone already, there
 * are two ledgers, and this finds them.
 */
final class Outreach implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Outreach.class);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** So many silent nodes are greeted again in each round, and as many others. */
  private static final int BATCH = 16;

  private final Supervisor supervisor;
  private final KnownPeers knownPeers;
  private final Rpc rpc;
  private final StopSignal stop;
  private List<Address> silent = List.of();
  private volatile @Nullable Address rival;

  Outreach(Supervisor supervisor, KnownPeers knownPeers, Rpc rpc, StopSignal stop) {
    this.supervisor = supervisor;
    this.knownPeers = knownPeers;
    this.rpc = rpc;
    this.stop = stop;
  }

  /** Empty unless this node leads one of two ledgers. */
  String waitingFor() {
    Address other = rival;
    return other == null
        ? ""
        : "a user to stop and empty the nodes of one of the cluster's two ledgers: this node leads"
            + " one, and "
            + other
            + " the other";
  }

  @Override
  public void run() {
    try {
      while (true) {
        stop.sleep(PAUSE);
        Optional<Voter> leader = supervisor.voter().filter(Voter::leads);
        Address before = rival;
        rival = leader.isPresent() ? greetOthers(leader.get()) : null;
        if (rival != null && before == null) {
          LOG.error("The ledger is waiting for {}", waitingFor());
        }
      }
    } catch (InterruptedException e) {
      LOG.debug("The outreach stops");
    }
  }

  /** Returns the leader of a second ledger, if one answers. */
  private @Nullable Address greetOthers(Voter leader) throws InterruptedException {
    long term = leader.term();
    List<Address> members = new ArrayList<>(knownPeers.members().present());
    Collections.shuffle(members);
    List<Address> nodes = new ArrayList<>(knownPeers.reputedVoters());
    members.stream().filter(silent::contains).limit(BATCH).forEach(nodes::add);
    members.stream().limit(BATCH).forEach(nodes::add);
    Stream.ofNullable(rival).forEach(nodes::add);
    KnownPeers.Survey survey = knownPeers.survey(nodes);
    silent = survey.silent();
    for (PeerState peer : survey.answers()) {
      boolean other = !peer.address().equals(supervisor.self());
      if (other && peer.leads() && commitsBeside(peer, leader, term)) {
        return peer.address();
      }
    }
    return null;
  }

  /** In one ledger, the earlier of two leaders can commit nothing more in its term. */
  private boolean commitsBeside(PeerState peer, Voter leader, long term)
      throws InterruptedException {
    try {
      leader.append(Barriers.newBarrier().entry()).get(Rpc.QUESTION.toMillis(), MILLISECONDS);
    } catch (IOException | ExecutionException | TimeoutException e) {
      LOG.debug("This node may have been deposed", e);
      return false;
    }
    return leader.term() == term
        && rpc.agrees(peer.address(), Barriers.newBarrier())
        && knownPeers.greet(List.of(peer.address())).stream()
            .anyMatch(now -> now.leads() && now.term() == peer.term());
  }
}
