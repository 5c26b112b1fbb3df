package io.cutwatch.load.rig;

import io.cutwatch.load.tidewater.Layout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which host runs which processes. A region fills neighbouring hosts, so that a host has as many
 * peers in a large service as in a small one. Within a region the processes are dealt out in turn,
 * so each host has a mix of jobs, and a shard's replicas are apart.
 */
final class Seating {
  private Seating() {}

  /** The processes of each shipper of each machine, given how many shippers each has. */
  static List<List<List<Integer>>> byHost(Layout layout, List<Integer> shippers) {
    List<List<Integer>> shares = of(layout, shippers.stream().mapToInt(count -> count).sum());
    List<List<List<Integer>>> byHost = new ArrayList<>();
    for (int from = 0; from < shares.size(); ) {
      int until = Math.min(shares.size(), from + shippers.get(byHost.size()));
      byHost.add(shares.subList(from, until));
      from = until;
    }
    return byHost;
  }

  /** Each host's processes. There are fewer lists than hosts only if processes run out. */
  static List<List<Integer>> of(Layout layout, int available) {
    int processes = layout.processes();
    int hosts = Math.min(processes, available);
    int hostsPerRegion = (hosts + layout.regions() - 1) / layout.regions();
    List<Integer> order =
        IntStream.range(0, processes)
            .boxed()
            .sorted(
                Comparator.comparingInt(layout::region)
                    .thenComparingInt(process -> process % hostsPerRegion))
            .toList();
    return IntStream.range(0, hosts)
        .mapToObj(at -> order.subList(at * processes / hosts, (at + 1) * processes / hosts))
        .toList();
  }
}
