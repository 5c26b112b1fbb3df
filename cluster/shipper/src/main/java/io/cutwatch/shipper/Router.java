package io.cutwatch.shipper;

import io.cutwatch.shipper.StreamWriter.Delivery;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.Redialer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/** Keeps links to the stores that a host needs, and puts each stream on those of its copies. */
final class Router {
  /** Every host dialling every seed would be a storm of its own, so each tries a few at a time. */
  private static final int SEEDS_AT_ONCE = 3;

  private static final long SEED_TURN_MILLIS = 2_000;

  private final Dispatcher dispatcher;
  private final List<Address> seeds;
  private final Redialer<StoreLink> links;
  private Set<Address> needed = Set.of();
  private List<StoreLink> stalled = List.of();
  private boolean someStoreLags;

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

  /** The lag to the first of its stores that answers, in an order that all hosts share. */
  long lagMicros(Placement placement) {
    for (Address store : placement.stores()) {
      StoreLink link = links.upTo(store);
      if (link != null) {
        return link.lagMicros();
      }
    }
    return 0;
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
    links.keep(wanted);
  }

  /** Whether {@link #route} would decide otherwise by now, though nothing has called for it. */
  boolean isOutdated() {
    return someStoreLags || !stalled.equals(stalledLinks());
  }

  private List<StoreLink> stalledLinks() {
    return links().stream().filter(StoreLink::isStalled).toList();
  }

  /** Call when members, streams or links have changed. */
  void route(Placement placement, Collection<StreamWriter> streams) {
    needed = new LinkedHashSet<>();
    stalled = stalledLinks();
    someStoreLags = false;
    streams.forEach(stream -> route(stream, placement));
    if (needed.isEmpty()) {
      // Even a host with no histories needs a few stores, to hear of runs and reach the ledger.
      needed.addAll(
          placement.storesOfGroup(Math.floorMod(dispatcher.host.hashCode(), Placement.GROUPS)));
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
    List<Address> stores = placement.storesOfGroup(stream.id.group());
    needed.addAll(stores);
    List<Delivery> before = List.copyOf(stream.deliveries);
    stream.deliveries.clear();
    for (Address store : stores) {
      StoreLink link = links.upTo(store);
      if (link != null && !knowsRun(link, stream.id.run())) {
        someStoreLags = true;
      } else if (link != null) {
        stream.deliveries.add(
            before.stream()
                .filter(old -> old.link == link)
                .findAny()
                .orElseGet(() -> new Delivery(link)));
      }
    }
    // A store that a newcomer has displaced goes on counting until all the new ones answer.
    // A leaver does not, since no leave would see to the pages that it had helped to confirm.
    boolean settled = stream.deliveries.size() == stores.size();
    for (Delivery old : before) {
      Address store = old.link.address;
      if (!settled
          && old.link.isUp()
          && !stores.contains(store)
          && placement.staying().contains(store)) {
        needed.add(store);
        stream.deliveries.add(old);
      }
    }
    List<Delivery> working =
        stream.deliveries.stream().filter(each -> !stalled.contains(each.link)).toList();
    List<Delivery> prompt =
        Placement.prompt(
            working, each -> each.link.hints().mirroredRuns().contains(stream.id.run()));
    stream.deliveries.forEach(each -> each.prompt = prompt.contains(each));
  }
}
