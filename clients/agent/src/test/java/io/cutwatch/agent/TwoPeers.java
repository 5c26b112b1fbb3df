package io.cutwatch.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.junit.TestRun;
import io.cutwatch.launch.FreePorts;
import io.cutwatch.probe.ProbeBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import program.Peer;

/** A run in which peers hand tokens to each other, and only TCP can show that they took turns. */
@Timeout(120)
abstract class TwoPeers {
  static final String BOTH = "token[$k]@$a AND token[$k]@$b";

  /** The rules do not name it. The claim to all three ports is its UDP twin. */
  final int unnamedPort = FreePorts.forNodes(1).get(0).port();

  /** The rules name it and the next. */
  final int port = unnamedPort + 1;

  final TestRun run = Outcomes.watching(BOTH);
  private final List<Jvm> started = new ArrayList<>();
  @TempDir Path directory;

  @AfterEach
  void stop() throws Exception {
    for (Jvm peer : started) {
      peer.close();
    }
    run.close();
  }

  Path rules(String settings) throws IOException {
    return Files.writeString(
        Files.createTempFile(directory, "rules", ".yaml"),
        """
        ports: %d-%d
        rules:
        - {raise: token, entry: program.Peer.take, key: $1}
        - {lower: token, entry: program.Peer.drop, key: $1}
        """
                .formatted(port, port + 1)
            + settings);
  }

  /** Leaves the peers only datagrams, as between hosts, by spoiling the memory that they share. */
  void keepApart() throws IOException {
    run.probe("test");
    Path spool = Path.of(run.environment().get(ProbeBuilder.SPOOL_VARIABLE));
    try (var runs = Files.newDirectoryStream(spool, "*.run")) {
      Files.createFile(runs.iterator().next().resolve("agents"));
    }
  }

  Jvm peer(String name) throws IOException {
    return started(Jvm.of(run, name, rules(""), Peer.class));
  }

  Jvm started(Jvm peer) {
    started.add(peer);
    return peer;
  }

  /** Makes a line, from a port at which the server already listens. */
  static void join(
      String line, Jvm client, int dialled, Jvm server, int listening, String transport)
      throws IOException {
    server.begin("accept " + line + " " + listening);
    client.does("connect " + line + " " + dialled + " " + transport);
    assertThat(server.answer()).isEqualTo("ok");
  }

  void join(Jvm client, Jvm server, String transport) throws IOException {
    server.does("listen " + port + " " + transport);
    join("line", client, port, server, port, transport);
  }

  static void makeBusy(Jvm client, Jvm server) throws IOException {
    server.begin("pong line 200");
    client.does("ping line 200");
    assertThat(server.answer()).isEqualTo("ok");
  }

  /** Has the giver hold the token and then signal, and the taker take it once it has heard. */
  static void handOver(String token, Jvm giver, String signal, Jvm taker, String hearing)
      throws IOException {
    giver.does("take " + token, "drop " + token).begin(signal);
    String heard = taker.ask(hearing);
    assertThat(giver.answer()).isEqualTo("ok");
    assertThat(heard)
        .matches(signal.matches("(close|shutdown|reset).*") ? "java\\..*Exception.*" : "ok");
    taker.does("take " + token, "drop " + token);
  }

  /** The giver signals too early, so the two could have held the token together. */
  static void race(String token, Jvm giver, Jvm taker) throws IOException {
    giver.does("take " + token, "send line 3", "drop " + token);
    taker.does("receive line 3", "take " + token, "drop " + token);
  }

  void assertOutcome(int gaps, String... detected) throws Exception {
    for (Jvm peer : started) {
      assertThat(peer.errors()).doesNotContain("cannot be followed");
      peer.kill();
    }
    assertThat(Outcomes.keys(run, BOTH)).containsExactlyInAnyOrder(detected);
    assertThat(Outcomes.gaps(run, BOTH))
        .hasSize(gaps)
        .allMatch(reason -> reason.startsWith("a stamp that it lacks"));
  }
}
