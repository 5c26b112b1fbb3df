package io.cutwatch.node.checking;

import io.cutwatch.node.checking.Placement.Standing;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import java.util.Collection;

/** Whether detections go on while a checker starts again at a new base. */
public final class Cover {
  private Cover() {}

  /**
   * Whether another node keeps up with the job. One on an older base does not count: it must go
   * first, or its base would be trimmed from under it while this checker restarts again and again.
   *
   * @param base the number of the base that this node's checker would leave
   * @param others the nodes that have answered
   */
  public static boolean exists(Job job, long base, Collection<NodeHealth> others) {
    return others.stream()
        .filter(node -> Survey.standing(node, job) == Standing.KEEPING_UP)
        .map(node -> node.checking(job))
        .anyMatch(checker -> checker != null && checker.base() >= base);
  }

  /** Whether some checkers keep up with the job, but all of them stand on older bases than this. */
  public static boolean isLostBelow(Job job, long base, Collection<NodeHealth> nodes) {
    return exists(job, 0, nodes) && !exists(job, base, nodes);
  }
}
