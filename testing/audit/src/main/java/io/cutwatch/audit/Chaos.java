package io.cutwatch.audit;

import static java.util.Comparator.comparing;

import io.cutwatch.audit.Expectations.Stretch;
import io.cutwatch.os.Directories;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Faults drawn at random, which overlap and leave no time to heal. Any number of servers may be out
 * at once, so delay is excused. Only one node ever loses its disk, so nothing else is.
 */
final class Chaos {
  private static final int STEPS = 40;

  private interface Undo {
    void run() throws Exception;
  }

  private final Stage stage;
  private final Map<Server, Undo> faults = new HashMap<>();

  Chaos(Stage stage) {
    this.stage = stage;
  }

  void play() throws Exception {
    stage.begin();
    long from = stage.act("chaos");
    List<Server> nodes = stage.cluster.members();
    Server wipeable = pick(nodes);
    for (int step = 0; step < STEPS; step++) {
      if (!faults.isEmpty() && stage.random.nextInt(3) < faults.size()) {
        undo(pick(faults.keySet().stream().sorted(comparing(Server::group)).toList()));
      }
      switch (stage.random.nextInt(6)) {
        case 0 -> new HostFaults(stage).restart(pick(stage.roster), 0);
        case 1 -> breakShipper(pick(stage.hosts));
        default -> breakNode(pick(nodes), wipeable);
      }
      Time.pass(2 * stage.random.nextDouble());
    }
    for (Server server : new ArrayList<>(faults.keySet())) {
      undo(server);
    }
    stage.expected.delayed.add(Stretch.of(from, Long.MAX_VALUE, Set.of()));
  }

  private void breakShipper(Host host) throws Exception {
    Server shipper = host.shipper();
    undo(shipper);
    stage.act("break " + shipper.name());
    if (stage.random.nextBoolean()) {
      shipper.kill();
      faults.put(shipper, host::startShipper);
    } else {
      Firewall.silence(shipper);
      faults.put(shipper, () -> Firewall.heal(shipper));
    }
  }

  private void breakNode(Server node, Server wipeable) throws Exception {
    undo(node);
    int kind = stage.random.nextInt(5);
    stage.act("fault " + kind + " on " + node.directory().getFileName());
    switch (kind) {
      case 0 -> {
        node.signal("STOP");
        faults.put(node, () -> node.signal("CONT"));
      }
      case 1 -> {
        Firewall.blockCallsTo(node);
        faults.put(node, () -> Firewall.heal(node));
      }
      case 2 -> {
        Firewall.blockCallsFrom(node);
        faults.put(node, () -> Firewall.heal(node));
      }
      default -> {
        node.kill();
        if (node.equals(wipeable) && kind == 3) {
          Directories.deleteTree(node.directory());
        }
        faults.put(
            node, () -> stage.cluster.start(node, node.equals(wipeable) ? "--join" : "--restart"));
      }
    }
  }

  private void undo(Server server) throws Exception {
    Undo undo = faults.remove(server);
    if (undo != null) {
      stage.act("undo " + server.directory().getFileName());
      undo.run();
    }
  }

  private <T> T pick(List<T> choices) {
    return choices.get(stage.random.nextInt(choices.size()));
  }
}
