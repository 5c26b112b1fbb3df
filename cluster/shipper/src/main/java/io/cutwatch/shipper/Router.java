package io.cutwatch.shipper;

import io.cutwatch.shipper.StoreLink.Delivery;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.Redialer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps links to the stores that a host needs, and puts each history on those of its copies. */
final class Router {
  /** Every host dialling every seed would be a storm of its own, so each tries a few at a time. */
  private static final int SEEDS_AT_ONCE = 3;

  private static final long SEED_TURN_MILLIS = 2_000;

  private final Dispatcher dispatcher;
  private final List<Address> seeds;
  private final Redialer<StoreLink> links;
  private Set<Address> needed = Set.of();
  private List<StoreLink> stalled = List.of();
  private boolean moving;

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
    return moving || !stalled.equals(stalledLinks());
  }

  private List<StoreLink> stalledLinks() {
    return links().stream().filter(StoreLink::isStalled).toList();
  }

  /** Call when members, histories or links have changed. */
  void route(Placement placement, Collection<RunShipping> runs) {
    needed = new LinkedHashSet<>();
    stalled = stalledLinks();
    moving = false;
    for (RunShipping run : runs) {
      Map<StoreLink, List<Shipment>> added = new LinkedHashMap<>();
      for (Shipment shipment : run.shipments()) {
        if (shipment.isShippable()) {
          route(shipment, placement, added);
        }
      }
      added.forEach(StoreLink::declare);
    }
    if (needed.isEmpty()) {
      // Even a host with no histories needs a few stores, to hear of runs and reach the ledger.
      needed.addAll(placement.storesOf(dispatcher.host.hashCode()));
    }
    connect();
  }

  private void route(Shipment shipment, Placement placement, Map<StoreLink, List<Shipment>> added) {
    List<Address> stores = placement.storesOf(shipment.id);
    needed.addAll(stores);
    List<Delivery> working = new ArrayList<>();
    for (Address store : stores) {
      StoreLink link = links.upTo(store);
      Delivery delivery = deliveryOn(link, shipment);
      if (delivery != null && delivery.isLevel()) {
        working.add(delivery);
      } else if (delivery != null) {
        moving = true;
      } else if (link != null) {
        added.computeIfAbsent(link, key -> new ArrayList<>()).add(shipment);
      }
    }
    int promptPeriod = Turns.periodAtSpread(dispatcher.spreadOf(shipment.run));
    // A store that a newcomer has displaced goes on counting until the newcomer has caught up.
    boolean settled = working.size() == stores.size();
    for (Delivery delivery : List.copyOf(shipment.deliveries)) {
      Address store = delivery.link().address;
      delivery.period = Math.max(Turns.LAZY, promptPeriod);
      if (stores.contains(store)) {
        continue;
      }
      if (settled || !delivery.isLevel() || !placement.stores().contains(store)) {
        delivery.drop();
      } else {
        needed.add(store);
        working.add(delivery);
      }
    }

    working.removeIf(delivery -> stalled.contains(delivery.link()));
    for (Delivery delivery :
        Placement.prompt(working, delivery -> delivery.link().mirrors(shipment.run))) {
      delivery.period = promptPeriod;
    }
  }

  private static @Nullable Delivery deliveryOn(@Nullable StoreLink link, Shipment shipment) {
    for (Delivery delivery : shipment.deliveries) {
      if (delivery.link() == link) {
        return delivery;
      }
    }
    return null;
  }
}
