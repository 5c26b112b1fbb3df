package io.cutwatch.wire;

import static java.util.function.Predicate.not;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which stores keep a history, by rendezvous hashing of its group, and in different zones where it
 * can. It goes by address, so a node that comes back under a new id moves no copies. Thread-safe.
 */
public final class Placement {
  public static final int COPIES = 3;

  /** So many stores confirm a byte, unless the cluster has only one. */
  public static final int CONFIRMING_COPIES = 2;

  public static final int GROUPS = 1 << 6;

  private static final int GROUP_SHIFT = 42;
  private static final int GROUPS_OF_SMALL_IDS = 4;

  private final List<ClusterView.Member> members;
  private final List<Address> stores;
  private final List<Address> staying;
  private final Map<String, Address> storesByMember = new HashMap<>();
  private final Set<Address> absent = new HashSet<>();
  private final Map<Address, String> namedZones = new HashMap<>();
  private final boolean spansZones;
  private final AtomicReferenceArray<List<Address>> rankings = new AtomicReferenceArray<>(GROUPS);
  private final AtomicReferenceArray<List<Address>> byGroup = new AtomicReferenceArray<>(GROUPS);

  public Placement(List<ClusterView.Member> members) {
    this.members = members;
    for (ClusterView.Member member : members) {
      storesByMember.put(member.id(), member.store());
      if (member.absent()) {
        absent.add(member.store());
      }
      if (!member.zone().isEmpty()) {
        namedZones.put(member.store(), member.zone());
      }
    }
    stores = sortedStores(members.stream());
    staying = sortedStores(members.stream().filter(member -> !member.leaving()));
    spansZones =
        !namedZones.isEmpty()
            && staying.stream().filter(not(absent::contains)).map(this::zoneOf).distinct().count()
                >= COPIES;
  }

  private static List<Address> sortedStores(Stream<ClusterView.Member> members) {
    return members
        .map(ClusterView.Member::store)
        .distinct()
        .sorted(Comparator.comparing(Address::toString))
        .toList();
  }

  /**
   * Histories of one group are shipped and kept together. The probes of a host give 768 histories
   * in a row the same top six bits, so that a host writes few streams. Ids that count up from 1, as
   * in a trace, have no such bits, and are dealt out in turn. It is part of the stored format.
   */
  public static int groupOf(long history) {
    return (int)
        (history >>> Integer.SIZE == 0 ? history % GROUPS_OF_SMALL_IDS : history >>> GROUP_SHIFT);
  }

  /** Those of all members, the leaving ones too. */
  public List<Address> stores() {
    return stores;
  }

  public boolean hasLeaver() {
    return staying.size() < stores.size();
  }

  /** How many stores must have synced a byte for it to be confirmed. */
  public int quorum() {
    return quorumOf(staying.size());
  }

  public static int quorumOf(int stayingMembers) {
    return stayingMembers == 1 ? 1 : CONFIRMING_COPIES;
  }

  /**
   * Whether two different stores confirm a byte together. While there is a zone for each copy, two
   * of one zone do not.
   */
  public boolean areApart(@Nullable Address one, Address other) {
    String zone = spansZones ? namedZones.get(one) : null;
    return zone == null || !zone.equals(namedZones.get(other));
  }

  /** A store that names no zone has one to itself. No zone's name has a colon. */
  private String zoneOf(Address store) {
    String named = namedZones.get(store);
    return named == null ? store.toString() : named;
  }

  /** The same on all nodes that see the same members, and different otherwise. */
  public long fingerprint() {
    return members.stream()
        .mapToLong(
            member ->
                score(
                    member.store(),
                    Objects.hash(member.id(), member.leaving(), member.absent(), member.zone())))
        .sum();
  }

  public boolean isAt(String member, Address store) {
    return store.equals(storeOf(member));
  }

  /** Whether it is a member, and is not leaving. */
  public boolean stays(String member) {
    Address store = storeOf(member);
    return store != null && staying.contains(store);
  }

  public boolean belongsOn(String member, int group) {
    Address store = storeOf(member);
    return store != null && storesOfGroup(group).contains(store);
  }

  /** Up to three stores, in the order of their rank. */
  public List<Address> storesOf(long history) {
    return storesOfGroup(groupOf(history));
  }

  /** The group's holders. An absent store is one only if there would be too few without it. */
  public List<Address> storesOfGroup(int group) {
    List<Address> found = byGroup.get(group);
    if (found == null) {
      found =
          Stream.concat(choose(group, not(absent::contains)).stream(), ranking(group).stream())
              .distinct()
              .limit(COPIES)
              .toList();
      byGroup.set(group, found);
    }
    return found;
  }

  /**
   * Up to three usable stores for a group: the best of each zone, and then the best of the rest.
   * Those that are not its holders are their stand-ins.
   */
  public List<Address> choose(int group, Predicate<Address> usable) {
    Set<String> zones = new HashSet<>();
    List<Address> chosen = new ArrayList<>(COPIES);
    for (Address store : ranking(group)) {
      if (chosen.size() < COPIES
          && !absent.contains(store)
          && !zones.contains(zoneOf(store))
          && usable.test(store)) {
        zones.add(zoneOf(store));
        chosen.add(store);
      }
    }
    for (Address store : ranking(group)) {
      if (chosen.size() < COPIES && !chosen.contains(store) && usable.test(store)) {
        chosen.add(store);
      }
    }
    return chosen;
  }

  /** All stores that stay, the best for a group first, and the absent ones last. */
  public List<Address> ranking(int group) {
    List<Address> found = rankings.get(group);
    if (found == null) {
      Comparator<Address> byScore = Comparator.comparingLong(store -> score(store, group));
      Comparator<Address> presentFirst = Comparator.comparing(absent::contains);
      found = staying.stream().sorted(presentFirst.thenComparing(byScore.reversed())).toList();
      rankings.set(group, found);
    }
    return found;
  }

  /** Where a member's store listens, if it is one. */
  public @Nullable Address storeOf(String member) {
    return storesByMember.get(member);
  }

  /** The SplitMix64 finalizer. Every shipper and store must compute the same. */
  public static long score(Address store, long key) {
    long x = ((long) store.host().hashCode() << 32 | store.port()) + key * 0x9E3779B97F4A7C15L;
    x = (x ^ x >>> 30) * 0xBF58476D1CE4E5B9L;
    x = (x ^ x >>> 27) * 0x94D049BB133111EBL;
    return x ^ x >>> 31;
  }
}
