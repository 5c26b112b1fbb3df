package io.cutwatch.audit;

import static java.util.stream.Collectors.toSet;

import io.cutwatch.wire.Address;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Placement;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Scenarios in which a cluster grows, so that work and copies move. */
final class Growth {
  /** A surplus copy is dropped after two minutes. */
  private static final int SURPLUS_SECONDS = 135;

  private final Stage stage;
  private final Cluster cluster;

  Growth(Stage stage) {
    this.stage = stage;
    cluster = stage.cluster;
  }

  /** Once the surplus is gone, one founder is lost for good, and then the others' disks. */
  void loseNodesAfterJoin() throws Exception {
    stage.begin();
    List<Server> founders = cluster.members();
    stage.act("two nodes join");
    cluster.join(0);
    cluster.join(1);
    Time.pass(SURPLUS_SECONDS);
    Time.await("no node has a surplus copy", this::hasNoSurplus);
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

  /** Each node has the groups that belong on it and no others, even if it checks. */
  private boolean hasNoSurplus() throws Exception {
    List<Server> members = cluster.members();

    var placement =
        new Placement(
            members.stream()
                .map(
                    node -> new ClusterView.Member(node.name(), Address.parse(node.name()).store()))
                .toList());
    Set<Integer> all = members.stream().flatMap(node -> groupsOn(node).stream()).collect(toSet());
    for (Server node : members) {
      Set<Integer> due = new HashSet<>(all);
      due.removeIf(group -> !placement.belongsOn(node.name(), group));
      if (!groupsOn(node).equals(due)) {
        return false;
      }
    }
    return !all.isEmpty();
  }

  private static Set<Integer> groupsOn(Server node) {
    return Disks.files(node, Disks.HISTORIES).stream()
        .map(file -> Integer.parseInt(file.getFileName().toString().split("-", -1)[1]))
        .collect(toSet());
  }
}
