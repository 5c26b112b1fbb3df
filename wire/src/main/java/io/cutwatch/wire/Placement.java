package io.cutwatch.wire;

import java.util.Comparator;
import java.util.List;

/**
 * Which stores keep a history, by rendezvous hashing. It goes by address, so a node that comes back
 * under a new id moves no copies.
 */
public final class Placement {
  public static final int COPIES = 3;

  private final List<ClusterView.Member> members;
  private final List<Address> stores;

  public Placement(List<ClusterView.Member> members) {
    this.members = members;
    this.stores =
        members.stream()
            .map(ClusterView.Member::store)
            .distinct()
            .sorted(Comparator.comparing(Address::toString))
            .toList();
  }

  public List<Address> stores() {
    return stores;
  }

  /** How many stores must have synced a byte for it to be confirmed. */
  public int quorum() {
    return stores.size() == 1 ? 1 : 2;
  }

  public boolean isAt(String member, Address store) {
    return members.contains(new ClusterView.Member(member, store));
  }

  public boolean belongsOn(String member, long history) {
    for (ClusterView.Member candidate : members) {
      if (candidate.id().equals(member)) {
        return storesOf(history).contains(candidate.store());
      }
    }
    return false;
  }

  public List<Address> storesOf(long history) {
    if (stores.size() <= COPIES) {
      return stores;
    }
    Address[] best = new Address[COPIES];
    for (Address store : stores) {
      Address candidate = store;
      for (int rank = 0; rank < COPIES && candidate != null; rank++) {
        Address holder = best[rank];
        if (holder == null || score(candidate, history) > score(holder, history)) {
          best[rank] = candidate;
          candidate = holder;
        }
      }
    }
    return List.of(best);
  }

  /** The SplitMix64 finalizer. Every shipper and store must compute the same. */
  private static long score(Address store, long history) {
    long x = ((long) store.host().hashCode() << 32 | store.port()) + history * 0x9E3779B97F4A7C15L;
    x = (x ^ x >>> 30) * 0xBF58476D1CE4E5B9L;
    x = (x ^ x >>> 27) * 0x94D049BB133111EBL;
    return x ^ x >>> 31;
  }
}
