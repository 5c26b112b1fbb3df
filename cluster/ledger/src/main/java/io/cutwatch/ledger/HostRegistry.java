package io.cutwatch.ledger;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.Names;
import io.cutwatch.wire.HostId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/** The spools that the runs to come will wait for. The fields are a stored format. */
final class HostRegistry {
  private final Map<String, TreeSet<Long>> byName = new TreeMap<>();

  List<HostId> all() {
    return byName.entrySet().stream()
        .flatMap(host -> host.getValue().stream().map(spool -> new HostId(host.getKey(), spool)))
        .toList();
  }

  void add(HostId host, List<Long> earlierSpools) {
    removeIf(host.name(), earlierSpools::contains);
    byName.computeIfAbsent(host.name(), name -> new TreeSet<>()).add(host.spool());
  }

  void remove(HostId host) {
    removeIf(host.name(), spool -> spool == host.spool());
  }

  /** Removes a name's spools but those that are connected. Returns whether there were any. */
  boolean removeAway(String name, List<Long> connected) {
    return removeIf(name, spool -> !connected.contains(spool));
  }

  /** As {@link #removeAway}, but it refuses to do nothing. */
  void forget(String name, List<Long> connected) {
    if (!removeAway(name, connected)) {
      throw new BadInputException(
          connected.isEmpty()
              ? "the cluster has no host " + Names.excerpt(name)
              : "the shipper of host "
                  + Names.excerpt(name)
                  + " is connected; stop it with SIGTERM");
    }
  }

  private boolean removeIf(String name, Predicate<Long> unwanted) {
    TreeSet<Long> spools = byName.getOrDefault(name, new TreeSet<>());
    boolean removed = spools.removeIf(unwanted);
    if (spools.isEmpty()) {
      byName.remove(name);
    }
    return removed;
  }
}
