package io.cutwatch.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.RunStart;
import io.cutwatch.model.BadInputException;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of one node. */
class SoleNodeTest {
  @TempDir Path root;

  @Test
  @Tag("slow")
  void aPauseOfSecondsBeginsNoNewTerm() throws Exception {
    try (var cluster = new TestCluster(root, 1, null)) {
      cluster.stop(0);
      try (var node = new NodeProcess(cluster, 0)) {
        cluster.client.startRun("before", RunStart.watching(List.of()));
        String term = termIn(cluster.directory(0));

        for (int pause = 0; pause < 3; pause++) {
          node.pause(Duration.ofMillis(1_500));
          cluster.client.startRun("after-" + pause, RunStart.watching(List.of()));
        }

        assertThat(termIn(cluster.directory(0))).isEqualTo(term);
      }
    }
  }

  private static String termIn(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory.resolve("ledger"))) {
      Path ballot = files.filter(file -> file.endsWith("raft-meta")).findAny().orElseThrow();
      return Files.readAllLines(ballot).stream()
          .filter(line -> line.startsWith("term="))
          .findAny()
          .orElseThrow();
    }
  }

  @Test
  void aDirectoryThatRocksDbCannotUseIsRefusedAtOnce() {
    Address self = Address.parse("127.0.0.1:7400");
    Path directory = root.resolve("soak-\uD83D\uDE80");
    var config =
        new NodeConfig(
            self, self, directory, NodeConfig.Start.INITIALISE, List.of(self), null, null);

    assertThatThrownBy(() -> Node.start(config))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("emoji");
    assertThat(directory).doesNotExist();
  }
}
