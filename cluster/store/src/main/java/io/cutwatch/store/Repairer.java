package io.cutwatch.store;

import io.cutwatch.wire.Address;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.Redialer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Follows the other stores, and fetches what they hold and this one should: copies that are behind
 * or damaged, and the histories of mirrored runs. It fetches unconfirmed bytes too, which is how a
 * byte that reached one store gets confirmed with no shipper.
 */
final class Repairer {
  /** For this long after a shipper last added to a copy, the rest is taken to be on its way. */
  private static final long SHIPPER_GRACE_MILLIS = 200;

  /** After this long without an answer, another peer may be asked for the same bytes. */
  private static final long HEDGE_MILLIS = 300;

  private static final long MISSING_AFTER_MILLIS = 1_000;

  private final Store store;
  private final Redialer<Peer> peers;
  private final Set<String> mirroredRuns = new TreeSet<>();

  private List<Integer> surplusGroups = List.of();

  Repairer(Store store, Link.Dialer dialer) {
    this.store = store;
    peers =
        new Redialer<>(
            store.member,
            store.clock,
            address -> {
              Peer peer = new Peer(store, dialer, address);
              peer.follow(follow());
              return peer;
            });
  }

  /** Returns whether that is a change. */
  boolean mirror(String run, boolean wanted) {
    boolean changed = wanted ? mirroredRuns.add(run) : mirroredRuns.remove(run);
    if (changed) {
      followAgain();
    }
    return changed;
  }

  boolean mirrors(StoredRun run) {
    return mirroredRuns.contains(run.name);
  }

  List<String> mirroredRuns() {
    return List.copyOf(mirroredRuns);
  }

  /** Has it hear of these groups too, though they do not belong here. */
  void followGroups(List<Integer> groups) {
    if (!groups.equals(surplusGroups)) {
      surplusGroups = groups;
      followAgain();
    }
  }

  /** Call when the members have changed. */
  void followAgain() {
    Message.Follow follow = follow();
    peers.links().forEach(peer -> peer.follow(follow));
    store.pacer.reconsider();
  }

  private Message.Follow follow() {
    long placement = store.catalog.placement().fingerprint();
    return new Message.Follow(store.member, placement, mirroredRuns(), surplusGroups);
  }

  boolean isFollowing(Address address) {
    return peers.upTo(address) != null;
  }

  /** Keeps a link to each other member, and to nobody else. */
  void connect() {
    Placement placement = store.catalog.placement();
    Set<Address> others = new LinkedHashSet<>(placement.stores());
    others.remove(placement.storeOf(store.member));
    peers.keep(others);
    for (Peer peer : peers.links()) {
      peer.closeIfNoMember();
      peer.closeIfStuck();
    }
  }

  /** No shipper feeds a mirror, so it fetches at once. */
  void claimChanged(Peer.Claim claim) {
    if (!claim.copy.belongsHere && isWanted(claim.copy)) {
      claim.offer();
    }
  }

  /** Finds the copies that still lack what a peer had at the last sweep. */
  void sweep() {
    long now = store.clock.millis();
    long touched = 0;
    for (Copy copy : store.catalog.copies()) {
      touched += copy.touch();
    }
    store.catalog.touched = touched;
    for (Copy copy : store.catalog.copies()) {
      if (isWanted(copy)
          && copy.firstMissing() < copy.expectedLength
          && (copy.damagedAt != Copy.UNDAMAGED
              || copy.shippedAtMillis < now - SHIPPER_GRACE_MILLIS)) {
        copy.claims.forEach(Peer.Claim::offer);
      }
      boolean lacking = copy.held() < Math.min(copy.expectedLength, copy.confirmed);
      lacking |= copy.damagedAt != Copy.UNDAMAGED;
      lacking |= copy.held() < copy.confirmed && copy.longestClaim() < copy.confirmed;
      copy.behindSinceMillis = lacking ? Math.min(copy.behindSinceMillis, now) : Long.MAX_VALUE;
      copy.expectedLength = copy.longestClaim();
    }
  }

  boolean isMissing(Copy copy) {
    return copy.belongsHere && store.clock.millis() - copy.behindSinceMillis > MISSING_AFTER_MILLIS;
  }

  boolean isWanted(Copy copy) {
    return !copy.run.deleted && (copy.belongsHere || mirrors(copy.run));
  }

  /** Asks idle peers for what they have offered, taking the copies in turn. */
  void fetch() {
    if (store.hasRoom()) {
      peers.links().forEach(this::fetchFrom);
    }
  }

  /** An offer that is passed over is made again, at the latest by the next sweep. */
  private void fetchFrom(Peer peer) {
    long now = store.clock.millis();
    for (Peer.Claim claim = peer.nextOffer(); claim != null; claim = peer.nextOffer()) {
      Copy copy = claim.copy;
      long from = copy.firstMissing();
      if (from < claim.held
          && now >= copy.fetchAgainAtMillis
          && isWanted(copy)
          && (copy.damagedAt == Copy.UNDAMAGED || !store.files.hasPatches())) {
        copy.fetchAgainAtMillis = now + HEDGE_MILLIS;
        peer.want(claim, from);
      }
    }
    peer.sendFetch();
  }

  void accept(Copy copy, Message.Piece piece) {
    if (piece.offset() == copy.damagedAt) {
      store.files.patch(copy, piece.offset(), piece.bytes());
      return;
    }
    copy.fetchAgainAtMillis = 0;
    store.log.append(copy, piece.offset(), piece.bytes());
    store.catalog.publish(copy);
    // Once its shipper feeds it again, fetching as well would send every byte twice.
    boolean fed =
        copy.belongsHere && copy.shippedAtMillis >= store.clock.millis() - SHIPPER_GRACE_MILLIS;
    if (!fed && copy.firstMissing() < copy.longestClaim()) {
      copy.claims.forEach(Peer.Claim::offer);
    }
  }
}
