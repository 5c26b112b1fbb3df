package io.cutwatch.audit;

import static io.cutwatch.audit.Findings.Promise.STRANGERS_REFUSED;

import io.cutwatch.launch.Launcher;
import io.cutwatch.os.Directories;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A credential is revoked while one node is down, and another then loses its disk. All the while it
 * asks every node to start a run.
 */
final class Revocation {
  private static final String PROJECT = "team";

  private record Issued(String id, Http http) {}

  private final Stage stage;
  private final Cluster cluster;

  Revocation(Stage stage) {
    this.stage = stage;
    cluster = stage.cluster;
  }

  void play() throws Exception {
    Issued revoked = issue("revoked", "run");
    Issued viewer = issue("viewer", "view");
    stage.begin();
    requireOnEachNode(revoked, "runs", true);
    Server leader = cluster.leader();
    stage.findings.require(startsARun(revoked, leader), STRANGERS_REFUSED, "refused too soon");
    stage.act("revoke while a node is down");
    cluster.members().stream().filter(node -> !node.equals(leader)).toList().get(0).kill();
    stage.findings.require(
        cluster.command("revoke", revoked.id()) == 0, STRANGERS_REFUSED, "revoke");
    var over = new AtomicBoolean();
    var tries = new FutureTask<>(() -> anyStartsARun(List.of(revoked, viewer), over));
    new Thread(tries, "tries").start();
    try {
      new NodeFaults(stage).outage(() -> Directories.deleteTree(leader.directory()));
      cluster.awaitHealth();
    } finally {
      over.set(true);
    }
    boolean taken = tries.get() || cluster.ask("runs").size() != 2;
    stage.findings.require(!taken, STRANGERS_REFUSED, "a change was taken");
    requireOnEachNode(revoked, "runs", false);
    requireOnEachNode(viewer, "runs", true);
    requireOnEachNode(viewer, "report?run=" + Stage.RUN, false);
    List<String> acts = cluster.ask("acts").findValuesAsText("what");
    boolean listed = acts.stream().filter(act -> act.contains(revoked.id())).count() == 1;
    stage.findings.require(listed, STRANGERS_REFUSED, "acts", acts);
  }

  private Issued issue(String name, String role) throws Exception {
    Path own = stage.directory.resolve("cluster.p12");
    Path file = stage.directory.resolve(name + ".p12");
    List<String> command = Launcher.command("credential", file.toString()).command();
    command.addAll(List.of("--role", role, "--project", PROJECT, "--credential", own.toString()));
    String id = Shell.run(command.toArray()).replaceAll("cutwatch: .*", "").strip();
    return new Issued(id, Http.showing(file, own));
  }

  private boolean anyStartsARun(List<Issued> credentials, AtomicBoolean over)
      throws InterruptedException {
    while (!over.get()) {
      for (Issued credential : credentials) {
        if (cluster.members().stream().anyMatch(node -> startsARun(credential, node))) {
          return true;
        }
      }
      Time.pass(0.1);
    }
    return false;
  }

  private static boolean startsARun(Issued credential, Server node) {
    String name = UUID.randomUUID().toString();
    try {
      return credential.http().change(node, "POST", "runs?run=" + name, name, Map.of());
    } catch (AssertionError refused) {
      return false;
    }
  }

  private void requireOnEachNode(Issued credential, String path, boolean served) {
    for (Server node : cluster.members()) {
      boolean right = Strangers.isServed(credential.http(), node, path) == served;
      stage.findings.require(right, STRANGERS_REFUSED, node.name(), path, "due:", served);
    }
  }
}
