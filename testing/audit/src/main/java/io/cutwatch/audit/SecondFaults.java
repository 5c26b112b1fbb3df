package io.cutwatch.audit;

import io.cutwatch.os.Directories;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;

/**
 * A second fault strikes while a node takes over copies or work. The two may leave no majority, so
 * delay is excused until the nodes are back. Nothing else is.
 */
final class SecondFaults {
  /** What strikes. The first two strike the node that is taking over. */
  enum Blow {
    WIPED,
    LEAVES,
    ALL_KILLED,
    FINISHED
  }

  private final Stage stage;
  private final Cluster cluster;
  private final JointFaults joint;
  private final Blow blow;

  SecondFaults(Stage stage, Blow blow) {
    this.stage = stage;
    this.blow = blow;
    cluster = stage.cluster;
    joint = new JointFaults(stage);
  }

  /** Two holders are down, for longer than any retention here, and a stand-in has their bytes. */
  void strikeStandIn() throws Exception {
    stage.expected.longestDelayMicros = JointFaults.DELAY_MICROS;
    stage.begin();
    List<Server> down = joint.twoHolders();
    joint.kill(down);
    stage.pass(12);
    Layout layout = cluster.awaitLayout("a store stands in", now -> !now.standIns().isEmpty());
    strike(layout.standIns().get(0), down);
  }

  /** A holder has just been found absent, and another is fetching its copies. */
  void strikeNewHolder() throws Exception {
    stage.begin();
    List<Server> before = joint.awaitFiveVoters().holders();
    List<Server> added = new ArrayList<>(joint.destroyAndAwaitAbsence(before.get(0)).holders());
    added.removeAll(before);
    strike(added.get(0), before.subList(0, 1));
  }

  /** An overloaded run has been split, and its move has not ended. */
  void strikeHeir() throws Exception {
    var overload = new Overload(stage);
    Server heir = overload.growUntilSplit().heirs().get(0);
    stage.pass(0.5);
    overload.end();
    strike(heir, List.of());
  }

  private void strike(Server successor, List<Server> down) throws Exception {
    long from = stage.act(blow + " while " + successor.directory().getFileName() + " takes over");
    var faults = new NodeFaults(stage);
    switch (blow) {
      case WIPED -> {
        faults.wipe(successor);
        stage.pass(4);
        joint.revive(down);
      }
      case LEAVES -> leave(successor, down);
      case ALL_KILLED -> faults.outage(() -> {});
      case FINISHED -> {
        stage.finish();
        stage.addLateWatches();
        stage.awaitVerdicts();
        joint.revive(down);
      }
    }
    cluster.awaitReady();
    faults.recovered(from);
    cluster.awaitHealth();
    stage.pass(2);
  }

  /** The leave may wait for the others, or be refused. Once it is granted, the disk is gone. */
  private void leave(Server node, List<Server> down) throws Exception {
    var leaving =
        new FutureTask<>(
            () -> {
              Time.await(node.name() + " has left", () -> cluster.askToLeave(node));
              node.kill();
              Directories.deleteTree(node.directory());
              return node;
            });
    new Thread(leaving).start();
    stage.pass(10);
    joint.revive(down);
    leaving.get();
  }
}
