package io.cutwatch.audit;

import static io.cutwatch.audit.Findings.Promise.STRANGERS_REFUSED;

import io.cutwatch.launch.Launcher;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Peers that should cost the audit's own nodes nothing but a connection. */
final class Strangers {
  private static final int ROUNDS = 20;

  private Strangers() {}

  /** Sends random bytes to every port, and leaves the connections open. */
  static void sendGarbage(Stage stage) throws Exception {
    List<Socket> sockets = new ArrayList<>();
    for (int round = 0; round < ROUNDS; round++) {
      for (Server node : stage.cluster.members()) {
        for (int port = node.port(); port < node.port() + 3; port++) {
          byte[] garbage = new byte[stage.random.nextInt(1 << stage.random.nextInt(16))];
          stage.random.nextBytes(garbage);
          Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
          sockets.add(socket);
          try {
            socket.getOutputStream().write(garbage);
          } catch (IOException hungUp) {
            // Which is its right.
          }
        }
      }
      Time.pass(0.3);
    }
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  /** Tries a client, a shipper and a node, each with another credential, and a plain client. */
  static void knock(Stage stage) throws Exception {
    Path other = stage.createCredential("other.p12");
    Http trusting = Http.showing(other, stage.directory.resolve("cluster.p12"));
    for (Server node : stage.cluster.members()) {
      for (Http stranger : List.of(trusting, new Http(null))) {
        stage.findings.require(!isServed(stranger, node, "runs"), STRANGERS_REFUSED, node.name());
      }
    }
    String known = stage.cluster.members().get(0).name();
    String spare = stage.cluster.everyNode().get(4).name();
    String directory = stage.directory.resolve("stranger").toString();
    List<Process> strangers = new ArrayList<>();
    for (ProcessBuilder command :
        List.of(
            Launcher.command("ship", "--cluster", known, "--spool", directory + "-spool"),
            Launcher.command(
                "node", "--join", "--peers", known, "--listen", spare, "--dir", directory))) {
      command.command().addAll(List.of("--credential", other.toString()));
      command.redirectOutput(ProcessBuilder.Redirect.DISCARD).redirectErrorStream(true);
      strangers.add(command.start());
    }
    stage.pass(8);
    stage.cluster.await(
        "only the cluster's own nodes and hosts are listed",
        "status",
        status -> status.path("nodes").size() == 3 && status.path("hosts").size() == 3);
    for (Process stranger : strangers) {
      stranger.destroyForcibly().waitFor();
    }
  }

  static boolean isServed(Http client, Server node, String path) {
    try {
      return client.open(node, path).getResponseCode() == 200;
    } catch (IOException refused) {
      return false;
    }
  }
}
