package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.launch.Launcher;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Commands that start nodes on this machine, in a shell that has CUTWATCH_CREDENTIAL. */
@Timeout(300)
@Tag("slow")
class ExportedCredentialIT {
  @TempDir Path directory;

  @BeforeEach
  void makeCredential() {
    Outcome.of("credential", directory.resolve("key")).expect(0);
  }

  @Test
  void aLocalClusterComesUpAndAnswers() throws Exception {
    String data = "--dir=" + directory.resolve("cluster");
    try {
      String cluster = cutwatch("cluster", "up", "--nodes=1", data).expect(0).out().strip();
      assertThat(cutwatch("status", "--cluster", cluster).expect(0).out()).contains(cluster);
    } finally {
      cutwatch("cluster", "down", data);
    }
  }

  @Test
  void theDemoFindsItsSplitBrain() throws Exception {
    assertThat(cutwatch("demo").expect(0).out()).contains("DETECTED");
  }

  private Outcome cutwatch(String... arguments) throws Exception {
    ProcessBuilder command = Launcher.detachedCommand(arguments);
    command.environment().put("CUTWATCH_CREDENTIAL", directory.resolve("key").toString());
    try (Running running = new Running(command, directory)) {
      return running.outcome();
    }
  }
}
