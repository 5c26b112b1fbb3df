package io.cutwatch.probe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Holds the Go probe's spools to the shipper's reader, and runs its own tests. */
class GoProbeTest extends PuppetTests {
  private static Path program;

  /** Builds the program, once for each JVM. */
  static synchronized String puppet() throws IOException {
    if (program == null) {
      Path built = Files.createTempFile(Path.of("target").toAbsolutePath(), "puppet", "");
      built.toFile().deleteOnExit();
      runGo("build -buildvcs=false -o '" + built + "' ./internal/puppet");
      program = built;
    }
    return program.toString();
  }

  @Override
  Application language() {
    return Application.GO;
  }

  @Test
  @Tag("slow")
  void itIsFormattedAndVettedAndItsOwnTestsPassUnderTheRaceDetector() throws IOException {
    runGo("vet ./...");
    assertThat(shell("gofmt -d go")).isEmpty();
    assumeTrue(Application.isInstalled("gcc"), "gcc, for the race detector, is not installed");
    runGo("test -count=1 -race ./...");
  }

  @Test
  void aProgramThatUsesItStillBuildsForOtherSystems() throws IOException {
    runGo("version && GOOS=darwin go build .");
  }

  static void runGo(String arguments) throws IOException {
    assumeTrue(Application.isInstalled("go"), "go is not installed");
    shell("cd go && go " + arguments);
  }
}
