package io.cutwatch.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpHandler;
import io.cutwatch.probe.Probe;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** Runs programs with the probes of other languages, and gives them a Java service to call. */
final class OtherLanguages {
  private OtherLanguages() {}

  static String buildGoRelay(Path directory) throws Exception {
    String relay = directory.resolve("relay").toString();
    install("go", "go", "go build -buildvcs=false -o '" + relay + "' ./examples/relay");
    return relay;
  }

  /** Runs a script in a client's directory, or skips the test if its tool is missing. */
  static void install(String client, String tool, String script) throws Exception {
    Process lookUp = start(client, Map.of(), "sh", "-c", "command -v " + tool);
    assumeTrue(lookUp.waitFor() == 0, tool + " is not installed");
    assertThat(start(client, Map.of(), "sh", "-c", script).waitFor()).isZero();
  }

  static HttpHandler locking(Probe probe) {
    return exchange -> {
      try (exchange) {
        lockAndUnlock(probe, exchange.getRequestURI().getPath().substring(1));
        exchange.sendResponseHeaders(200, 4);
        exchange.getResponseBody().write("done".getBytes(UTF_8));
      }
    };
  }

  static void lockAndUnlock(Probe probe, String account) {
    probe.keyedFlag("lock").set(account, true);
    probe.keyedFlag("lock").set(account, false);
  }

  static Process start(String client, Map<String, String> settings, String... words)
      throws IOException {
    ProcessBuilder command = new ProcessBuilder(words).directory(new File("../..", client));
    command.environment().putAll(settings);
    return command.redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }
}
