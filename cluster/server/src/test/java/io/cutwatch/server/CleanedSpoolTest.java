package io.cutwatch.server;

import static io.cutwatch.api.Verdict.NEVER_HELD;
import static io.cutwatch.node.Patience.PATIENCE;
import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.WatchReport;
import io.cutwatch.os.Directories;
import io.cutwatch.shipper.Shipper;
import io.cutwatch.shipper.ShipperConfig;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.HostId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A spool is cleaned between runs, and the next starts before its paused shipper has noticed. */
@Tag("slow")
class CleanedSpoolTest extends HostFixture {
  private WatchReport watch;

  @BeforeEach
  @Timeout(300)
  void cleanAndStart() throws IOException, InterruptedException {
    String store = cluster.addresses.get(0).store().toString();
    try (var shipper = new ChildJvm(ShipperProcess.class, 128, root, store)) {
      shipper.awaitReady();
      List<HostId> before = hosts();
      shipper.signal("STOP");
      Directories.deleteTree(root.resolve("spool"));
      start(RUN);
      shipper.signal("CONT");
      eventually("it has noticed", () -> !before.containsAll(hosts()));
      liveHarmlessly(RUN, "spool");
      finish(RUN);
      watch = finalWatch(RUN);
    }
  }

  @Test
  @ExpectedToFail(
      value = "a removal counts against every run that has started when it is reported",
      withExceptions = AssertionError.class)
  void theNewRunHasLostNothing() {
    assertThat(watch.verdict()).as("with the gaps %s", watch.gaps()).isEqualTo(NEVER_HELD);
  }

  private List<HostId> hosts() {
    return cluster.ledger(0).view().hosts();
  }

  static final class ShipperProcess {
    private ShipperProcess() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      Path root = Path.of(arguments[0]);
      List<Address> stores = List.of(Address.parse(arguments[1]));
      try (var shipper =
          Shipper.start(new ShipperConfig("h", root.resolve("spool"), stores, null, null))) {
        if (shipper.awaitReady(PATIENCE)) {
          ChildJvm.serve(root);
        }
      }
    }
  }
}
