package io.cutwatch.server;

import static io.cutwatch.api.Verdict.DETECTED;
import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Command;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.wire.Transport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Tag("slow")
class ManyDeletedRunsTest extends HostFixture {
  private static final String STEM = "語".repeat(250);
  private static final int STEM_BYTES = 750;
  private static final int AT_ONCE = 200;

  @Test
  @Timeout(600)
  void aShipperShipsThoughTheirNamesWouldOutgrowAFrame() throws Exception {
    assertThat(cluster.client.runs()).isEmpty();
    for (int first = 0; first * STEM_BYTES <= Transport.MAX_FRAME_BYTES; first += AT_ONCE) {
      commitForEach(first, name -> new Command.StartRun(name, null, List.of(), List.of(), 1));
      commitForEach(first, Command.DeleteRun::new);
    }

    ship("h", "spool");
    start(RUN);
    live(RUN, "spool", "a", true);
    live(RUN, "spool", "b", true);
    finish(RUN);

    assertThat(finalWatch(RUN).verdict()).isEqualTo(DETECTED);
    Path spools = new Spool(root.resolve("spool")).run(RUN).directory();
    cluster.client.deleteRun(RUN);
    eventually("its spools are gone", () -> !Files.exists(spools));
  }

  private void commitForEach(int first, Function<String, Command> command) {
    List<CompletableFuture<Void>> commits = new ArrayList<>();
    for (int run = first; run < first + AT_ONCE; run++) {
      commits.add(cluster.ledger(0).submit(command.apply(STEM + run)));
    }
    commits.forEach(CompletableFuture::join);
  }
}
