package io.cutwatch.store;

import io.cutwatch.store.Announcer.Pace;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Placement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides how soon each follower hears of each copy. Only a store that mirrors the run, or that is
 * itself sent the history at every tick, has a reader waiting for the news.
 */
final class Pacer {
  private final Store store;
  private final Map<Address, FollowerSession> followers = new HashMap<>();
  private boolean outdated;

  Pacer(Store store) {
    this.store = store;
  }

  /** Call when members, links or what a store mirrors have changed. */
  void reconsider() {
    outdated = true;
  }

  void update() {
    if (outdated) {
      outdated = false;
      followers.clear();
      for (FollowerSession follower : store.followers) {
        Address address = store.catalog.placement().storeOf(follower.member());
        if (address != null) {
          followers.put(address, follower);
        }
      }
      store.followers.forEach(FollowerSession::setPaces);
    }
  }

  Pace paceOf(Copy copy, FollowerSession follower) {
    if (!follower.isConcerned(copy)) {
      return Pace.SILENT;
    }
    Placement placement = store.catalog.placement();
    // A mirror needs another's copy only once all three stores of the history are away.
    if (!copy.belongsHere && !placement.belongsOn(follower.member(), copy.history)) {
      return Pace.RARE;
    }
    boolean prompt =
        copy.belongsHere
            && (follower.mirrors(copy.run)
                || promptStores(copy).contains(placement.storeOf(follower.member())));
    return prompt ? Pace.PROMPT : Pace.SLOW;
  }

  private List<Address> promptStores(Copy copy) {
    Placement placement = store.catalog.placement();
    List<Address> working = new ArrayList<>(placement.storesOf(copy.history));
    working.removeIf(at -> !placement.isAt(store.member, at) && !store.repairer.isFollowing(at));
    return Placement.prompt(working, at -> mirrors(at, copy.run));
  }

  private boolean mirrors(Address address, StoredRun run) {
    FollowerSession follower = followers.get(address);
    return store.catalog.placement().isAt(store.member, address)
        ? store.repairer.mirrors(run)
        : follower != null && follower.mirrors(run);
  }

  /** Whether the store at an address has said that it goes by the same members as this one. */
  boolean agreesOnMembers(Address address, long fingerprint) {
    FollowerSession follower = followers.get(address);
    return !outdated && follower != null && follower.placement() == fingerprint;
  }
}
