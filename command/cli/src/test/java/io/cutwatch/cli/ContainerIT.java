package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.launch.FreePorts;
import io.cutwatch.launch.Launcher;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Packaged nodes, set up as containers have them. */
@Timeout(120)
@Tag("slow")
class ContainerIT {
  @TempDir Path directory;

  @Test
  void nodesGoByNamesWithUnderscoresAndRunNoCodeFromTheirData() throws Exception {
    Files.writeString(directory.resolve("hosts"), "127.0.0.1 localhost app_db_0 app_db_1\n");
    Outcome.of("credential", directory.resolve("key")).expect(0);
    List<Address> free = FreePorts.forNodes(2);
    List<String> names =
        List.of("app_db_0:" + free.get(0).port(), "app_db_1:" + free.get(1).port());
    try (Running first = node(free.get(0), names, 0);
        Running second = node(free.get(1), names, 1)) {
      first.awaitOutput("listening");
      second.awaitOutput("listening");
      try (Running runs = cutwatch("runs", "--cluster", names.get(1))) {
        runs.outcome().expect(0);
      }
      try (Running status = cutwatch("status", "--json", "--cluster", names.get(0))) {
        assertThat(status.outcome().json().get("nodes").findValuesAsText("address"))
            .containsExactlyInAnyOrderElementsOf(names);
      }
      // A volume that is mounted noexec would refuse these mappings.
      List<String> code =
          Files.readAllLines(Path.of("/proc/" + first.process.pid() + "/maps")).stream()
              .filter(mapping -> mapping.split(" ", -1)[1].contains("x"))
              .toList();
      assertThat(code).anyMatch(mapping -> mapping.contains("/lib/native/librocksdbjni"));
      assertThat(code).noneMatch(mapping -> mapping.contains(directory.toString()));
    }
  }

  private Running node(Address listen, List<String> names, int number) throws IOException {
    Path data = directory.resolve("data-" + number);
    String peers = String.join(",", names);
    return cutwatch(
        "node",
        "--init",
        "--dir=" + data,
        "--listen=" + listen,
        "--advertise=" + names.get(number),
        "--peers=" + peers);
  }

  private Running cutwatch(String... arguments) throws IOException {
    ProcessBuilder command = Launcher.command(arguments);
    command.environment().put("CUTWATCH_CREDENTIAL", directory.resolve("key").toString());
    command
        .environment()
        .merge(
            "CUTWATCH_JAVA_OPTS",
            " -Djdk.net.hosts.file=" + directory.resolve("hosts"),
            String::concat);
    return new Running(command, directory);
  }
}
