package io.cutwatch.audit;

import io.cutwatch.audit.Expectations.Stretch;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three nodes of one core each cannot keep up with 2,000 watches. Three more such nodes join. */
final class Overload {
  private final Stage stage;
  private final Cluster cluster;
  private final String cores;
  private long fromMicros;

  Overload(Stage stage) throws Exception {
    this.stage = stage;
    cluster = stage.cluster;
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
    cluster.everyNode().forEach(node -> node.javaOptions("-XX:ActiveProcessorCount=2"));
    stage.begin();
    fromMicros = stage.act("each node gets one core");
    confineAll();
    stage.pass(10);
    stage.act("three nodes join");
    for (int spare = 0; spare < 3; spare++) {
      cluster.beginJoin(spare);
    }
    cluster.awaitReady();
    confineAll();
    Layout layout = cluster.awaitLayout("the run is split", now -> !now.heirs().isEmpty());
    stage.act("the run is split");
    return layout;
  }

  /** On a slow machine, one core may be too little even for a share. */
  void end() throws Exception {
    stage.act("the nodes get their cores back");
    for (Server node : cluster.members()) {
      confine(node, cores);
    }
    stage.expected.delayed.add(Stretch.of(fromMicros, NodeFaults.caughtUpBy(fromMicros), Set.of()));
  }

  private void confineAll() throws Exception {
    int[] each = Stream.of(cores.split(",", -1)).flatMapToInt(Overload::coresOf).toArray();
    List<Server> nodes = cluster.members();
    for (int i = 0; i < nodes.size(); i++) {
      confine(nodes.get(i), Integer.toString(each[i * each.length / cluster.everyNode().size()]));
    }
  }

  private static IntStream coresOf(String range) {
    int[] ends = Stream.of(range.split("-", -1)).mapToInt(Integer::parseInt).toArray();
    return IntStream.rangeClosed(ends[0], ends[ends.length - 1]);
  }

  private static void confine(Server node, String list) throws Exception {
    var taskset = new ProcessBuilder("taskset", "-apc", list, Long.toString(node.handle().pid()));
    taskset.redirectOutput(ProcessBuilder.Redirect.DISCARD);
    // It fails if a thread ends meanwhile.
    Time.await("its cores are set", () -> taskset.start().waitFor() == 0);
  }
}
