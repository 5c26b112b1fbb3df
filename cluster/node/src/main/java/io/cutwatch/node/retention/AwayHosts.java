package io.cutwatch.node.retention;

import io.cutwatch.node.peers.Peer;
import io.cutwatch.wire.HostId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds a run's hosts that no node hears from. */
final class AwayHosts {
  private AwayHosts() {}

  /** Their names. It asks every node. */
  static List<String> of(Retainer.Parts parts, String run) {
    Set<HostId> heard = new HashSet<>();
    parts.peers().ask(parts.peers().addresses(), Peer::inventory).values().stream()
        .flatMap(inventory -> inventory.hosts().stream())
        .forEach(
            host -> {
              heard.add(HostId.named(host.host()));
              host.spoolIds().forEach(spool -> heard.add(new HostId(host.host(), spool)));
            });
    return HostId.names(
        parts.ledger().view().awaitedHosts(run).stream().filter(h -> !heard.contains(h)).toList());
  }
}
