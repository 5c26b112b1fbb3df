package io.cutwatch.simulation;

import static java.util.function.Predicate.not;

import io.cutwatch.ledger.Handover;
import io.cutwatch.store.Store;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Placement;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * The invariant of a change of members, checked after every event. When a member is removed, each
 * untrimmed byte that a spool had given up when its leave began can be read from a quorum of the
 * disks that stay, or the ledger names its loss. Each byte that a spool gives up later is on a
 * quorum of them too, less those that have been harmed.
 *
 * <p>It counts no copy on a store's word: it cuts the power of a copy of each disk, and reads that.
 * A disk that is harmed during the leave counts for what it had, since no leave can prevent that.
 * Nor can a leave ask for a byte that the leaver lacks, and that only a silent host knows of.
 */
final class Custody {
  private record Copy(SimulatedNode node, FakeSpool spool) {}

  private record Span(long from, long to) {}

  private final World world;

  /**
   * A leave that is under way.
   *
   * @param freed how much each spool had given up when it began
   * @param harmed what disks had just before they were harmed since
   */
  private record Departure(Map<FakeSpool, Long> freed, Map<Copy, BitSet> harmed) {}

  private final Map<SimulatedNode, Departure> departures = new LinkedHashMap<>();

  private final Map<FakeSpool, Long> checkedUpTo = new HashMap<>();
  private List<ClusterView.Member> members = List.of();
  private List<SimulatedNode> memberNodes = List.of();
  private int leastQuorum = Placement.CONFIRMING_COPIES;
  private Set<String> unheardHosts = Set.of();
  private boolean anyRemoved;
  private long leastZones = Long.MAX_VALUE;

  Custody(World world) {
    this.world = world;
  }

  /** The fewest copies at which a byte may have been confirmed or handed over. */
  int leastQuorum() {
    return Math.min(leastQuorum, quorum());
  }

  /** Whether each copy has always had a zone to itself. */
  boolean alwaysSpannedZones() {
    return leastZones >= Placement.COPIES && world.ledger.presentZones() >= Placement.COPIES;
  }

  void aboutToDamage(SimulatedNode node) {
    departures.values().forEach(each -> addTo(each.harmed(), readBack(List.of(node))));
  }

  /** A leaver that answers does not wait for silent hosts. */
  void aboutToRemove(SimulatedNode leaver) {
    Handover handover = world.ledger.state().handover();
    unheardHosts =
        handover.unreported().stream()
            .filter(each -> handover.recorded().contains(leaver.id))
            .map(each -> each.host().name())
            .collect(Collectors.toSet());
  }

  /**
   * Only a silent host knows that this byte was confirmed, since the leaver has lost or never had
   * it.
   */
  private boolean isKnownOnlyToItsHost(FakeSpool spool, long at) {
    return at
            >= world.ledger.state().confirmedLengths(World.RUN).getOrDefault(spool.history.id(), 0L)
        && world.hosts.stream()
            .anyMatch(host -> unheardHosts.contains(host.name) && host.spools.containsValue(spool));
  }

  void check() {
    if (!members.equals(world.ledger.members())) {
      membersChanged();
    }
    if (anyRemoved && world.spools.values().stream().anyMatch(this::hasReleasedMore)) {
      checkReleases();
    }
  }

  private boolean hasReleasedMore(FakeSpool spool) {
    return spool.everReleased() > checkedUpTo.getOrDefault(spool, 0L);
  }

  private void membersChanged() {
    List<SimulatedNode> before = memberNodes;
    members = world.ledger.members();
    memberNodes = world.ledger.memberNodes();
    leastQuorum = leastQuorum();
    leastZones = Math.min(leastZones, world.ledger.presentZones());
    for (SimulatedNode node : before) {
      if (!memberNodes.contains(node)) {
        anyRemoved = true;
        checkRemoval(node);
      }
    }
    departures.keySet().removeIf(node -> !world.ledger.isLeaving(node));
    memberNodes.stream()
        .filter(world.ledger::isLeaving)
        .forEach(leaver -> departures.computeIfAbsent(leaver, none -> beginDeparture()));
  }

  private Departure beginDeparture() {
    return new Departure(
        world.spools.values().stream()
            .collect(Collectors.toMap(spool -> spool, FakeSpool::everReleased)),
        new HashMap<>());
  }

  private void checkRemoval(SimulatedNode removed) {
    Map<Copy, BitSet> held = readBack(memberNodes);
    Departure departure = Objects.requireNonNull(departures.get(removed));
    addTo(held, departure.harmed());
    for (FakeSpool spool : world.spools.values()) {
      for (long at : owed(spool, 0, departure.freed().getOrDefault(spool, 0L))) {
        List<String> holders = holders(held, spool, at);
        if (holders.size() < quorum()) {
          boolean hadIt = has(readBack(List.of(removed)), removed, spool, at);
          Promises.require(
              !hadIt && isKnownOnlyToItsHost(spool, at),
              "%s was removed %s a copy, but byte %d of %s stays only on %s"
                  .formatted(
                      removed.name, hadIt ? "with" : "without", at, spool.process(), holders));
        }
      }
    }
  }

  /** Pages that were in flight must not have counted the removed member's copy. */
  private void checkReleases() {
    List<SimulatedNode> sound =
        memberNodes.stream().filter(not(world.promises::isDamaged)).toList();
    int owedCopies = leastQuorum - world.promises.damagedDisks();
    // Each event may release a few more bytes, so reading all of them back would be quadratic.
    Map<Copy, BitSet> held =
        read(owedCopies > 0 ? sound : List.of(), FakeDisk::afterPowerLoss, this::newlyReleased);
    for (FakeSpool spool : world.spools.values()) {
      for (long at : owed(spool, checkedUpTo.getOrDefault(spool, 0L), spool.everReleased())) {
        List<String> holders = holders(held, spool, at);
        if (holders.size() < owedCopies) {
          throw new AssertionError(
              "after a removal, a spool gave up byte %d of %s, which is only on %s"
                  .formatted(at, spool.process(), holders));
        }
      }
    }
  }

  private Span newlyReleased(FakeSpool spool) {
    return new Span(
        Math.max(world.promises.start(spool), checkedUpTo.getOrDefault(spool, 0L)),
        spool.everReleased());
  }

  private Span untrimmed(FakeSpool spool) {
    return new Span(world.promises.start(spool), spool.length());
  }

  /** The offsets to check, which then count as checked. */
  private long[] owed(FakeSpool spool, long from, long to) {
    checkedUpTo.put(spool, to);
    return LongStream.range(
            Math.max(from, world.promises.start(spool)),
            Math.min(to, world.promises.namedLostFrom(spool)))
        .toArray();
  }

  private static boolean has(Map<Copy, BitSet> held, SimulatedNode node, FakeSpool spool, long at) {
    BitSet bytes = held.get(new Copy(node, spool));
    return bytes != null && bytes.get((int) at);
  }

  private List<String> holders(Map<Copy, BitSet> held, FakeSpool spool, long at) {
    return memberNodes.stream()
        .filter(node -> has(held, node, spool, at))
        .map(node -> node.name)
        .toList();
  }

  /** The first untrimmed byte that none of these disks has. */
  long firstMissing(List<SimulatedNode> nodes, FakeSpool spool) {
    BitSet any = new BitSet();
    read(nodes, FakeDisk::asItIs, this::untrimmed)
        .forEach((copy, bytes) -> any.or(copy.spool() == spool ? bytes : new BitSet()));
    return any.nextClearBit((int) world.promises.start(spool));
  }

  private Map<Copy, BitSet> readBack(List<SimulatedNode> nodes) {
    return read(nodes, FakeDisk::afterPowerLoss, this::untrimmed);
  }

  private Map<Copy, BitSet> read(
      List<SimulatedNode> nodes, UnaryOperator<FakeDisk> copy, Function<FakeSpool, Span> wanted) {
    Map<Copy, BitSet> held = new LinkedHashMap<>();
    for (SimulatedNode node : nodes) {
      Store store = Autopsy.recover(copy.apply(node.disk), world);
      for (FakeSpool spool : world.spools.values()) {
        BitSet bytes = new BitSet();
        Span span = wanted.apply(spool);
        read(store, spool, (int) span.from(), (int) span.to(), bytes);
        held.put(new Copy(node, spool), bytes);
      }
      world.promises.checkWhatItClaims(store);
    }
    return held;
  }

  private void read(Store store, FakeSpool spool, int from, int to, BitSet into) {
    if (from < to && world.promises.serves(store, spool, from, to)) {
      into.set(from, to);
    } else if (to - from > 1) {
      int middle = (from + to) >>> 1;
      read(store, spool, from, middle, into);
      read(store, spool, middle, to, into);
    }
  }

  private static void addTo(Map<Copy, BitSet> all, Map<Copy, BitSet> more) {
    more.forEach((copy, bytes) -> all.computeIfAbsent(copy, none -> new BitSet()).or(bytes));
  }

  private int quorum() {
    return new Placement(world.ledger.members()).quorum();
  }
}
