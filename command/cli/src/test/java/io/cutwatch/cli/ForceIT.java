package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.launch.LocalCluster;
import io.cutwatch.os.Directories;
import io.cutwatch.wire.Address;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two of three nodes lose their disks, and a user makes the third go on. */
@Timeout(240)
@Tag("slow")
class ForceIT {
  @TempDir Path directory;

  @AfterEach
  void down() {
    Outcome.of("cluster", "down", "--dir", directory);
  }

  @Test
  void itShowsWhatWillBeGivenUpAndActsOnlyOnceThatIsAccepted() throws Exception {
    String nodes = Outcome.of("cluster", "up", "--dir", directory).expect(0).out().strip();
    List<Address> addresses = Address.parseList(nodes);
    Outcome.of("start", "kept", "--cluster", addresses.get(0)).expect(0);
    assertThat(Outcome.of("cluster", "force", nodes, "--accept-loss").expect(0).err())
        .contains("nothing needs to be forced");
    Outcome.of("cluster", "down", "--dir", directory).expect(0);
    LocalCluster cluster = LocalCluster.find(directory).orElseThrow();
    Directories.deleteTree(cluster.dataDirectory(1));
    Directories.deleteTree(cluster.dataDirectory(2));
    cluster.startNode(0);
    cluster.startNode(1);

    assertThat(Outcome.of("cluster", "force", addresses.get(1), "--accept-loss").expect(2).err())
        .contains("none of these nodes has a voter's ledger");
    Outcome shown = Outcome.of("cluster", "force", addresses.get(0)).expect(2);
    assertThat(shown.out())
        .contains(
            "is given up", addresses.get(1) + " has lost its log", addresses.get(2) + " is silent");
    assertThat(shown.err()).contains("nothing was changed", "--accept-loss");
    cluster.startNode(2);
    Outcome.of("runs", "--cluster", nodes, "--patience", "8s").expect(4);

    assertThat(Outcome.of("cluster", "force", nodes, "--accept-loss").expect(0).out())
        .contains("is given up", addresses.get(2) + " has no voter's ledger");
    assertThat(Outcome.of("runs", "--cluster", nodes).expect(0).out()).contains("kept");
  }
}
