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
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A client in Java and one in Python call a service in Go, which calls one in Java. */
@Timeout(120)
class ThreeLanguagesTest {
  private static final int ACCOUNTS_OF_EACH_CLIENT = 10;

  private static final String PYTHON =
      """
      import cutwatch, http.client, sys
      probe = cutwatch.open_probe("python")
      lock, service = probe.keyed_flag("lock"), http.client.HTTPConnection(sys.argv[1])
      for account in range(int(sys.argv[2])):
          lock.set(account, True)
          lock.set(account, False)
          service.request("GET", f"/{account}", headers={cutwatch.STAMP_HEADER: probe.stamp_text()})
          response = service.getresponse()
          probe.accept_text(response.headers[cutwatch.STAMP_HEADER])
          assert response.read() == b"done"
          lock.set(account, True)
      """;

  @TempDir static Path built;
  private static String relayProgram;

  @BeforeAll
  static void buildTheRelay() throws Exception {
    relayProgram = OtherLanguages.buildGoRelay(built);
    install("python", "python3", "true");
  }

  @Test
  void aCorrectServiceEndsNeverHeld() throws Exception {
    assertThat(play(false).verdict()).isEqualTo(Verdict.NEVER_HELD);
  }

  @Test
  void aBrokenOneIsDetectedForEachAccount() throws Exception {
    WatchReport report = play(true);

    assertThat(report.gaps()).isEmpty();
    assertThat(report.detectionCount()).isEqualTo(2 * ACCOUNTS_OF_EACH_CLIENT);
    assertThat(report.detections())
        .allSatisfy(
            found ->
                assertThat(found.detection().cut())
                    .extracting(entry -> entry.process())
                    .containsExactlyInAnyOrder("go", "java-server"));
  }

  private static WatchReport play(boolean broken) throws Exception {
    var watch = new WatchSpec("two-holders", "lock[$k]@$a AND lock[$k]@$b", null);
    try (TestRun run = TestRun.start(List.of(watch), StampKind.DIRECT);
        Site server = Site.jdk(run.probe("java-server"), locking(run.probe("java-server")))) {
      Map<String, String> settings = run.environment("go", "python");
      Process go =
          start("go", settings, relayProgram, "-next=" + server.uri(), "-broken=" + broken);
      try {
        URI relay = URI.create(go.inputReader().readLine());
        callFromJava(run.probe("java-client"), relay);
        String accounts = Integer.toString(ACCOUNTS_OF_EACH_CLIENT);
        Process python =
            start("python", settings, "python3", "-c", PYTHON, relay.getAuthority(), accounts);
        assertThat(python.waitFor()).isZero();
      } finally {
        go.destroyForcibly().waitFor();
      }
      return run.finish().watches().get(0);
    }
  }

  /** The keys are not in NFC, so each language must bring them to the same form. */
  private static void callFromJava(Probe probe, URI relay) throws Exception {
    for (int number = 0; number < ACCOUNTS_OF_EACH_CLIENT; number++) {
      lockAndUnlock(probe, "e\u0301" + number);
      new Site(relay.resolve("/e%CC%81" + number), () -> {}).get(Site.client(probe));
      lockAndUnlock(probe, "e\u0301" + number);
    }
  }
}
