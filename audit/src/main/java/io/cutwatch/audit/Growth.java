package io.cutwatch.audit;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.cutwatch.audit.Expectations.Stretch;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Scenarios in which a run or its cluster grows, so that work and copies move. */
final class Growth {
  /** A slow machine, for the checker alone: it is interpreted, so a modest din outgrows it. */
  private static final String SLOW_CHECKER =
      "-XX:CompileCommand=quiet -XX:CompileCommand=exclude,io.cutwatch.checker.*::*";

  /** A surplus copy is dropped after two minutes. */
  private static final int SURPLUS_SECONDS = 135;

  private static final int COPIES = 3;

  private final Stage stage;
  private final Cluster cluster;

  Growth(Stage stage) {
    this.stage = stage;
    cluster = stage.cluster;
  }

  /**
   * While the new lanes are catching up, each node is killed in turn, and returns at full speed.
   */
  void raiseSpread() throws Exception {
    cluster.members().forEach(node -> node.javaOptions(SLOW_CHECKER));
    long from = stage.act("the checkers are slow");
    stage.begin();
    Process din = stage.hosts.get(0).run(Din.class, List.of());
    stage.afterwards(din::destroyForcibly);
    cluster.awaitRun("the run is spread", run -> run.path("spread").asInt() > 1);
    stage.act("it is spread");
    din.getOutputStream().write('\n');
    din.getOutputStream().flush();
    din.waitFor();
    for (Server node : cluster.members()) {
      node.kill();
      node.javaOptions("");
      cluster.start(node, "--restart");
      cluster.awaitCopies();
    }
    cluster.await(
        "the lanes have taken over",
        "status",
        status ->
            !status.findValuesAsText("part").contains("whole")
                && !status.findValuesAsText("behind").contains("true"));
    stage.expected.delayed.add(Stretch.of(from, stage.act("the lanes are level"), Set.of()));
    stage.pass(8);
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
