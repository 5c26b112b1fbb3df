package io.cutwatch.audit;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Scenarios in which a run or its cluster grows, so that work and copies move. */
final class Growth {
  /** Three hosts' crowds together pass the 1,500 histories at which a run is spread. */
  private static final int CROWD_PER_HOST = 520;

  /** A surplus copy is dropped after two minutes. */
  private static final int SURPLUS_SECONDS = 135;

  private static final int COPIES = 3;

  private final Stage stage;
  private final Cluster cluster;

  Growth(Stage stage) {
    this.stage = stage;
    cluster = stage.cluster;
  }

  /** A node that checks the run dies while the new lanes are catching up. */
  void raiseSpread() throws Exception {
    stage.begin();
    stage.pass(10);
    Server checker = cluster.checkerOf("whole");
    stage.act("a crowd comes");
    for (Host host : stage.hosts) {
      String prefix = "crowd-" + host.shipper().name();
      host.run(Crowd.class, List.of(prefix, Integer.toString(CROWD_PER_HOST))).waitFor();
    }
    cluster.awaitRun("the run is spread", run -> run.path("spread").asInt() > 1);
    stage.act("it is spread, and a checker dies");
    checker.kill();
    stage.pass(6);
    cluster.start(checker, "--restart");
    cluster.awaitHealth();
    cluster.await(
        "the lanes have taken over",
        "status",
        status -> !status.findValuesAsText("part").contains("whole"));
    stage.pass(5);
  }

  /** Once the surplus is gone, one founder is lost for good, and then the others' disks. */
  void loseNodesAfterJoin() throws Exception {
    stage.begin();
    List<Server> founders = cluster.members();
    stage.act("two nodes join");
    cluster.join(0);
    cluster.join(1);
    Time.pass(SURPLUS_SECONDS);
    if (stage.shape.spread() > 1) {
      // The nodes that check a whole run rightly keep all of it.
      Time.await("each history has just three copies", this::hasNoSurplus);
    }
    stage.act("a founder is lost");
    founders.get(0).kill();
    stage.pass(6);
    cluster.leave(founders.get(0));
    for (Server node : founders.subList(1, founders.size())) {
      stage.act("wipe " + node.directory().getFileName());
      new NodeFaults(stage).wipe(node);
      cluster.awaitHealth();
      stage.pass(2);
    }
  }

  private boolean hasNoSurplus() {
    List<Path> files = new ArrayList<>();
    for (Server node : cluster.members()) {
      files.addAll(Disks.files(node, Disks.HISTORIES));
    }
    var copies = files.stream().collect(groupingBy(Path::getFileName, counting()));
    return copies.size() == stage.roster.size()
        && copies.values().stream().allMatch(count -> count == COPIES);
  }
}
