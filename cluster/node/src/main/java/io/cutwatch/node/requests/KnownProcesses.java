package io.cutwatch.node.requests;

import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts;
import io.cutwatch.node.peers.Peer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The processes of a run that the cluster has heard of, whether or not it has their histories. */
record KnownProcesses(RunFacts facts, List<Peer.Held> stored) {
  /** A roster that lacks a process would let ALL hold without it, for good. */
  List<String> asRoster() {
    Set<Long> named = new HashSet<>();
    stored.stream().filter(held -> !held.process().isEmpty()).forEach(h -> named.add(h.history()));
    facts.listed().forEach(listed -> named.add(listed.history()));
    for (RunFacts.Loss loss : facts.losses()) {
      if (!isNamed(loss) && !named.contains(loss.history())) {
        throw new BadInputException(
            "the processes seen are not taken as the roster, since some may be unknown: "
                + loss.cause());
      }
    }
    List<String> names = names();
    if (names.isEmpty()) {
      throw new BadInputException("no process opened a probe, so nothing was checked");
    }
    return names;
  }

  List<String> names() {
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
