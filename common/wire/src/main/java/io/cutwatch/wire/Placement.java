package io.cutwatch.wire;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which stores keep a history, by rendezvous hashing of its group. It goes by address, so a node
 * that comes back under a new id moves no copies. Thread-safe.
 */
public final class Placement {
  public static final int COPIES = 3;

  /** So many of a history's stores, those ranked first, get its bytes at every tick. */
  public static final int PROMPT_COPIES = 2;

  public static final int GROUPS = 1 << 6;

  private static final int GROUP_SHIFT = 42;
  private static final int GROUPS_OF_SMALL_IDS = 4;

  private final List<ClusterView.Member> members;
  private final List<Address> stores;
  private final List<Address> staying;
  private final Map<String, Address> storesByMember = new HashMap<>();
  private final AtomicReferenceArray<List<Address>> byGroup = new AtomicReferenceArray<>(GROUPS);

  public Placement(List<ClusterView.Member> members) {
    this.members = members;
    members.forEach(member -> storesByMember.put(member.id(), member.store()));
    stores = sortedStores(members.stream());
    staying = sortedStores(members.stream().filter(member -> !member.leaving()));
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

  /** Those of the members that are not leaving. */
  public List<Address> staying() {
    return staying;
  }

  /** How many stores must have synced a byte for it to be confirmed. */
  public int quorum() {
    return quorumOf(staying.size());
  }

  public static int quorumOf(int stayingMembers) {
    return stayingMembers == 1 ? 1 : 2;
  }

  /** The same on all nodes that see the same members, and different otherwise. */
  public long fingerprint() {
    return members.stream()
        .mapToLong(member -> score(member.store(), Objects.hash(member.id(), member.leaving())))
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

  public List<Address> storesOfGroup(int group) {
    List<Address> found = byGroup.get(group);
    if (found == null) {
      Comparator<Address> byScore = Comparator.comparingLong(store -> score(store, group));
      found = staying.stream().sorted(byScore.reversed()).limit(COPIES).toList();
      byGroup.set(group, found);
    }
    return found;
  }

  /** Where a member's store listens, if it is one. */
  public @Nullable Address storeOf(String member) {
    return storesByMember.get(member);
  }

  /**
   * Which of a history's stores should have its news at every tick: all that mirror its run, and
   * then the best ranked, to make two. Who decides otherwise costs only time.
   *
   * @param working those that can take it, in the order of their rank
   */
  public static <T> List<T> prompt(List<T> working, Predicate<T> mirrors) {
    List<T> prompt = new ArrayList<>(COPIES);
    for (T store : working) {
      if (mirrors.test(store)) {
        prompt.add(store);
      }
    }
    for (T store : working) {
      if (prompt.size() < PROMPT_COPIES && !prompt.contains(store)) {
        prompt.add(store);
      }
    }
    return prompt;
  }

  /** The SplitMix64 finalizer. Every shipper and store must compute the same. */
  public static long score(Address store, long key) {
    long x = ((long) store.host().hashCode() << 32 | store.port()) + key * 0x9E3779B97F4A7C15L;
    x = (x ^ x >>> 30) * 0xBF58476D1CE4E5B9L;
    x = (x ^ x >>> 27) * 0x94D049BB133111EBL;
    return x ^ x >>> 31;
  }
}
