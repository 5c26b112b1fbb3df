package io.cutwatch.http;

import static io.cutwatch.http.OtherLanguages.install;
import static io.cutwatch.http.OtherLanguages.lockAndUnlock;
import static io.cutwatch.http.OtherLanguages.locking;
import static io.cutwatch.http.OtherLanguages.start;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Verdict;
import io.cutwatch.api.WatchReport;
import io.cutwatch.junit.TestRun;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A client in Java calls a front end in Node.js, which has no probe calls. That calls a service in
 * Java, and then one in Go, which calls another in Java. All but the front end lock the account.
 */
@Timeout(120)
class NodeSagaTest {
  private static final int ACCOUNTS = 20;

  private static final String FRONT_END =
      """
      const http = require("node:http");
      const [client, awaits, first, second] = process.argv.slice(1);
      const call = {
        fetch: async (url) => (await fetch(url, { method: "POST", body: "pay" })).text(),
        http: (url) => new Promise((done) => http.get(url, (reply) => reply.resume().on("end", done))),
      }[client];
      const server = http.createServer(async (request, response) => {
        const charged = call(first + request.url);
        if (awaits === "true") await charged;
        await Promise.all([call(second + request.url), charged]);
        response.end();
      });
      server.listen(0, "127.0.0.1", () => console.log(`http://127.0.0.1:${server.address().port}`));
      """;

  @TempDir static Path built;
  private static String relay;

  @BeforeAll
  static void build() throws Exception {
    relay = OtherLanguages.buildGoRelay(built);
    install("node", "npm", "test/install");
  }

  @ParameterizedTest
  @ValueSource(strings = {"fetch", "http"})
  void aCorrectSagaIsNeverHeld(String client) throws Exception {
    assertThat(play(client, true).verdict()).isEqualTo(Verdict.NEVER_HELD);
  }

  @ParameterizedTest
  @ValueSource(strings = {"fetch", "http"})
  void aMissingAwaitIsDetectedForEachAccount(String client) throws Exception {
    WatchReport report = play(client, false);

    assertThat(report.gaps()).isEmpty();
    assertThat(report.detectionCount()).as("with each later service").isEqualTo(2 * ACCOUNTS);
    assertThat(report.detections())
        .allSatisfy(
            found ->
                assertThat(found.detection().cut())
                    .extracting(entry -> entry.process())
                    .contains("first")
                    .doesNotContain("client"));
  }

  private static WatchReport play(String client, boolean awaits) throws Exception {
    var watch = new WatchSpec("two-holders", "lock[$k]@$a AND lock[$k]@$b", null);
    // A reply that came in time would order what follows, though nothing awaited it.
    var lastCalls = new Semaphore(awaits ? ACCOUNTS : 0);
    try (TestRun run = TestRun.start(List.of(watch), StampKind.DIRECT);
        Site first = service(run.probe("first"), lastCalls::acquireUninterruptibly);
        Site last = service(run.probe("last"), lastCalls::release)) {
      Map<String, String> settings = new HashMap<>(run.environment("go", "front"));
      settings.put("CUTWATCH_PROCESS", "front");
      settings.put("NODE_OPTIONS", "--require cutwatch/register");
      Process go = start("go", settings, relay, "-next=" + last.uri());
      String[] front = {
        "node", "-e", FRONT_END, client, "" + awaits, "" + first.uri(), go.inputReader().readLine()
      };
      Process node = start("node", settings, front);
      try {
        callForEachAccount(run.probe("client"), URI.create(node.inputReader().readLine()));
      } finally {
        node.destroyForcibly().waitFor();
        go.destroyForcibly().waitFor();
      }
      return run.finish().watches().get(0);
    }
  }

  private static Site service(Probe probe, Runnable atEachCall) throws IOException {
    return Site.jdkWithNoTimer(
        probe,
        exchange -> {
          atEachCall.run();
          locking(probe).handle(exchange);
        });
  }

  private static void callForEachAccount(Probe probe, URI front) throws Exception {
    var client = Site.client(probe);
    for (int account = 0; account < ACCOUNTS; account++) {
      lockAndUnlock(probe, "" + account);
      assertThat(new Site(front.resolve("/" + account), () -> {}).get(client).statusCode())
          .isEqualTo(200);
      lockAndUnlock(probe, "" + account);
    }
  }
}
