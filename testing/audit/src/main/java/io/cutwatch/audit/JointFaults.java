package io.cutwatch.audit;

import static io.cutwatch.audit.Findings.Promise.ZONES_APART;
import static java.util.Comparator.comparing;

import io.cutwatch.os.Directories;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Several nodes fail at once, but never a majority of the voters. */
final class JointFaults {
  static final long DELAY_MICROS = 2_000_000;
  private static final long DELAY_WITHOUT_RACERS_MICROS = 5_000_000;
  private static final int DOWN_SECONDS = 8;

  private final Stage stage;
  private final Cluster cluster;

  JointFaults(Stage stage) {
    this.stage = stage;
    cluster = stage.cluster;
  }

  /** Each zone in turn loses its machines and its disks, the leader's first. */
  void loseZones() throws Exception {
    stage.expected.longestDelayMicros = DELAY_MICROS;
    stage.begin();
    Server leader = cluster.leader();
    List<List<Server>> zones = new ArrayList<>(cluster.layout().zones());
    zones.sort(comparing(zone -> !zone.contains(leader)));
    for (List<Server> zone : zones) {
      cluster.awaitHealth();
      requireDispensable(zone, cluster.awaitLayout("a zone may be lost", Layout::survivesZoneLoss));
      destroy(zone);
      stage.pass(DOWN_SECONDS);
      revive(zone);
    }
    cluster.awaitHealth();
  }

  /** Two holders of a history are killed, and later two are paused. */
  void silenceTwoHolders() throws Exception {
    stage.expected.longestDelayMicros = DELAY_MICROS;
    stage.begin();
    killForAWhile(twoHolders());
    List<Server> paused = twoHolders();
    stage.act("pause " + directories(paused));
    for (Server node : paused) {
      node.signal("STOP");
    }
    stage.pass(DOWN_SECONDS);
    for (Server node : paused) {
      node.signal("CONT");
    }
    cluster.awaitHealth();
  }

  void killBothRacers() throws Exception {
    stage.expected.longestDelayMicros = DELAY_WITHOUT_RACERS_MICROS;
    stage.begin();
    stage.pass(40);
    awaitFiveVoters();
    killForAWhile(cluster.awaitLayout("a third node has a snapshot", Layout::hasKeeper).racers());
  }

  /** A holder stays dead. Then the other two lose their disks, so only the new copy is left. */
  void loseHoldersAfterRepair() throws Exception {
    stage.expected.longestDelayMicros = DELAY_WITHOUT_RACERS_MICROS;
    stage.begin();
    List<Server> holders = awaitFiveVoters().holders();
    destroyAndAwaitAbsence(holders.get(0));
    stage.pass(2);
    int others = cluster.members().size() - 1;
    cluster.awaitLayout(
        "the copies are back", layout -> layout.isWholeOn(others) && layout.voters().size() == 5);
    destroy(holders.subList(1, 3));
    stage.pass(DOWN_SECONDS);
    revive(holders);
    cluster.awaitHealth();
  }

  /** Returns the first layout in which its groups have other holders. */
  Layout destroyAndAwaitAbsence(Server node) throws Exception {
    destroy(List.of(node));
    return cluster.awaitLayout("it is absent", layout -> layout.absent().contains(node));
  }

  /** Two holders of one history, which are not both racers of a share. */
  List<Server> twoHolders() throws Exception {
    Layout layout = awaitFiveVoters();
    List<Server> holders = new ArrayList<>(layout.holders());
    Collections.shuffle(holders, stage.random);
    return holders.stream()
        .map(spared -> holders.stream().filter(node -> !node.equals(spared)).toList())
        .filter(pair -> layout.racersOfEachShare().stream().noneMatch(pair::containsAll))
        .findFirst()
        .orElseThrow();
  }

  Layout awaitFiveVoters() throws Exception {
    cluster.awaitHealth();
    return cluster.awaitLayout("five nodes vote", layout -> layout.voters().size() == 5);
  }

  /** Returns when it began. */
  long kill(List<Server> nodes) throws Exception {
    long from = stage.act("kill " + directories(nodes));
    nodes.forEach(Server::beginKill);
    for (Server node : nodes) {
      node.kill();
    }
    return from;
  }

  void revive(List<Server> nodes) throws Exception {
    stage.act("start " + directories(nodes));
    for (Server node : nodes) {
      cluster.revive(node);
    }
  }

  private void destroy(List<Server> nodes) throws Exception {
    kill(nodes);
    for (Server node : nodes) {
      Directories.deleteTree(node.directory());
    }
  }

  private void killForAWhile(List<Server> nodes) throws Exception {
    kill(nodes);
    stage.pass(DOWN_SECONDS);
    revive(nodes);
    cluster.awaitHealth();
  }

  private void requireDispensable(List<Server> zone, Layout layout) {
    layout.holdersOfEachGroup().forEach(holders -> requireAtMost(1, "holders", holders, zone));
    layout.racersOfEachShare().forEach(racers -> requireAtMost(1, "racers", racers, zone));
    requireAtMost((layout.voters().size() - 1) / 2, "voters", layout.voters(), zone);
  }

  private void requireAtMost(int most, String role, List<Server> nodes, List<Server> zone) {
    long inZone = nodes.stream().filter(zone::contains).count();
    stage.findings.require(inZone <= most, ZONES_APART, role, directories(nodes));
  }

  private static List<String> directories(List<Server> nodes) {
    return nodes.stream().map(node -> String.valueOf(node.directory().getFileName())).toList();
  }
}
