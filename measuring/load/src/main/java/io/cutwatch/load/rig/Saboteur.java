package io.cutwatch.load.rig;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.DebuggerException;
import io.cutwatch.api.Status;
import io.cutwatch.launch.LocalCluster;
import io.cutwatch.os.Directories;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;

/** Breaks and mends the nodes of a rig's own cluster. */
public final class Saboteur {
  private static final Duration HEAL_TIMEOUT = Duration.ofMinutes(3);
  private static final long POLL_MS = 200;

  /** A way to break a node. */
  public enum Fault {
    /** SIGKILL, and a restart on the same disk. */
    KILL,
    /** SIGSTOP, then SIGCONT. */
    PAUSE,
    /** SIGKILL, and a restart on an empty disk. */
    WIPE
  }

  private final Rig rig;
  private final LocalCluster cluster;
  private final Workspace workspace;

  Saboteur(Rig rig, LocalCluster cluster, Workspace workspace) {
    this.rig = rig;
    this.cluster = cluster;
    this.workspace = workspace;
  }

  /** Returns once the node is back, and every node is up and has all of its copies. */
  public void inflict(Fault fault, int node, Duration outage)
      throws IOException, InterruptedException {
    long pid = cluster.pid(node);
    // What the node has used can be read only while it lives.
    rig.usage();
    Signals.send(fault == Fault.PAUSE ? "STOP" : "KILL", pid);
    Thread.sleep(outage.toMillis());
    if (fault == Fault.PAUSE) {
      Signals.send("CONT", pid);
    } else {
      while (cluster.process(node).isPresent()) {
        Thread.sleep(POLL_MS);
      }
      if (fault == Fault.WIPE) {
        Directories.deleteTree(cluster.dataDirectory(node));
      }
      cluster.startNode(node);
      workspace.adopt(cluster.pid(node));
    }
    cluster.awaitReady();
    awaitCopies(fault, node);
  }

  private void awaitCopies(Fault fault, int node) throws InterruptedException {
    Instant deadline = Instant.now().plus(HEAL_TIMEOUT);
    try (Debugger returned = rig.debuggerAt(cluster.addresses().get(node))) {
      // Twice running, since a node that has just returned may not yet know what it lacks.
      for (int healthy = 0; healthy < 2; ) {
        Thread.sleep(POLL_MS);
        Status status = returned.status();
        healthy = isWhole(status) ? healthy + 1 : 0;
        if (Instant.now().isAfter(deadline)) {
          throw new DebuggerException(
              "the cluster did not heal after " + fault + ": " + status.nodes());
        }
      }
    }
  }

  private boolean isWhole(Status status) {
    return status.nodes().stream().filter(node -> node.up() && node.missingCopies() == 0).count()
        == cluster.addresses().size();
  }
}
