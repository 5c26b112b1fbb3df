package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.launch.FreePorts;
import io.cutwatch.launch.Launcher;
import io.cutwatch.wire.Address;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A shipper's resident memory depends on the load, but the least that it reserves does not. */
@Timeout(120)
@Tag("slow")
class ShipperMemoryIT {
  @Test
  void anIdleShipperWithTlsNeedsUnder4MiBOfBuffers(@TempDir Path directory) throws Exception {
    Outcome.of("credential", directory.resolve("key")).expect(0);
    String key = "--credential=" + directory.resolve("key");
    Address address = FreePorts.forNodes(1).get(0);
    Object[] found = {
      "node",
      "--init",
      "--dir",
      directory.resolve("data"),
      "--listen",
      address,
      "--peers",
      address,
      key
    };
    ProcessBuilder ship =
        Launcher.command(
            "ship", "--cluster=" + address, "--spool=" + directory.resolve("spool"), key);
    String limit = "-XX:MaxDirectMemorySize=4000k";
    ship.environment().put("CUTWATCH_JAVA_OPTS", limit);

    try (Running node = Running.cutwatch(directory, found)) {
      node.awaitOutput("listening");
      try (Running shipper = new Running(ship, directory)) {
        shipper.awaitOutput("shipping");
        shipper.process.toHandle().destroy();
        assertThat(shipper.outcome().expect(0).err()).doesNotContain("OutOfMemoryError");
      }
    }
  }
}
