package io.cutwatch.audit;

import static io.cutwatch.audit.Findings.Promise.EACH_ONCE;
import static io.cutwatch.audit.Findings.Promise.NEVER_DROPPED;
import static io.cutwatch.audit.Findings.Promise.STAYS_UP;
import static java.net.HttpURLConnection.HTTP_NO_CONTENT;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/**
 * {@code cutwatch notify} with a webhook that sometimes refuses. The command is killed at the
 * finish, and a second one must deliver the rest.
 */
final class Notifications implements Companion {
  private static final int CALLS_PER_REFUSAL = 1000;

  private final Stage stage;
  private final HttpServer webhook;
  private final Server command;
  private final List<Long> delivered = new ArrayList<>();
  private int calls;

  Notifications(Stage stage) throws IOException {
    this.stage = stage;
    webhook = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    webhook.createContext("/", this::receive);
    var state = stage.directory.resolve("notified");
    List<String> words = new ArrayList<>(List.of("notify", "--run", Stage.RUN));
    words.addAll(List.of("--state", state.toString()));
    words.addAll(List.of("--webhook", "http://127.0.0.1:" + webhook.getAddress().getPort()));
    words.addAll(stage.cluster.options());
    command = new Server("notify", state, words);
  }

  @Override
  public void runStarted() throws IOException {
    webhook.start();
    command.start();
    stage.afterwards(
        () -> {
          command.kill();
          webhook.stop(0);
          return command;
        });
  }

  @Override
  public void beforeFinish() throws Exception {
    stage.findings.require(!command.hasCrashed(), STAYS_UP, "notify");
    command.kill();
    command.start();
  }

  @Override
  public void afterVerdicts() throws Exception {
    Time.await("notify exits", () -> !command.isAlive());
    judge(stage.cluster.lastSequence());
  }

  private synchronized void judge(long lastSequence) {
    List<Long> distinct = delivered.stream().distinct().toList();
    stage.findings.require(
        distinct.size() == lastSequence, NEVER_DROPPED, "notify gave", distinct.size());
    stage.findings.require(
        delivered.equals(delivered.stream().sorted().toList())
            && delivered.size() <= distinct.size() + 1,
        EACH_ONCE,
        "notify went back, or repeated more than the one that its kill may cost");
  }

  private synchronized void receive(HttpExchange call) throws IOException {
    try (call) {
      ObjectNode detection = (ObjectNode) Http.JSON.readTree(call.getRequestBody());
      boolean refused = ++calls % CALLS_PER_REFUSAL == 0;
      if (!refused) {
        delivered.add(detection.path("sequence").asLong());
        stage.record("page", "notify", List.of(detection.without("run")));
      }
      call.sendResponseHeaders(refused ? HTTP_UNAVAILABLE : HTTP_NO_CONTENT, -1);
    }
  }
}
