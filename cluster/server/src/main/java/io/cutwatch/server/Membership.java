package io.cutwatch.server;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.DataPath;
import io.cutwatch.ledger.Member;
import io.cutwatch.model.BadInputException;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.server.raft.RaftLedger;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.ClusterView;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** This node's place in the cluster: it gets in, and notices being taken out. */
final class Membership {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final NodeConfig config;
  private final RaftLedger ledger;
  private final StoreOwner owner;

  private final Map<String, Address> parsed = new ConcurrentHashMap<>();
  private volatile boolean hasCaughtUp;

  Membership(NodeConfig config, RaftLedger ledger, StoreOwner owner) {

    this.owner = owner;
    this.config = config;
    this.ledger = ledger;
  }

  List<Address> members() {
    return ledger.view().members().stream().map(this::addressOf).toList();
  }

  /** Until the node has caught up, its ledger shows only the members of its snapshot, if any. */
  List<Address> lastKnownMembers() {
    return hasCaughtUp ? members() : ledger.rememberedMembers();
  }

  List<ClusterView.Member> stores() {
    return DataPath.membersOf(ledger.view());
  }

  private Address addressOf(Member member) {
    return parsed.computeIfAbsent(member.name(), Address::parse);
  }

  boolean isLeaving() {
    return ledger.view().leaving().contains(config.self().toString());
  }

  /**
   * Asks a majority before it says yes: a ledger that is refilling lacks members too.
   *
   * @throws BadInputException if the cluster is no longer the one that it entered
   */
  boolean wasRemoved() {
    if (ledger.wasSetBack()) {
      throw new BadInputException(
          "the cluster's ledger has gone back, as in a restore, and has lost entries on which "
              + config.self()
              + " has acted. Start this node again");
    }
    if (isMember()) {
      return false;
    }
    catchUp();
    return !isMember();
  }

  private boolean isMember() {
    return members().contains(config.self());
  }

  /** Throws an {@link UnavailableException} if no majority answers. */
  private void catchUp() {
    Threads.await(ledger.barrier(), PATIENCE);
    hasCaughtUp = true;
  }

  /**
   * Makes this node a member. Each founder enters all of the founders before its store starts, or a
   * store could take itself for the only one, and confirm a single copy.
   */
  void enter() {
    catchUp();
    owner.refuseOtherThan(ledger.view().clusterId());
    boolean unused = ledger.view().runs().isEmpty() && ledger.view().deletedRuns().isEmpty();
    // A founder may be started again before it has got in. Once it has, only a leave takes it out.
    boolean founding = unused && owner.isUnclaimed();
    if (isMember()) {
      stayIfOrderedToJoin();
    } else if (!owner.isUnclaimed() && ledger.view().hasLeft(config.self().toString())) {
      // A service manager restarts a node that has left, with the arguments that it had.
      throw refusal(
          "%s is not a member of the cluster: it has left. To join it again, move %s away"
              .formatted(config.self(), config.directory()));
    } else if (config.start() == NodeConfig.Start.INITIALISE && founding) {
      add(foundersThatHaveNotLeft());
    } else if (config.start() == NodeConfig.Start.JOIN || founding) {
      add(List.of(config.self()));
    } else {
      throw refusal(
          config.self() + " is not a member of the cluster; start it with the order to join");
    }
    announceZone();
    owner.claim(ledger.view().clusterId());
    ledger.haltIfSetBack();
  }

  /** The node exits on a refusal, so the cluster must first hear of any commits that it lacks. */
  private RuntimeException refusal(String cause) {
    if (ledger.mayHaveLostCommits()) {
      return new UnavailableException("its log has yet to be compared with the cluster's");
    }
    catchUp();
    return new BadInputException(
        ledger.view().strays().contains(config.self().toString())
            ? "%s is not a member of the ledger that it found, which lacks commits that it had. Old disks may have gone on without it. Keep %s, and see `cutwatch status`"
                .formatted(config.self(), config.directory())
            : cause);
  }

  /** Once there are members, only its vote shows that another founder has not been taken out. */
  private List<Address> foundersThatHaveNotLeft() {
    List<Address> voters = ledger.status().voters();
    boolean first = members().isEmpty();
    return config.peers().stream()
        .filter(peer -> first || peer.equals(config.self()) || voters.contains(peer))
        .toList();
  }

  private void announceZone() {
    String zone = config.zone();
    if (zone != null && !ledger.view().members().contains(asMember(config.self()))) {
      Threads.await(ledger.submit(new Command.SetZone(config.self().toString(), zone)), PATIENCE);
    }
  }

  private Member asMember(Address node) {
    String zone = node.equals(config.self()) ? config.zone() : null;
    return new Member(node.toString(), zone == null ? "" : zone);
  }

  private void add(List<Address> nodes) {
    List<Member> members = nodes.stream().map(this::asMember).toList();
    Threads.await(ledger.submit(new Command.PutMembers(members)), PATIENCE);
  }

  private void stayIfOrderedToJoin() {
    if (config.start() == NodeConfig.Start.JOIN && isLeaving()) {
      Threads.await(ledger.submit(new Command.CallOffLeave(config.self().toString())), PATIENCE);
    }
  }
}
