package io.cutwatch.node.requests;

import io.cutwatch.api.DebuggerException;
import io.cutwatch.ledger.Run;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Tells a run whose verdicts will never come from one that is merely slow. */
final class FailedCheckers {
  /** One or two failures may lie in a snapshot. The next checker starts from its base. */
  private static final int HOPELESS_FAILURES = 3;

  private FailedCheckers() {}

  /** Throws if some job of the run keeps failing on every node that does it. */
  static void throwIfNoneIsLeft(Run run, Peers peers) {
    NodeHealth.Checking here = peers.local().health().checking(Job.whole(run.name()));
    if (here != null && here.failures() < HOPELESS_FAILURES) {
      return;
    }
    Map<Job, List<NodeHealth.Checking>> byJob =
        peers.ask(peers.addresses(), Peer::health).values().stream()
            .flatMap(node -> node.checkers().stream())
            .filter(c -> c.job().isOf(run))
            .collect(Collectors.groupingBy(NodeHealth.Checking::job));
    for (List<NodeHealth.Checking> rivals : byJob.values()) {
      if (rivals.stream().allMatch(c -> c.failures() >= HOPELESS_FAILURES)) {
        throw new DebuggerException(
            rivals.get(0).job().describe() + ": " + rivals.get(0).problem());
      }
    }
  }
}
