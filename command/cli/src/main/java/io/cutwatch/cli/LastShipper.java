package io.cutwatch.cli;

import io.cutwatch.cli.console.Terminal;
import io.cutwatch.model.BadInputException;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.shipper.ShipperConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The name under which a spool was last shipped. With another name or spool, {@code retire} would
 * retire a new host, and leave the real one in its runs.
 */
final class LastShipper {
  private static final String FILE = "shipper.host";

  private LastShipper() {}

  static void note(ShipperConfig config) {
    try {
      Files.writeString(config.spoolRoot().resolve(FILE), config.host());
    } catch (IOException e) {
      Terminal.tell("cannot note the host's name in its spool: " + e); // Shipping frees the disk.
    }
  }

  static void require(ShipperConfig config) throws IOException {
    Path root = config.spoolRoot();
    if (Files.notExists(root.resolve(Spool.SHIPPER_LOCK_FILE))) {
      throw new BadInputException(
          "the spool %s has had no shipper; give the shipper's --spool. If that is gone, use `cutwatch forget`"
              .formatted(root));
    }
    // Shippers up to 0.5.0 left no name.
    String name = Files.exists(root.resolve(FILE)) ? Files.readString(root.resolve(FILE)) : "";
    if (!name.isEmpty() && !name.equals(config.host())) {
      throw new BadInputException(
          "the spool %s was shipped as host %s, not %s; give its shipper's --host and --project"
              .formatted(root, name, config.host()));
    }
  }
}
