package io.cutwatch.server;

import static io.cutwatch.node.Patience.eventually;

import io.cutwatch.api.RunStart;
import io.cutwatch.os.Directories;
import io.cutwatch.probe.Probe;
import io.cutwatch.shipper.Shipper;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A store's backup was taken after the ledger's, and a trim came between them. */
@Tag("slow")
class RestoredTrimTest extends HostFixture {
  @Test
  @SuppressWarnings("try")
  void theStoreDoesNotOfferTheBytesThatItHasTrimmed() throws Exception {
    Path node = cluster.directory(0);
    Path backup = root.resolve("backup");
    cluster.client.startRun(
        RUN,
        new RunStart(List.of("a", "b"), List.of(), List.of(SPLIT))
            .retaining(Duration.ofSeconds(1)));
    cluster.stop(0);
    copy(node, backup);
    cluster.start(0, NodeConfig.Start.RESTART);
    try (Shipper shipper = ship("h", "spool");
        Probe a = open(RUN, "spool", "a");
        Probe b = open(RUN, "spool", "b")) {
      eventually(
          "the store has trimmed",
          () -> {
            for (int turn = 0; turn < 1000; turn++) {
              leadAndHandOver(a, b);
              leadAndHandOver(b, a);
            }
            return hasTrimmed(node.resolve("store"));
          });
    }
    cluster.stop(0);
    deleteEveryByteOfHistory(node.resolve("store"));
    Directories.deleteTree(backup.resolve("store"));
    Files.move(node.resolve("store"), backup.resolve("store"));
    Directories.deleteTree(node);
    Files.move(backup, node);

    cluster.start(0, NodeConfig.Start.RESTART);

    eventually(
        "it offers none",
        () -> cluster.client.histories(RUN).stream().noneMatch(history -> history.length() > 0));
  }

  /** A store frees trimmed bytes only in its own time, and until then it can still offer them. */
  private static void deleteEveryByteOfHistory(Path store) throws IOException {
    try (Stream<Path> files = Files.walk(store)) {
      for (Path file :
          files.filter(f -> f.toString().matches(".*/(pages|segment)-[^/]*")).toList()) {
        Files.delete(file);
      }
    }
  }

  private static void leadAndHandOver(Probe leader, Probe next) {
    leader.flag("leader").set(true);
    leader.flag("leader").set(false);
    next.accept(leader.stamp());
  }

  private static boolean hasTrimmed(Path store) {
    return Stream.of(store.toFile().listFiles()).anyMatch(run -> new File(run, "starts").exists());
  }
}
