package io.cutwatch.node.snapshots;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LenderTest {
  /** The snapshot is a named pipe. Reading it stalls for as long as the test has it open. */
  @Test
  void anOfferFromAStalledDiskHoldsUpNoOtherTimeout(@TempDir Path directory) throws Exception {
    Path snapshot = directory.resolve("snapshot");
    assertThat(new ProcessBuilder("mkfifo", snapshot.toString()).start().waitFor()).isZero();
    var offer = new Lender(new Workspace(directory), 1, () -> 0, () -> {}).offer();

    try (OutputStream unused = Files.newOutputStream(snapshot)) {
      assertThat(new CompletableFuture<>().completeOnTimeout(true, 0, TimeUnit.SECONDS))
          .succeedsWithin(Duration.ofSeconds(30));
      assertThat(offer).isNotDone();
    }
  }
}
