package io.cutwatch.shipper;

import io.cutwatch.wire.Address;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Placement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Keeps links to the stores that a host needs, and puts each history on those of its copies. */
final class Router {
  private final Dispatcher dispatcher;
  private final Link.Dialer dialer;
  private final List<Address> seeds;
  private final Map<Address, StoreLink> links = new LinkedHashMap<>();
  private Set<Address> needed = Set.of();

  Router(Dispatcher dispatcher, Link.Dialer dialer, List<Address> seeds) {
    this.dispatcher = dispatcher;
    this.dialer = dialer;
    this.seeds = seeds;
  }

  Collection<StoreLink> links() {
    return links.values();
  }

  boolean isConnected() {
    return links.values().stream().anyMatch(StoreLink::isUp);
  }

  /** Dials what is needed, and the seeds too while none of that answers. */
  void connect() {
    Set<Address> wanted = new LinkedHashSet<>(needed);
    if (links.values().stream().noneMatch(link -> link.isUp() && needed.contains(link.address))) {
      wanted.addAll(seeds);
    }
    for (StoreLink link : List.copyOf(links.values())) {
      if (!wanted.contains(link.address) || link.isDueForRedial()) {
        link.close();
        links.remove(link.address);
      }
    }
    for (Address address : wanted) {
      links.computeIfAbsent(address, to -> new StoreLink(dispatcher, dialer, to));
    }
  }

  /** Call when members, histories or links have changed. */
  void route(Placement placement, Collection<RunShipping> runs) {
    // Even a host with no histories needs a few stores, to hear of runs and reach the ledger.
    needed = new LinkedHashSet<>(placement.storesOf(dispatcher.host.hashCode()));
    for (RunShipping run : runs) {
      Map<StoreLink, List<Shipment>> added = new LinkedHashMap<>();
      for (Shipment shipment : run.shipments()) {
        if (shipment.isShippable()) {
          route(shipment, placement.storesOf(shipment.id), added);
        }
      }
      added.forEach(StoreLink::declare);
    }
    connect();
  }

  private void route(
      Shipment shipment, List<Address> stores, Map<StoreLink, List<Shipment>> added) {
    needed.addAll(stores);
    for (StoreLink.Lane lane : List.copyOf(shipment.lanes)) {
      if (!stores.contains(lane.link().address)) {
        lane.drop();
      }
    }
    for (Address store : stores) {
      StoreLink link = links.get(store);
      if (link != null
          && link.isUp()
          && shipment.lanes.stream().noneMatch(lane -> lane.link() == link)) {
        added.computeIfAbsent(link, key -> new ArrayList<>()).add(shipment);
      }
    }
  }
}
