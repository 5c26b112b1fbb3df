package io.cutwatch.audit;

import io.cutwatch.audit.Expectations.Stretch;
import java.util.List;
import java.util.Set;

/**
 * The founders share one core, on which they cannot keep up with 2,000 watches. Three nodes join.
 */
final class Overload {
  private final Stage stage;
  private final Cluster cluster;
  private final List<Server> founders;
  private final String cores;
  private long fromMicros;

  Overload(Stage stage) throws Exception {
    this.stage = stage;
    cluster = stage.cluster;
    founders = cluster.members();
    cores = Shell.run("taskset", "-pc", ProcessHandle.current().pid()).replaceAll(".*:|\\s", "");
  }

  void spreadOntoJoiners() throws Exception {
    growUntilSplit();
    cluster.awaitLayout("the move ends", layout -> layout.isSplit() && layout.heirs().isEmpty());
    end();
    cluster.awaitHealth();
  }

  /** Returns as the move begins. */
  Layout growUntilSplit() throws Exception {
    stage.loadOptions.add("--watch-count=2000");
    stage.begin();
    fromMicros = stage.act("the founders get one core");
    confineFounders(cores.replaceAll("\\D.*", ""));
    stage.pass(10);
    stage.act("three nodes join");
    for (int spare = 0; spare < 3; spare++) {
      cluster.beginJoin(spare);
    }
    Layout layout = cluster.awaitLayout("the run is split", now -> !now.heirs().isEmpty());
    stage.act("the run is split");
    return layout;
  }

  /** The donor stays on the founders, and one core may be too little even for its own part. */
  void end() throws Exception {
    stage.act("the founders get their cores back");
    confineFounders(cores);
    stage.expected.delayed.add(Stretch.of(fromMicros, NodeFaults.caughtUpBy(fromMicros), Set.of()));
  }

  private void confineFounders(String list) throws Exception {
    for (Server node : founders) {
      var taskset = new ProcessBuilder("taskset", "-apc", list, Long.toString(node.handle().pid()));
      taskset.redirectOutput(ProcessBuilder.Redirect.DISCARD);
      // It fails if a thread ends meanwhile.
      Time.await("its cores are set", () -> taskset.start().waitFor() == 0);
    }
  }
}
