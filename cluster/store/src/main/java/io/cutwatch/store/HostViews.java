package io.cutwatch.store;

import io.cutwatch.wire.ClusterView;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** A view of the cluster, cut down for each shipper to what concerns its host. */
final class HostViews {
  final ClusterView whole;

  private final List<Set<String>> awaitedByRun;

  HostViews(ClusterView whole) {
    this.whole = whole;
    awaitedByRun = whole.runs().stream().map(run -> Set.copyOf(run.awaitedHosts())).toList();
  }

  ClusterView forHost(String host) {
    List<ClusterView.Run> runs = new ArrayList<>(awaitedByRun.size());
    for (int i = 0; i < awaitedByRun.size(); i++) {
      ClusterView.Run run = whole.runs().get(i);
      List<String> awaited = awaitedByRun.get(i).contains(host) ? List.of(host) : List.of();
      runs.add(
          run.awaitedHosts().isEmpty()
              ? run
              : new ClusterView.Run(run.name(), run.state(), awaited));
    }
    return new ClusterView(whole.cluster(), whole.version(), whole.members(), runs);
  }
}
