package io.cutwatch.opentelemetry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpServer;
import io.cutwatch.api.Verdict;
import io.cutwatch.junit.TestRun;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import io.opentelemetry.context.Context;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A program in Node.js calls a service whose only adapter is this one, which stamps no reply. */
@Timeout(120)
class NodeFrontEndTest {
  @BeforeAll
  static void install() throws Exception {
    assumeTrue(exitOf(Map.of(), "sh", "-c", "command -v npm") == 0, "npm is not installed");
    assertThat(exitOf(Map.of(), "sh", "test/install")).isZero();
  }

  @Test
  void aRequestOrdersWhatCameBeforeIt() throws Exception {
    assertThat(verdictOf("token.mark(); await call();")).isEqualTo(Verdict.NEVER_HELD);
  }

  @Test
  void anOrderThatRestsOnItsReplyIsAGapAndNoFalseAlarm() throws Exception {
    assertThat(verdictOf("await call(); token.mark();")).isEqualTo(Verdict.INCOMPLETE);
  }

  @Test
  void anOverlapInRealTimeIsDetected() throws Exception {
    assertThat(verdictOf("token.hold(); await call();")).isEqualTo(Verdict.DETECTED);
  }

  private static Verdict verdictOf(String steps) throws Exception {
    var watch = new WatchSpec("both", "token@front AND token@service", null);
    try (TestRun run = TestRun.start(List.of(watch), StampKind.DIRECT)) {
      HttpServer service = serve(run.probe("service"));
      String script =
          """
          const token = (await import("cutwatch")).open("front").flag("token");
          const call = () => fetch("http://127.0.0.1:%d/");
          %s"""
              .formatted(service.getAddress().getPort(), steps);
      String[] node = {"node", "--require=cutwatch/register", "--input-type=module", "-e", script};
      try {
        assertThat(exitOf(run.environment("front"), node)).isZero();
      } finally {
        service.stop(0);
      }
      return run.finish().watches().get(0).verdict();
    }
  }

  private static HttpServer serve(Probe probe) throws IOException {
    var propagator = new StampPropagator(probe);
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          Map<String, String> carrier = new HashMap<>();
          propagator.fields().stream()
              .filter(exchange.getRequestHeaders()::containsKey)
              .forEach(name -> carrier.put(name, exchange.getRequestHeaders().getFirst(name)));
          propagator.extract(Context.root(), carrier, CarrierTest.GETTER);
          probe.flag("token").mark();
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    server.start();
    return server;
  }

  private static int exitOf(Map<String, String> settings, String... words) throws Exception {
    var command = new ProcessBuilder(words).directory(new File("../../node"));
    command.environment().putAll(settings);
    return command.redirectError(ProcessBuilder.Redirect.INHERIT).start().waitFor();
  }
}
