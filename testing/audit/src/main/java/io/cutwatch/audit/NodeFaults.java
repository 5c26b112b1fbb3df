package io.cutwatch.audit;

import io.cutwatch.audit.Expectations.Gap;
import io.cutwatch.audit.Expectations.Stretch;
import io.cutwatch.os.Directories;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Scenarios in which nodes fail. While two are healthy, nothing is excused. */
final class NodeFaults {
  private static final double FAULT_SECONDS = 6;
  private static final String SNAPSHOT = "checkers/.*/snapshot";

  interface Fault {
    void inflictAndUndo(Server node) throws Exception;
  }

  interface Damage {
    void inflict() throws Exception;
  }

  enum Loss {
    DISK,
    RECENT_WRITES,
    /** The voter keeps its identity. */
    LEDGER_LOG
  }

  private final Stage stage;
  private final Cluster cluster;

  NodeFaults(Stage stage) {
    this.stage = stage;
    cluster = stage.cluster;
  }

  void kill() throws Exception {
    stage.begin();
    eachInTurn(node -> whileDown(node, () -> stage.pass(FAULT_SECONDS), "--restart"));
  }

  /** A rolling restart. */
  void stopInGoodOrder() throws Exception {
    stage.begin();
    eachInTurn(
        node -> {
          node.terminate();
          stage.pass(2);
          cluster.start(node, "--restart");
        });
  }

  /** The late watches catch up beside the live ones, and must outlast the leader's disk. */
  void addWatchesAndWipe() throws Exception {
    stage.begin();
    stage.pass(15);
    stage.addLateWatches();
    stage.pass(10);
    wipe(cluster.leader());
    recoveredFully();
  }

  /** Nothing is asked twice, so the finish and the watches must have been durable when answered. */
  void killAllAtFinish() throws Exception {
    stage.begin();
    stage.pass(5);
    Server leader = cluster.leader();
    stage.finish();
    stage.addLateWatches();
    outage(() -> Directories.deleteTree(leader.directory()));
  }

  void pause() throws Exception {
    stage.begin();
    eachInTurn(
        node -> {
          node.signal("STOP");
          stage.pass(FAULT_SECONDS);
          node.signal("CONT");
        });
  }

  void cutOff(boolean callsTo, boolean callsFrom) throws Exception {
    stage.begin();
    eachInTurn(
        node -> {
          if (callsTo) {
            Firewall.blockCallsTo(node);
          }
          if (callsFrom) {
            Firewall.blockCallsFrom(node);
          }
          stage.pass(FAULT_SECONDS);
          Firewall.heal(node);
        });
  }

  /** Two nodes cannot reach each other, though both reach the third. */
  void breakLink() throws Exception {
    stage.begin();
    eachInTurn(
        node -> {
          Server other = others(node).get(0);
          Firewall.blockCalls(node, other);
          Firewall.blockCalls(other, node);
          stage.pass(FAULT_SECONDS);
          Firewall.heal(node);
          Firewall.heal(other);
        });
  }

  /** In the end no original copy of anything is left. */
  void wipe() throws Exception {
    stage.begin();
    eachInTurn(this::wipe);
  }

  /** Kills the leader, and lets the scenario go on without it for a while. */
  void withoutLeader(Damage meanwhile) throws Exception {
    stage.act("kill the leader");
    whileDown(cluster.leader(), meanwhile, "--restart");
    recoveredFully();
  }

  void wipe(Server node) throws Exception {
    whileDown(node, () -> Directories.deleteTree(node.directory()), "--join");
  }

  void rollBack() throws Exception {
    stage.begin();
    eachInTurn(
        node -> {
          backUp(node);
          stage.pass(3);
          whileDown(node, () -> restore(node), "--restart");
        });
  }

  /**
   * Two nodes commit while the third is down. Then one of them loses those commits, and is up with
   * only the third: they must not form a majority.
   */
  void forgetfulMajority(Loss loss) throws Exception {
    stage.begin();
    Server witness = cluster.leader();
    List<Server> others = others(witness);
    Server forgetful = others.get(0);
    Server absent = others.get(1);
    backUp(forgetful);
    absent.kill();
    stage.pass(4);
    long from = stage.act("the only node that knows all goes down");
    witness.kill();
    forgetful.kill();
    switch (loss) {
      case DISK -> Directories.deleteTree(forgetful.directory());
      case RECENT_WRITES -> restore(forgetful);
      case LEDGER_LOG -> {
        for (Path segment : Disks.files(forgetful, "ledger/voter/.*/log_.*")) {
          Files.delete(segment);
        }
      }
    }
    cluster.start(forgetful, loss == Loss.DISK ? "--join" : "--restart");
    cluster.start(absent, "--restart");
    stage.pass(15);
    cluster.start(witness, "--restart");
    cluster.awaitCopies();
    recovered(from);
    cluster.awaitHealth();
  }

  void corruptHistories() throws Exception {
    stage.begin();
    for (Server node : cluster.members()) {
      Time.await("histories have files", () -> !Disks.files(node, Disks.HISTORIES).isEmpty());
    }
    eachInTurn(node -> corrupt(node, Disks.HISTORIES));
    eachInTurn(
        node ->
            whileDown(
                node, () -> Disks.corruptEnds(Disks.files(node, Disks.HISTORIES)), "--restart"));
  }

  void corruptFiles(String regex) throws Exception {
    stage.begin();
    eachInTurn(node -> corrupt(node, regex));
  }

  /** On all nodes at once, so that no healthy checker can cover for a damaged one. */
  void corruptCheckers(String file) throws Exception {
    stage.begin();
    Time.await("two checkers have snapshots", () -> filesOfAll(SNAPSHOT).size() >= 2);
    stage.pass(1);
    outage(() -> Disks.corrupt(filesOfAll("checkers/.*/" + file), stage.random));
    recoveredFully();
  }

  void fillDisk() throws Exception {
    for (Server node : cluster.members()) {
      Disks.mountSmall(stage, node);
    }
    stage.begin();
    eachInTurn(
        node -> {
          Path filler = Disks.fill(node);
          stage.pass(2 * FAULT_SECONDS);
          Files.delete(filler);
        });
  }

  /** Disks of one size fill up together. The pause makes them hold an election meanwhile. */
  void fillAllDisks() throws Exception {
    for (Server node : cluster.members()) {
      Disks.mountSmall(stage, node);
    }
    stage.begin();
    Server leader = cluster.leader();
    long from = stage.act("fill every disk");
    List<Path> fillers = new ArrayList<>();
    for (Server node : cluster.members()) {
      fillers.add(Disks.fill(node));
    }
    leader.signal("STOP");
    stage.pass(2);
    leader.signal("CONT");
    stage.pass(FAULT_SECONDS);
    for (Path filler : fillers) {
      Files.delete(filler);
    }
    cluster.awaitCopies();
    recovered(from);
    cluster.awaitHealth();
    stage.pass(2);
  }

  void stallDisk() throws Exception {
    for (Server node : cluster.members()) {
      Disks.mountFreezable(stage, node);
    }
    stage.begin();
    eachInTurn(node -> Disks.freeze(node, FAULT_SECONDS));
  }

  void killAll(double seconds) throws Exception {
    stage.begin();
    outage(() -> stage.pass(seconds));
    recoveredFully();
  }

  void loseEveryCopy() throws Exception {
    stage.begin();
    long from =
        outage(
            () -> {
              for (Server node : cluster.members()) {
                Directories.deleteTree(node.directory().resolve("store"));
              }
            });
    stage.expected.storesLostHistory = true;
    stage.expected.hidden.add(Stretch.of(from, Long.MAX_VALUE, Set.of()));
    stage.pass(3);
    stage.finish();
    stage.pass(5);
    for (String process : stage.roster) {
      cluster.change("abandon", Map.of("kind", "process", "name", process));
      stage.expected.gaps.add(new Gap(process, "abandoned", true, 0));
    }
  }

  /** Of three founders, only one's address is left in the end, with a new disk. */
  void changeMembers() throws Exception {
    stage.begin();
    List<Server> founders = leaderFirst();
    stage.act("join, and the leader leaves");
    cluster.join(0);
    cluster.leave(founders.get(0));
    founders.get(0).kill();
    stage.pass(2);
    stage.act("join, and a dead node is removed");
    cluster.join(1);
    founders.get(1).kill();
    stage.pass(2);
    cluster.leave(founders.get(1));
    stage.act("replace");
    wipe(founders.get(2));
    cluster.awaitHealth();
  }

  /** Returns when it began. Detections are excused until the nodes are back. */
  long outage(Damage meanwhile) throws Exception {
    long from = stage.act("kill all nodes");
    for (Server node : cluster.members()) {
      node.kill();
    }
    meanwhile.inflict();
    for (Server node : cluster.members()) {
      cluster.revive(node);
    }
    cluster.awaitReady();
    recovered(from);
    return from;
  }

  /** A backlog may take a fifth of the time in which it grew, after links are dialled again. */
  static long caughtUpBy(long fromMicros) {
    long now = Time.micros();
    return now + 5_000_000 + (now - fromMicros) / 5;
  }

  void recovered(long from) throws InterruptedException {
    Time.pass((caughtUpBy(from) - Time.micros()) / 1e6);
    stage.expected.delayed.add(Stretch.of(from, stage.act("recovered"), Set.of()));
  }

  private void recoveredFully() throws Exception {
    cluster.awaitHealth();
    stage.pass(2);
  }

  private void eachInTurn(Fault fault) throws Exception {
    for (Server node : leaderFirst()) {
      stage.act("fault on " + node.directory().getFileName());
      fault.inflictAndUndo(node);
      stage.act("undone");
      cluster.awaitReady();
      stage.pass(1);
      recoveredFully();
    }
  }

  private void whileDown(Server node, Damage damage, String how) throws Exception {
    node.kill();
    damage.inflict();
    cluster.start(node, how);
  }

  private void corrupt(Server node, String regex) throws Exception {
    Damage flips =
        () -> {
          List<Path> files = Disks.files(node, regex);
          if (files.isEmpty()) {
            throw new AssertionError("no file matches " + regex);
          }
          Disks.corrupt(files, stage.random);
        };
    whileDown(node, flips, "--restart");
  }

  private void backUp(Server node) throws Exception {
    node.signal("STOP");
    Time.pass(0.1);
    Shell.run("cp", "-a", node.directory(), node.directory() + ".old");
    node.signal("CONT");
  }

  private void restore(Server node) throws Exception {
    Directories.deleteTree(node.directory());
    Files.move(Path.of(node.directory() + ".old"), node.directory());
  }

  private List<Path> filesOfAll(String regex) throws Exception {
    List<Path> files = new ArrayList<>();
    for (Server node : cluster.members()) {
      files.addAll(Disks.files(node, regex));
    }
    return files;
  }

  private List<Server> leaderFirst() throws Exception {
    Server leader = cluster.leader();
    List<Server> order = others(leader);
    order.add(0, leader);
    return order;
  }

  private List<Server> others(Server node) {
    List<Server> others = new ArrayList<>(cluster.members());
    others.remove(node);
    Collections.shuffle(others, stage.random);
    return others;
  }
}
