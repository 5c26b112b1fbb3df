package io.cutwatch.node.checking;

import io.cutwatch.node.checking.Placement.Standing;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import java.util.Collection;
import java.util.Objects;

/** Whether a trim would take the base from under the only checkers that keep up. */
public final class BasesInUse {
  private BasesInUse() {}

  /** Whether some checkers keep up with the job, but all started at older bases than this. */
  public static boolean areAllBelow(Job job, long base, Collection<NodeHealth> nodes) {
    return nodes.stream()
            .filter(node -> Survey.standing(node, job) == Standing.KEEPING_UP)
            .mapToLong(node -> Objects.requireNonNull(node.checking(job)).base())
            .max()
            .orElse(base)
        < base;
  }
}
