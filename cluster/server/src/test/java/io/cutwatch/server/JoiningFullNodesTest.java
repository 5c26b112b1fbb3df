package io.cutwatch.server;

import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.RunStart;
import io.cutwatch.launch.FreePorts;
import io.cutwatch.node.Resources;
import io.cutwatch.os.OwnerOnly;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The stores of three nodes are full, and two nodes with room join. */
@Tag("root")
@Tag("slow")
@Timeout(240)
class JoiningFullNodesTest {
  private static final int FULL_NODES = 3;

  /** So many that some have both new nodes among their three stores, and some do not. */
  private static final List<String> RUNS = IntStream.range(0, 60).mapToObj(i -> "r" + i).toList();

  @TempDir Path root;

  private final Resources resources = new Resources();
  private TestCluster cluster;

  @BeforeEach
  void fillJoinAndPlay() throws IOException, InterruptedException {
    for (int node = 0; node < FULL_NODES; node++) {
      Files.createDirectories(root.resolve(store(node)), OwnerOnly.DIRECTORY);
      run("mount", "-t", "tmpfs", "-o", "mode=700,size=8M", "disk", store(node));
      run("fallocate", "--length", "7500K", store(node) + "/ballast");
    }
    cluster = resources.add(new TestCluster(root, FULL_NODES, null));
    cluster.client.runs();
    for (Address address : FreePorts.forNodes(2)) {
      Path directory = root.resolve("new-" + address.port());
      var config =
          new NodeConfig(address, directory, NodeConfig.Start.JOIN, cluster.addresses, null);
      resources.add(Node.start(config));
    }
    eventually("five are members", () -> cluster.ledger(0).view().members().size() == 5);
    cluster.startShipper();
    for (String run : RUNS) {
      cluster.client.startRun(run, RunStart.watching(List.of()));
      cluster.probe(run, "a").close();
    }
    eventually("the new nodes confirm some history", () -> waiting().size() < RUNS.size());
  }

  @AfterEach
  void unmount() throws IOException, InterruptedException {
    resources.close();
    for (int node = 0; node < FULL_NODES; node++) {
      run("umount", "--lazy", store(node));
    }
  }

  @Test
  void everyRunGoesOn() {
    eventually("no run waits", () -> waiting().isEmpty());
  }

  private List<String> waiting() {
    return RUNS.stream().filter(run -> cluster.client.histories(run).isEmpty()).toList();
  }

  private static String store(int node) {
    return "node-" + node + "/store";
  }

  private void run(String... command) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder(command).directory(root.toFile()).start().waitFor()).isZero();
  }
}
