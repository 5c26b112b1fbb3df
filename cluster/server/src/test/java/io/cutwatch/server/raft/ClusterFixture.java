package io.cutwatch.server.raft;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Gives each test a cluster of its own. They mostly wait, so they run side by side. */
@Execution(ExecutionMode.CONCURRENT)
abstract class ClusterFixture {
  Path root;
  TestCluster cluster;

  @BeforeEach
  void makeCluster(@TempDir Path directory) {
    root = directory;
    cluster = new TestCluster(directory, null);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }
}
