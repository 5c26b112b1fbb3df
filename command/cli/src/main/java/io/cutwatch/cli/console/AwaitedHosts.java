package io.cutwatch.cli.console;

import io.cutwatch.api.RunInfo;
import io.cutwatch.api.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Names the hosts that a run waits for, and that will not answer unless somebody acts. */
final class AwaitedHosts {
  private AwaitedHosts() {}

  static Optional<String> trouble(RunInfo run, Status status) {
    Map<String, Status.Host> hosts = new HashMap<>();
    status.hosts().forEach(host -> hosts.put(host.name(), host));
    List<String> troubled =
        run.awaitedHosts().stream().filter(name -> !isWell(hosts.get(name))).toList();
    if (troubled.isEmpty()) {
      return Optional.empty();
    }
    String first = troubled.get(0);
    String which = troubled.size() == 1 ? "host " : troubled.size() + " hosts, such as ";
    return Optional.of(
        "waiting for " + which + first + ", whose shipper " + state(hosts.get(first)));
  }

  private static boolean isWell(Status.@Nullable Host host) {
    return host != null && host.connected() && host.problem() == null;
  }

  private static String state(Status.@Nullable Host host) {
    if (host == null || host.problem() == null) {
      return "is not connected";
    }
    return (host.connected() ? "is failing: " : "is not connected: ") + host.problem();
  }
}
