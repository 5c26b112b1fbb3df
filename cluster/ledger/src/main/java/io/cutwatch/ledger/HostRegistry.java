package io.cutwatch.ledger;

import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Projects;
import io.cutwatch.watch.Names;
import io.cutwatch.wire.HostId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The spools that the runs to come will wait for. The fields are a stored format. */
final class HostRegistry {
  private final Map<String, TreeSet<Long>> byName = new TreeMap<>();

  /** Of the names that have one. */
  private final Map<String, String> projects = new TreeMap<>();

  String projectOf(String name) {
    return projects.getOrDefault(name, Projects.NONE);
  }

  Stream<HostId> allOf(String project) {
    return all().stream().filter(host -> projectOf(host.name()).equals(project));
  }

  List<HostId> all() {
    return byName.entrySet().stream()
        .flatMap(host -> host.getValue().stream().map(spool -> new HostId(host.getKey(), spool)))
        .toList();
  }

  void add(HostId host, String project, List<Long> earlierSpools) {
    if (byName.containsKey(host.name()) && !projectOf(host.name()).equals(project)) {
      throw new BadInputException(
          "host "
              + Names.excerpt(host.name())
              + " belongs to "
              + Projects.describe(projectOf(host.name())));
    }
    removeIf(host.name(), earlierSpools::contains);
    byName.computeIfAbsent(host.name(), name -> new TreeSet<>()).add(host.spool());
    if (!project.isEmpty()) {
      projects.put(host.name(), project);
    }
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
                  + " is connected; stop it, and run `cutwatch retire` there");
    }
  }

  private boolean removeIf(String name, Predicate<Long> unwanted) {
    TreeSet<Long> spools = byName.getOrDefault(name, new TreeSet<>());
    boolean removed = spools.removeIf(unwanted);
    if (spools.isEmpty()) {
      byName.remove(name);
      projects.remove(name);
    }
    return removed;
  }
}
