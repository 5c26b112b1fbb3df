package io.cutwatch.node.requests;

import io.cutwatch.api.Status;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.model.Projects;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.store.StoreStatus;
import io.cutwatch.wire.HostId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The shippers that are connected to some store, by the names that users know. */
final class HostSurvey {
  private static final String REPLACED =
      "another spool has a shipper under this name. Ship the first too, or `cutwatch forget` it";

  private final Map<String, List<StoreStatus.Host>> linksByName = new HashMap<>();

  HostSurvey(Collection<Peer.Inventory> inventories) {
    for (Peer.Inventory inventory : inventories) {
      for (StoreStatus.Host link : inventory.hosts()) {
        linksByName.computeIfAbsent(link.host(), name -> new ArrayList<>()).add(link);
      }
    }
  }

  static HostSurvey take(Peers peers) {
    return new HostSurvey(peers.ask(peers.addresses(), Peer::inventory).values());
  }

  /** Every id, old or new, of the spools whose shippers are connected under a name. */
  List<Long> connectedSpools(String name) {
    return links(name).stream().flatMap(link -> link.spoolIds().stream()).distinct().toList();
  }

  List<Status.Host> status(LedgerView ledger) {
    Map<String, Boolean> connected = new TreeMap<>();
    linksByName.keySet().forEach(name -> connected.put(name, true));
    for (HostId host : ledger.hosts()) {
      connected.merge(
          host.name(), connectedSpools(host.name()).contains(host.spool()), Boolean::logicalAnd);
    }
    return connected.entrySet().stream()
        .map(host -> status(host.getKey(), host.getValue(), ledger))
        .toList();
  }

  private Status.Host status(String name, boolean connected, LedgerView ledger) {
    String project =
        links(name).isEmpty() ? ledger.projectOfHost(name) : links(name).get(0).project();
    Map<List<Long>, Long> bytesBySpool = new HashMap<>();
    links(name).forEach(link -> bytesBySpool.put(link.spoolIds(), link.unconfirmedBytes()));
    String problem =
        links(name).stream()
            .map(StoreStatus.Host::problem)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(connected || links(name).isEmpty() ? null : REPLACED);
    long bytes = bytesBySpool.values().stream().mapToLong(Long::longValue).sum();
    Status.Clock clock =
        links(name).stream()
            .map(StoreStatus.Host::clock)
            .filter(Objects::nonNull)
            .map(offset -> new Status.Clock(offset.node(), offset.micros(), offset.errorMicros()))
            .findFirst()
            .orElse(null);
    return new Status.Host(name, Projects.nullIfNone(project), connected, bytes, problem, clock);
  }

  private List<StoreStatus.Host> links(String name) {
    return linksByName.getOrDefault(name, List.of());
  }
}
