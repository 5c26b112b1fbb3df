package io.cutwatch.audit;

import java.nio.file.Path;
import java.util.List;

/**
 * Three runs share the nodes, the shippers and their processes' names, and each is judged in full.
 * The second has a retention and the other kind of stamp. It is deleted while a node is down.
 */
final class SeveralRuns {
  private final Stage first;

  SeveralRuns(Stage first) {
    this.first = first;
  }

  void play() throws Exception {
    first.begin();
    String otherKind = first.stamps.equals("direct") ? "vector" : "direct";
    Stage second = new Stage(first, "second", Shape.TRIMMED, otherKind);
    second.beginRun();
    second.awaitTrim();
    swapStamps(second);
    new NodeFaults(first).wipe(first.cluster.leader());
    first.cluster.awaitHealth();
    conclude(second);

    Stage third = new Stage(first, "third", Shape.USUAL, first.stamps);
    new NodeFaults(first)
        .withoutLeader(
            () -> {
              third.beginRun();
              swapStamps(third);
              if (first.cluster.command("delete", "second") != 0) {
                throw new AssertionError("the second run could not be deleted");
              }
              first.pass(2);
            });
    for (Server node : first.cluster.members()) {
      Time.await(node.name() + " keeps only two runs", () -> runsOn(node) == 2);
    }
    conclude(third);
    first.pass(2);
  }

  /** A sound stamp of another run orders nothing, and is no damage. */
  private void swapStamps(Stage other) throws Exception {
    other.life("app-c").order("accept-foreign " + first.life("app-a").stamp());
    first.life("app-c").order("accept-foreign " + other.life("app-a").stamp());
  }

  private static void conclude(Stage other) throws Exception {
    other.takeFinalAnswers();
    other.judge();
  }

  private static long runsOn(Server node) {
    List<Path> files = Disks.files(node, "store/run-[^/]*/[^/]*");
    return files.stream().map(Path::getParent).distinct().count();
  }
}
