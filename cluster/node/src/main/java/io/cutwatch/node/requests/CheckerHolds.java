package io.cutwatch.node.requests;

import io.cutwatch.checker.base.Needs;
import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Run;
import io.cutwatch.node.checking.Split;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * What holds trimming back when no checker can say what it needs. A base takes a checker with all
 * of its watches for every job, and one that has a problem lacks some.
 */
final class CheckerHolds {
  private CheckerHolds() {}

  static List<Needs.Hold> of(Run run, Collection<NodeHealth> nodes, long nowMicros) {
    Retention retention = run.retention();
    if (retention == null || run.facts().finished()) {
      return List.of();
    }
    long sinceMicros = Math.max(run.startedMicros(), retention.newest().madeMicros());
    if (nowMicros - sinceMicros <= retention.retainMillis() * 1_000 / 2) {
      return List.of();
    }
    return new Split(run)
        .jobs().stream()
            .flatMap(job -> problemEverywhere(job, nodes).stream())
            .map(reason -> new Needs.Hold(reason, sinceMicros))
            .toList();
  }

  private static Optional<String> problemEverywhere(Job job, Collection<NodeHealth> nodes) {
    List<NodeHealth.Checking> rivals =
        nodes.stream().map(node -> node.checking(job)).filter(Objects::nonNull).toList();
    return rivals.isEmpty() || rivals.stream().anyMatch(each -> each.problem() == null)
        ? Optional.empty()
        : Optional.of(job.describe() + ": " + rivals.get(0).problem());
  }
}
