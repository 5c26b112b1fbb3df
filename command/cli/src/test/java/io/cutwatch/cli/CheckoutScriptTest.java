package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** When {@code ./cutwatch} builds, in a toy checkout with a stand-in for Maven. */
@Timeout(60)
class CheckoutScriptTest {
  /** Logs each build, and makes a command that prints the source as it was then. */
  private static final String MAVEN =
      """
      #!/bin/sh
      echo build >> builds.txt
      echo "noise on standard output"
      sleep 0.3
      grep -q broken command/cli/src/main/Source && exit 1
      bin=command/cli/target/dist/cutwatch-1/bin
      mkdir -p $bin
      printf '#!/bin/sh\\necho %s\\n' "$(cat command/cli/src/main/Source)" > $bin/cutwatch
      printf '#!/bin/sh\\n' > $bin/speed-up
      chmod +x $bin/*
      """;

  @TempDir Path directory;
  private Path checkout;

  @BeforeEach
  void makeCheckout() throws IOException {
    checkout = directory.resolve("a checkout");
    Files.createDirectories(checkout.resolve("command/cli/src/main"));
    Files.copy(
        Path.of("../../cutwatch"),
        checkout.resolve("cutwatch"),
        StandardCopyOption.COPY_ATTRIBUTES);
    assertThat(Files.writeString(directory.resolve("mvn"), MAVEN).toFile().setExecutable(true))
        .isTrue();
    edit("first");
  }

  @Test
  void buildsOnceForTwoThatStartTogetherAndAgainOnlyAfterAChange() throws Exception {
    try (Running one = start();
        Running other = start()) {
      assertThat(one.outcome().expect(0).out()).isEqualTo("first\n");
      assertThat(other.outcome().expect(0).out()).isEqualTo("first\n");
    }
    assertThat(run().err()).isEmpty();
    assertThat(checkout.resolve("builds.txt")).content().hasLineCount(1);

    edit("second");
    assertThat(run().out()).isEqualTo("second\n");
  }

  @Test
  void aFailedBuildIsTheDebuggersFailureAndRunsNoOlderOne() throws Exception {
    run().expect(0);
    edit("broken");
    assertThat(run().expect(4).out()).isEmpty();
  }

  @Test
  void takesOverTheLockOfABuildThatWasKilled() throws Exception {
    Process dead = new ProcessBuilder("true").start();
    dead.waitFor();
    Path builds = Files.createDirectories(checkout.resolve("target/launcher"));
    Files.createSymbolicLink(builds.resolve("lock"), Path.of(Long.toString(dead.pid())));
    assertThat(run().out()).isEqualTo("first\n");
  }

  private void edit(String source) throws IOException {
    Files.writeString(checkout.resolve("command/cli/src/main/Source"), source);
  }

  private Running start() throws IOException {
    ProcessBuilder command = new ProcessBuilder(checkout.resolve("cutwatch").toString());
    command.environment().put("PATH", directory + ":" + System.getenv("PATH"));
    return new Running(command.directory(directory.toFile()), directory);
  }

  private Outcome run() throws IOException, InterruptedException {
    try (Running running = start()) {
      return running.outcome();
    }
  }
}
