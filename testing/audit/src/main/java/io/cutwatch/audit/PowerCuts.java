package io.cutwatch.audit;

import java.util.List;

/** Nodes lose power: their disks keep only what was synced, and their machines' memory is gone. */
final class PowerCuts {
  private static final int CUTS = 3;
  private static final List<String> EMPTY_MEMORY =
      List.of("unshare", "--mount", "sh", "-c", "mount -t tmpfs shm /dev/shm && exec \"$@\"", "-");

  private final Stage stage;

  PowerCuts(Stage stage) {
    this.stage = stage;
  }

  void allAtOnce() throws Exception {
    List<Server> nodes = stage.cluster.members();
    for (Server node : nodes) {
      Disks.mountFreezable(stage, node);
      node.runUnder(EMPTY_MEMORY);
    }
    stage.begin();
    for (int cut = 0; cut < CUTS; cut++) {
      stage.pass(3);
      new NodeFaults(stage).outage(() -> Disks.loseUnsynced(nodes));
    }
  }
}
