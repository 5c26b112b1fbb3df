package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** When {@code ./cutwatch} builds, and which commit it names, with a stand-in for Maven. */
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
      mkdir -p $bin $bin/../lib
      sh command/cli/src/assembly/print-commit > $bin/../lib/commit
      printf '#!/bin/sh\\necho %s\\n' "$(cat command/cli/src/main/Source)" > $bin/cutwatch
      printf '#!/bin/sh\\n' > $bin/speed-up
      chmod +x $bin/*
      """;

  private static final Path ROOT = Path.of("../..");
  private static final String PRINT_COMMIT = "command/cli/src/assembly/print-commit";

  @TempDir Path directory;
  private Path checkout;

  @BeforeEach
  void makeCheckout() throws IOException {
    checkout = directory.resolve("a checkout");
    Files.createDirectories(checkout.resolve("command/cli/src/main"));
    Files.createDirectories(checkout.resolve(PRINT_COMMIT).getParent());
    for (String file : List.of("cutwatch", ".gitattributes")) {
      Files.copy(ROOT.resolve(file), checkout.resolve(file), StandardCopyOption.COPY_ATTRIBUTES);
    }
    // These sources may themselves have come from `git archive`.
    Files.writeString(
        checkout.resolve(PRINT_COMMIT),
        Files.readString(ROOT.resolve(PRINT_COMMIT))
            .replaceFirst("\\p{XDigit}{40,}", "\\$Format:%H\\$"));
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

  @Test
  void aKeptBuildNamesTheCommitThatIsCheckedOut() throws Exception {
    String first = commitAllIn(checkout);
    assertThat(commitOfTheBuild()).isEqualTo(first);

    Files.writeString(checkout.resolve("README.md"), "no source");
    assertThat(commitOfTheBuild()).isEqualTo(first + "-dirty");

    String second = commitAllIn(checkout);
    assertThat(commitOfTheBuild()).isEqualTo(second);
    assertThat(checkout.resolve("builds.txt")).content().hasLineCount(1);
  }

  @Test
  void exportedSourcesKnowTheirCommit() throws Exception {
    String commit = commitAllIn(checkout);
    shell(checkout, "git archive --prefix=exported/ HEAD | tar -x -C ..");
    checkout = directory.resolve("exported");
    assertThat(commitOfTheBuild()).isEqualTo(commit);
  }

  @Test
  void theCommitOfAnotherProjectIsNeverTaken() throws Exception {
    commitAllIn(directory);
    assertThat(commitOfTheBuild()).isEqualTo("unknown");

    String own = commitAllIn(checkout);
    assertThat(shell(checkout, "GIT_DIR=../.git sh " + PRINT_COMMIT)).isEqualTo(own);
  }

  @Test
  void withoutGitTheCommitIsUnknown() throws Exception {
    commitAllIn(checkout);
    shell(directory, "cp \"$(command -v dirname)\" .");
    assertThat(shell(checkout, "PATH=\"$PWD/..\" /bin/sh " + PRINT_COMMIT + " 2>&1"))
        .isEqualTo("unknown");
  }

  private String commitAllIn(Path tree) throws Exception {
    assumeTrue(!shell(tree, "command -v git || true").isEmpty(), "git is not on the PATH");
    return shell(
        tree,
        """
        printf 'target\\nbuilds.txt\\n' > .gitignore && git init -q && git add . &&
        git -c user.name=test -c user.email=test@example.com commit -qm change &&
        git rev-parse --short=8 HEAD
        """);
  }

  private String commitOfTheBuild() throws Exception {
    run().expect(0);
    return Files.readString(checkout.resolve("target/launcher/latest/lib/commit")).strip();
  }

  /** Runs with none of the user's settings for git. */
  private String shell(Path where, String script) throws Exception {
    ProcessBuilder command = new ProcessBuilder("sh", "-c", script).directory(where.toFile());
    command.environment().keySet().retainAll(List.of("PATH"));
    try (Running running = new Running(command, directory)) {
      return running.outcome().expect(0).out().strip();
    }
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
