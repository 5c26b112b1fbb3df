package io.cutwatch.node.requests;

import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.node.peers.Peer;
import java.util.List;
import java.util.stream.Stream;

/** The processes of a run that the cluster has heard of, whether or not it has their histories. */
final class KnownProcesses {
  private KnownProcesses() {}

  static List<String> of(RunFacts facts, List<Peer.Held> stored) {
    return Stream.of(
            stored.stream().map(Peer.Held::process),
            facts.listed().stream().map(RunFacts.Listed::process),
            facts.losses().stream().filter(KnownProcesses::isNamed).map(RunFacts.Loss::process))
        .flatMap(names -> names)
        .filter(name -> !name.isEmpty())
        .distinct()
        .sorted()
        .toList();
  }

  private static boolean isNamed(RunFacts.Loss loss) {
    return !loss.process().equals(loss.history() == null ? Gap.WHOLE_RUN : Gap.UNKNOWN_PROCESS);
  }
}
