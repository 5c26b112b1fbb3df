package io.cutwatch.node.checking;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Spread;
import io.cutwatch.node.peers.Job;
import io.cutwatch.wire.Address;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;

/**
 * Which nodes do a job. Each node decides for itself, with no agreement: checkers that race find
 * the same cuts, so a wrong decision costs only time.
 */
public final class JobPlacement {
  /** This many race, so that losing one costs no pause. */
  public static final int RACERS = 2;

  /** When all are behind, the run is too heavy for any node, and more of them would not help. */
  private static final int MAX_CHECKERS = RACERS + 1;

  /** How a node is doing with a run. */
  enum NodeState {
    KEEPING_UP,
    BEHIND,
    /** Behind, and waiting for something, such as history or memory. */
    HELD_UP,
    DOWN
  }

  private JobPlacement() {}

  public static boolean needsChecking(Run run) {
    return run.watches().stream().anyMatch(JobPlacement::needsChecking);
  }

  /** History that is merely late may still arrive, and bring detections. */
  public static boolean needsChecking(RunWatch watch) {
    Conclusion conclusion = watch.conclusion();
    return conclusion == null || !conclusion.isFinal();
  }

  /** The members by a hash of the job, which all nodes derive alike. */
  static List<Address> ranked(Job job, List<Address> members) {
    long key = hash(job.run() + " " + job.origin());
    return members.stream()
        .sorted(Comparator.comparingLong(node -> io.cutwatch.wire.Placement.score(node, key)))
        .toList();
  }

  static long hash(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).getLeastSignificantBits();
  }

  /** Whether a node must do a job, given how the nodes ahead of it are doing. */
  static boolean mustCheck(Spread spread, List<NodeState> ahead) {
    int keepingUp = Collections.frequency(ahead, NodeState.KEEPING_UP);
    boolean goesOn = keepingUp > 0 || ahead.contains(NodeState.BEHIND);
    // A third racer would have to borrow and catch up on a node that is busy with other shares.
    int most = spread.size() == 1 || !goesOn ? MAX_CHECKERS : RACERS;
    return keepingUp < RACERS && ahead.size() - Collections.frequency(ahead, NodeState.DOWN) < most;
  }
}
