package io.cutwatch.store;

import io.cutwatch.store.disk.Disk;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.store.partitions.Partition;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Extent;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Page;
import io.cutwatch.wire.PageCursor;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.Redialer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Follows the other stores, and fetches the confirmed bytes that belong here and that no page has
 * brought: those of an outage, of a stand-in, of a damaged file, or of a group that has moved here.
 */
final class Repairer {
  /** How much is missing of the histories that belong here. */
  record Missing(int histories, List<StoreStatus.Lack> lacks) {}

  /** After this long without an answer, another peer may be asked for the same bytes. */
  private static final long HEDGE_MILLIS = 500;

  private static final long ASKING_MILLIS = 2_000;
  private static final int MAX_RANGES = 10_000;
  private static final int MAX_FETCHES = 4;

  /** Copies of absent nodes leave free at least one byte for so many in segments. */
  private static final int STORED_PER_FREE_BYTE = 3;

  private final Store store;
  private final Disk disk;
  private final StoreLimits limits;
  private final Pace pace;
  private final Redialer<FollowedStore> peers;
  private final Set<String> mirroredRuns = new TreeSet<>();
  private final Set<FollowedStore> busy = new HashSet<>();
  private List<Integer> surplusGroups = List.of();
  private int unfiledAnswers;
  private long askAgainAtMillis;

  /** The groups of absent nodes, while this disk is too full for them. */
  private Set<Integer> deferredGroups = Set.of();

  Repairer(Store store, Link.Dialer dialer, Disk disk, StoreLimits limits) {
    this.store = store;
    this.disk = disk;
    this.limits = limits;
    pace = new Pace(store.clock);
    peers =
        new Redialer<>(
            store.member,
            store.clock,
            address -> {
              FollowedStore peer = new FollowedStore(store, dialer, address);
              greet(peer);
              return peer;
            });
  }

  /** The latest link to each other member, whether or not it is up. */
  List<FollowedStore> peers() {
    return peers.links();
  }

  /** Returns whether that is a change. */
  boolean mirror(String run, boolean wanted) {
    boolean changed = wanted ? mirroredRuns.add(run) : mirroredRuns.remove(run);
    if (changed) {
      tellPeers(wanted ? follow(List.of(run), List.of()) : follow(List.of(), List.of(run)));
    }
    return changed;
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
    tellPeers(follow(List.of(), List.of()));
  }

  /** Only the peers' holdings can show what was in them, so it asks for those. */
  void pagesWereMissed() {
    long now = store.clock.millis();
    if (now >= askAgainAtMillis) {
      askAgainAtMillis = now + ASKING_MILLIS;
      followAgain();
    }
  }

  private void tellPeers(Message.Follow follow) {
    peers().forEach(peer -> peer.follow(follow));
  }

  private void greet(FollowedStore peer) {
    List<String> rest = mirroredRuns();
    while (rest.size() > Message.MAX_RUNS) {
      peer.follow(follow(rest.subList(0, Message.MAX_RUNS), List.of()));
      rest = rest.subList(Message.MAX_RUNS, rest.size());
    }
    peer.follow(follow(rest, List.of()));
  }

  private Message.Follow follow(List<String> added, List<String> dropped) {
    long placement = store.catalog.placement().fingerprint();
    return new Message.Follow(store.member, placement, added, dropped, surplusGroups);
  }

  /** Keeps a link to each other member, and to nobody else. */
  void connect() {
    Placement placement = store.catalog.placement();
    Set<Address> others = new LinkedHashSet<>(placement.stores());
    others.remove(placement.storeOf(store.member));
    peers.keep(others);
    for (FollowedStore peer : peers()) {
      peer.closeIfNoMember();
      peer.closeIfStuck();
    }
  }

  Map<String, Long> silentMillis(List<ClusterView.Member> members) {
    Map<String, Long> silent = new TreeMap<>();
    for (ClusterView.Member member : members) {
      long millis = peers.downMillis(member.store());
      if (millis > 0) {
        silent.put(member.id(), millis);
      }
    }
    return silent;
  }

  /** Call when the partitions' coverage is up to date. */
  void review() {
    peers().forEach(peer -> peer.offers.review(store.clock.millis()));
    Set<Integer> inherited = store.catalog.inheritedGroups();
    deferredGroups = inherited.isEmpty() || isAwaited() || hasRoomToSpare() ? Set.of() : inherited;
    fetch();
  }

  /** A third copy of old bytes is not worth the room that new ones need. */
  private boolean hasRoomToSpare() {
    long stored = store.catalog.partitions().stream().mapToLong(Partition::diskBytes).sum();
    return disk.freeBytes() > stored / STORED_PER_FREE_BYTE;
  }

  private boolean isAwaited() {
    return store.catalog.placement().hasLeaver();
  }

  private void fetch() {
    long now = store.clock.millis();
    for (FollowedStore peer : peers()) {
      if (peer.isUp()
          && unfiledAnswers < MAX_FETCHES
          && !busy.contains(peer)
          && (isAwaited() || pace.isDue())) {
        peer.offers.byPartition().entrySet().stream()
            .filter(each -> !each.getValue().lacking.isEmpty() && !each.getKey().run.deleted)
            .filter(each -> !deferredGroups.contains(each.getKey().group))
            .filter(each -> store.hasHeardOf(each.getKey().run.name))
            .filter(
                each ->
                    now
                        >= Math.max(
                            each.getKey().repairAgainAtMillis, each.getValue().askAgainAtMillis))
            .min(Comparator.comparingLong(each -> each.getValue().askAgainAtMillis))
            .ifPresent(each -> fetch(peer, each.getKey(), each.getValue()));
      }
    }
  }

  private void fetch(FollowedStore peer, Partition partition, Offers.OfPartition offers) {
    List<Message.Range> ranges = takeRanges(partition, offers.lacking);
    if (ranges.isEmpty()) {
      return;
    }
    busy.add(peer);
    pace.spend(isAwaited() ? 0 : ranges.stream().mapToLong(Message.Range::length).sum());
    partition.repairAgainAtMillis = store.clock.millis() + HEDGE_MILLIS;
    peer.fetchBytes(
        partition.run.name,
        ranges,
        page -> {
          busy.remove(peer);
          boolean empty = new PageCursor(page).count() == 0;
          offers.askAgainAtMillis = store.clock.millis() + (empty ? HEDGE_MILLIS : 0);
          if (empty) {
            partition.repairAgainAtMillis = 0;
          } else {
            file(partition, page);
          }
        });
  }

  private void file(Partition partition, Page page) {
    unfiledAnswers++;
    partition.repairAgainAtMillis = Long.MAX_VALUE;
    store.files.file(
        partition,
        page,
        () -> {
          unfiledAnswers--;
          partition.repairAgainAtMillis = 0;
          fetch();
        });
  }

  /** The first hole of each history in turn, up to the size of one fetch. */
  private List<Message.Range> takeRanges(Partition partition, Map<Long, Message.Holding> lacking) {
    int most = Math.max(limits.fetchBytes() / 32, limits.fetchBytes() / lacking.size());
    List<Message.Range> ranges = new ArrayList<>();
    long bytes = 0;
    for (int left = lacking.size();
        left > 0 && bytes < limits.fetchBytes() && ranges.size() < MAX_RANGES;
        left--) {
      Message.Holding offer = lacking.values().iterator().next();
      long history = offer.history();
      lacking.remove(history);
      Extent hole = partition.coverage.firstLacking(offer);
      if (hole != null) {
        lacking.put(history, offer);
        int length = (int) Math.min(hole.to() - hole.from(), Math.max(most, limits.blockBytes()));
        ranges.add(new Message.Range(history, hole.from(), length));
        bytes += length;
      }
    }
    ranges.sort(Comparator.comparingLong(Message.Range::history));
    return ranges;
  }

  /** The stores that have not said all they have, so that {@link #missing} may be too low. */
  List<String> unheard() {
    long placement = store.catalog.placement().fingerprint();
    return peers().stream()
        .filter(peer -> !peer.offers.areComplete(placement))
        .map(peer -> peer.address.toString())
        .toList();
  }

  private List<Long> inDamagedFiles(Partition partition) {
    return store.catalog.setAside.files().stream()
        .filter(file -> partition.run.name.equals(file.run()) && file.group() == partition.group)
        .flatMap(file -> file.lacking().stream())
        .filter(
            block ->
                partition.coverage.firstMissing(block.history(), block.offset())
                    < block.offset() + block.length())
        .map(Message.Range::history)
        .toList();
  }

  /** As of the last review. It looks at no history's holes, of which there may be thousands. */
  Missing missing() {
    int histories = 0;
    List<StoreStatus.Lack> lacks = new ArrayList<>();
    for (Partition partition : store.catalog.partitions()) {
      if (partition.belongsHere) {
        Set<Long> offered = new HashSet<>();
        for (FollowedStore peer : peers()) {
          Offers.OfPartition offers = peer.offers.byPartition().get(partition);
          offered.addAll(offers == null ? Set.of() : offers.lacking.keySet());
        }
        Set<Long> missing = new HashSet<>(offered);
        missing.addAll(partition.coverage.withHoles());
        missing.addAll(inDamagedFiles(partition));
        for (long history : missing) {
          lacks.add(new StoreStatus.Lack(partition.run.name, history, offered.contains(history)));
        }
        histories += missing.size() + partition.segments.suspects.size();
      }
    }
    return new Missing(histories, lacks);
  }
}
