package io.cutwatch.store;

import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.HostId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A view of the cluster, cut down for each shipper to what concerns its host. */
final class HostViews {
  final ClusterView whole;

  private final Map<String, List<HostId>> registered;
  private final List<Map<String, List<HostId>>> awaitedByRun;
  private final List<Map<String, List<HostId>>> deliveringByRun;

  HostViews(ClusterView whole) {
    this.whole = whole;
    registered = byName(whole.hosts());
    awaitedByRun = whole.runs().stream().map(run -> byName(run.awaitedHosts())).toList();
    deliveringByRun = whole.runs().stream().map(run -> byName(run.deliveringHosts())).toList();
  }

  ClusterView forHost(String host, String project) {
    List<ClusterView.Run> runs = new ArrayList<>(awaitedByRun.size());
    for (int i = 0; i < awaitedByRun.size(); i++) {
      ClusterView.Run run = whole.runs().get(i);
      // The ledger keeps only the name of a deleted run.
      if (!run.project().equals(project) && run.state() != ClusterView.RunState.DELETED) {
        continue;
      }
      List<HostId> awaited = awaitedByRun.get(i).getOrDefault(host, List.of());
      List<HostId> delivering = deliveringByRun.get(i).getOrDefault(host, List.of());
      runs.add(
          run.awaitedHosts().isEmpty()
                  && run.deliveringHosts().isEmpty()
                  && run.clearance().byHost().isEmpty()
              ? run
              : new ClusterView.Run(
                  run.name(),
                  run.state(),
                  awaited,
                  run.startedMicros(),
                  delivering,
                  run.clockToleranceMicros(),
                  run.rollCall(),
                  project,
                  run.delayBudgetMillis(),
                  run.clearance().only(host),
                  run.pause()));
    }
    List<HostId> hosts = registered.getOrDefault(host, List.of());
    return new ClusterView(
        whole.cluster(), whole.version(), whole.epoch(), whole.members(), runs, hosts);
  }

  private static Map<String, List<HostId>> byName(List<HostId> hosts) {
    return hosts.isEmpty() ? Map.of() : hosts.stream().collect(Collectors.groupingBy(HostId::name));
  }
}
