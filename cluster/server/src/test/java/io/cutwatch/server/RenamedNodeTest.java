package io.cutwatch.server;

import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.RunStart;
import io.cutwatch.ledger.Command;
import io.cutwatch.model.BadInputException;
import io.cutwatch.os.Directories;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.HistoryLength;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node joins again under another spelling of its address, so that both names reach it. */
@Timeout(240)
@Tag("slow")
class RenamedNodeTest {
  @TempDir Path root;

  @Test
  @SuppressWarnings("try")
  void anEmptyStoreDoesNotAnswerForItsOldName() throws Exception {
    try (var cluster = new TestCluster(root, 5, null)) {
      eventually(
          "all vote",
          () -> IntStream.range(0, 5).allMatch(n -> cluster.ledger(n).status().memberId() != null));
      cluster.client.startRun("run", RunStart.watching(List.of()));
      var length = new HistoryLength(1, 10, 10);
      cluster
          .ledger(0)
          .submit(
              new Command.RecordLengths(
                  cluster.addresses.get(4).toString(),
                  Map.of("run", HistoryLength.pack(List.of(length))),
                  null))
          .join();
      cluster.stop(3);
      cluster.stop(4);
      Directories.deleteTree(cluster.directory(4));
      Address old = cluster.addresses.get(4);
      var renamed = new Address("LocalHost", old.port());
      var config =
          new NodeConfig(
              renamed, cluster.directory(4), NodeConfig.Start.JOIN, cluster.addresses, null);

      try (Node node = Node.start(config)) {
        eventually("it has joined", () -> isUp(cluster, renamed));
        assertThatThrownBy(() -> cluster.client.removeMember(cluster.addresses.get(3)))
            .isInstanceOf(BadInputException.class)
            .hasMessageContainingAll("only copies", old.toString());
        assertThat(isUp(cluster, old)).isFalse();
      }
    }
  }

  private static boolean isUp(TestCluster cluster, Address node) {
    return cluster.client.status().nodes().stream()
        .anyMatch(each -> each.up() && each.address().equals(node.toString()));
  }
}
