package io.cutwatch.audit;

import static io.cutwatch.audit.Findings.Promise.SLOW_NODE_SPARED;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The leader is slow or far, and then the first racer is instead. Nothing is excused. */
final class SlowNodes {
  private static final long MOVE_MICROS = 10_000_000;
  private static final int STEADY_SECONDS = 12;

  /** It afflicts one node at a time. */
  private interface Handicap {
    void moveTo(Server node) throws Exception;
  }

  private final Stage stage;
  private final Cluster cluster;

  SlowNodes(Stage stage) {
    this.stage = stage;
    cluster = stage.cluster;
  }

  void slowDisks() throws Exception {
    Path library = stage.directory.resolve("slow-syncs.so");
    Path source = Path.of(System.getProperty("audit.root"), "testing/audit/slow-syncs.c");
    Shell.run("gcc", "-shared", "-fPIC", "-o", library, source);
    for (Server node : cluster.members()) {
      node.runUnder(List.of("env", "LD_PRELOAD=" + library, "SLOW_SYNCS=" + slowMark(node)));
    }
    play(
        node -> {
          for (Server other : cluster.members()) {
            Files.deleteIfExists(slowMark(other));
          }
          Files.createFile(slowMark(node));
        });
  }

  void moveAway() throws Exception {
    play(new Distance(stage)::moveAway);
  }

  private void play(Handicap handicap) throws Exception {
    stage.begin();
    afflict(cluster.leader(), handicap);
    afflict(cluster.layout().racers().get(0), handicap);
  }

  private void afflict(Server node, Handicap handicap) throws Exception {
    long from = stage.act(node.directory().getFileName() + " is slow");
    handicap.moveTo(node);
    cluster.awaitLayout(
        "another node leads, and another is the first racer",
        now ->
            now.leaders().size() == 1
                && !now.leaders().contains(node)
                && now.racers().indexOf(node) != 0);
    long taken = stage.act("it is spared") - from;
    stage.findings.require(taken <= MOVE_MICROS, SLOW_NODE_SPARED, "the move took", taken, "us");
    Set<Server> leaders = new HashSet<>();
    for (int second = 0; second < STEADY_SECONDS; second++) {
      Time.pass(1);
      Layout layout = cluster.layout();
      leaders.addAll(layout.leaders());
      stage.findings.require(layout.racers().indexOf(node) != 0, SLOW_NODE_SPARED, "first again");
    }
    stage.findings.require(
        leaders.size() == 1 && !leaders.contains(node), SLOW_NODE_SPARED, "the lead moved again");
  }

  private static Path slowMark(Server node) {
    return Path.of(node.directory() + ".slow");
  }
}
