package io.cutwatch.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cutwatch.junit.TestRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A client can be shut down since JDK 21, so this needs one: the build's own, or one beside it. */
@Timeout(120)
class ClientShutdownTest {
  private static final Pattern NEW_ENOUGH = Pattern.compile("JAVA_VERSION=\"(2[1-9]|[3-9]\\d)");

  private static final String PROGRAM =
      """
      import io.cutwatch.http.HttpStamps;
      import io.cutwatch.probe.Probe;
      import java.net.http.HttpClient;
      import java.time.Duration;
      import java.util.List;
      import java.util.function.Consumer;

      class Program {
        public static void main(String[] arguments) throws Exception {
          Probe probe = Probe.open("client");
          for (Consumer<HttpClient> stop :
              List.<Consumer<HttpClient>>of(
                  HttpClient::close, HttpClient::shutdown, HttpClient::shutdownNow)) {
            HttpClient inner = HttpClient.newHttpClient();
            HttpClient client = HttpStamps.client(probe, inner);
            boolean early = client.awaitTermination(Duration.ZERO);
            stop.accept(client);
            client.awaitTermination(Duration.ofSeconds(30));
            System.out.println(early + " " + inner.isTerminated() + " " + client.isTerminated());
          }
        }
      }
      """;

  @Test
  void shuttingTheWrapperDownReachesTheClient(@TempDir Path directory) throws Exception {
    Optional<Path> jdk = newJdk();
    assumeTrue(jdk.isPresent(), "no JDK 21 or later is installed");
    ProcessBuilder program =
        new ProcessBuilder(
                jdk.orElseThrow().resolve("bin/java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Files.writeString(directory.resolve("Program.java"), PROGRAM).toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    try (TestRun run = TestRun.start(List.of())) {
      program.environment().putAll(run.environment("client"));
      assertThat(new String(program.start().getInputStream().readAllBytes(), UTF_8))
          .isEqualTo("false true true\n".repeat(3));
    }
  }

  private static Optional<Path> newJdk() throws IOException {
    try (Stream<Path> homes = Files.list(Path.of(System.getProperty("java.home"), ".."))) {
      for (Path home : homes.toList()) {
        Path release = home.resolve("release");
        if (Files.isRegularFile(release) && NEW_ENOUGH.matcher(Files.readString(release)).find()) {
          return Optional.of(home);
        }
      }
    }
    return Optional.empty();
  }
}
