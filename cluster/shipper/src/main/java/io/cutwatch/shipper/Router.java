package io.cutwatch.shipper;

import io.cutwatch.wire.Address;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.Redialer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps links to the stores that a host needs, and puts each stream on three that answer. */
final class Router {
  /** Every host dialling every seed would be a storm of its own, so each tries a few at a time. */
  private static final int SEEDS_AT_ONCE = 3;

  private static final long SEED_TURN_MILLIS = 2_000;
  private static final long LOOK_MILLIS = 100;
  private static final long DIAL_PATIENCE_MILLIS = 300;

  /** A store is stalled once it has missed two acknowledgements, or is so late with one. */
  private static final long MAX_LATENESS_MILLIS = 400;

  /** A stand-in is fed for so long after it was last needed, since it may soon be again. */
  private static final long LINGER_MILLIS = 5_000;

  /**
   * A link outlasts its need by this. Stores that are slow are needed on and off, and the
   * handshakes of all hosts would keep them slow.
   */
  static final long KEEP_LINK_MILLIS = 30_000;

  private static final long SPARES_PER_SILENT_STORE = 3;

  private final Dispatcher dispatcher;
  private final List<Address> seeds;
  private final Redialer<StoreLink> links;
  private final Map<Address, Long> keptUntilMillis = new HashMap<>();
  private Set<Address> needed = Set.of();
  private long lookAtMillis = Long.MIN_VALUE;

  /** Every stream is on its holders alone, and they all work. */
  private boolean settled;

  Router(Dispatcher dispatcher, Link.Dialer dialer, List<Address> seeds) {
    this.dispatcher = dispatcher;
    this.seeds = new ArrayList<>(seeds);
    Collections.shuffle(this.seeds, new Random(dispatcher.host.hashCode()));
    links =
        new Redialer<>(
            dispatcher.host, dispatcher.clock, to -> new StoreLink(dispatcher, dialer, to));
  }

  List<StoreLink> links() {
    return links.links();
  }

  boolean isConnected() {
    return links().stream().anyMatch(StoreLink::isUp);
  }

  /**
   * Says which links may wake the shipper between its ticks. If it is in no hurry, that is one
   * quiet link, so that it hears at once of a finish, or of a relay that has failed.
   */
  void listen(boolean hurried, long now) {
    boolean listens = false;
    for (StoreLink link : links()) {
      boolean chosen = !listens && !link.spare && link.isQuiet(now);
      link.setPatient(!hurried && !chosen);
      listens |= chosen;
    }
  }

  /** Dials what is needed, and seeds too while none of that answers. */
  void connect() {
    Set<Address> wanted = new LinkedHashSet<>(needed);
    if (links().stream().noneMatch(link -> link.isUp() && needed.contains(link.address))) {
      links().stream().filter(StoreLink::isUp).forEach(link -> wanted.add(link.address));
      long first = dispatcher.clock.millis() / SEED_TURN_MILLIS;
      for (int i = 0; i < SEEDS_AT_ONCE; i++) {
        wanted.add(seeds.get(Math.floorMod(first + i, seeds.size())));
      }
    }
    long now = dispatcher.clock.millis();
    keptUntilMillis.values().removeIf(until -> until <= now);
    for (StoreLink link : links()) {
      link.spare =
          !link.isClosed() && keptUntilMillis.containsKey(link.address) && wanted.add(link.address);
    }
    links.keep(wanted);
  }

  /** Whether {@link #route} would decide otherwise by now, though nothing has called for it. */
  boolean isOutdated(Collection<StreamWriter> streams, long now) {
    if (now + Timetable.EARLY_MILLIS < lookAtMillis) {
      return false;
    }
    lookAtMillis = now + LOOK_MILLIS;
    boolean outdated = !settled;
    for (StreamWriter stream : streams) {
      outdated = outdated || !stalledStores(stream, now).isEmpty();
    }
    return outdated;
  }

  /** Whether a store that had failed to relay may be tried again. */
  boolean hasForgiven(long now) {
    return links().stream().anyMatch(link -> link.forgive(now));
  }

  /** Call when members, streams or links have changed. */
  void route(Placement placement, Collection<StreamWriter> streams) {
    long untilMillis = dispatcher.clock.millis() + KEEP_LINK_MILLIS;
    needed.forEach(store -> keptUntilMillis.put(store, untilMillis));
    keptUntilMillis.keySet().retainAll(placement.stores());
    needed = new LinkedHashSet<>();
    settled = true;
    streams.forEach(stream -> route(stream, placement));
    if (needed.isEmpty()) {
      // Even a host with no histories needs a few stores, to hear of runs and reach the ledger.
      int group = Math.floorMod(dispatcher.host.hashCode(), Placement.GROUPS);
      List<Address> chosen = choose(placement, group, Set.of(), new HashSet<>());
      settled = chosen.stream().allMatch(store -> links.upTo(store) != null);
    }
    connect();
  }

  /**
   * A page names its run, but not the run's time of start. A store that has been restored, or is
   * backed up before it hears of the run, would give the page to the next run of that name.
   */
  private boolean knowsRun(StoreLink link, String name) {
    ClusterView.Run run = dispatcher.views.run(name);
    ClusterView view = link.view();
    return run != null
        && view != null
        && view.runs().stream()
            .anyMatch(own -> own.startedMicros() == run.startedMicros() && own.name().equals(name));
  }

  private void route(StreamWriter stream, Placement placement) {
    long now = dispatcher.clock.millis();
    int group = stream.id.group();
    List<Address> holders = placement.storesOfGroup(group);
    // A leaver gets no more, since no leave would see to the pages that it had helped to confirm.
    stream.deliveries.removeIf(
        each -> !each.link.isUp() || !placement.ranking(group).contains(each.link.address));
    Set<Address> stalled = stalledStores(stream, now);
    Set<Address> passedOver = new HashSet<>();
    List<Address> chosen = choose(placement, group, stalled, passedOver);

    Map<Address, Delivery> before = new LinkedHashMap<>();
    stream.deliveries.forEach(each -> before.put(each.link.address, each));
    Map<Address, Delivery> deliveries = new LinkedHashMap<>();
    for (Address store : chosen) {
      StoreLink link = links.upTo(store);
      if (link != null) {
        Delivery delivery = before.computeIfAbsent(store, none -> new Delivery(link, now));
        delivery.chosenAtMillis = now;
        deliveries.put(store, delivery);
      }
    }
    before.forEach(
        (store, delivery) -> {
          if (holders.contains(store)
              || passedOver.contains(store)
              || now - delivery.chosenAtMillis < LINGER_MILLIS) {
            deliveries.put(store, delivery);
          }
        });
    needed.addAll(deliveries.keySet());
    stream.deliveries.clear();
    stream.deliveries.addAll(deliveries.values());

    List<Address> working = new ArrayList<>();
    for (Delivery delivery : stream.deliveries) {
      Address store = delivery.link.address;
      delivery.knowsRun = delivery.knowsRun || knowsRun(delivery.link, stream.id.run());
      if (delivery.knowsRun && !stalled.contains(store)) {
        working.add(store);
      }
      delivery.onTrial = stalled.contains(store) && !holders.contains(store);
    }
    boolean allIsWell = working.equals(holders) && deliveries.size() == holders.size();
    stream.relayThrough(allIsWell ? bestRelay(stream.deliveries) : null, now);
    settled &= allIsWell;
  }

  /**
   * One whose node checks little. The order is the same for all of a host's streams, so that they
   * share a frame.
   */
  private @Nullable Delivery bestRelay(List<Delivery> deliveries) {
    Comparator<StoreLink> order =
        Comparator.comparing(StoreLink::isDistrusted)
            .thenComparingInt(link -> link.hints().burden())
            .thenComparingLong(link -> Placement.score(link.address, dispatcher.host.hashCode()));
    return deliveries.stream().min(Comparator.comparing(each -> each.link, order)).orElse(null);
  }

  /**
   * The stores that should have a group's pages now: its holders, with a stand-in for each that is
   * silent. It has all those dialled that it looks at.
   *
   * @param passedOver gets the silent ones among them
   */
  private List<Address> choose(
      Placement placement, int group, Set<Address> stalled, Set<Address> passedOver) {
    needed.addAll(placement.storesOfGroup(group));
    List<Address> chosen =
        placement.choose(
            group,
            store -> {
              needed.add(store);
              if (stalled.contains(store)
                  || links.hasFailed(store)
                  || links.downMillis(store) > DIAL_PATIENCE_MILLIS) {
                passedOver.add(store);
              }
              return !passedOver.contains(store);
            });
    // Where many are silent, the next may be too. Dialling ahead keeps the waits from adding up.
    placement.ranking(group).stream()
        .filter(store -> !chosen.contains(store) && !passedOver.contains(store))
        .limit(SPARES_PER_SILENT_STORE * Math.max(0, passedOver.size() - 1))
        .forEach(needed::add);
    return chosen;
  }

  /** Those that are connected, but have synced nothing for too long. */
  private Set<Address> stalledStores(StreamWriter stream, long now) {
    // If even the quickest was slow, the cause is this host's network or is common to all stores.
    long quickest = Long.MAX_VALUE;
    for (Delivery each : stream.deliveries) {
      quickest = Math.min(quickest, each.link.lastWaitMillis());
    }
    Set<Address> stalled = new HashSet<>();
    for (Delivery each : stream.deliveries) {
      if (each.waitMillis(now) > Math.max(2 * quickest, patienceMillis(each.link))) {
        stalled.add(each.link.address);
      }
    }
    return stalled;
  }

  private static long patienceMillis(StoreLink link) {
    long between = link.hints().acknowledgementMillis();
    return between + Math.min(2 * between, MAX_LATENESS_MILLIS);
  }
}
