package io.cutwatch.cli.options;

import io.cutwatch.model.Projects;
import io.cutwatch.probe.spool.Host;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.shipper.ShipperConfig;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say which host a command speaks for, and to which cluster. */
public final class HostOptions {
  @Option(
      names = "--spool",
      paramLabel = "DIR",
      description = "Where probes write. Default: the same as theirs, CUTWATCH_SPOOL if it is set.")
  @Nullable Path spool;

  @Option(
      names = "--host",
      paramLabel = "NAME",
      description = "This host's name, best different for each spool. Default: the machine's name.")
  @Nullable String host;

  @Mixin public ClusterOptions cluster = new ClusterOptions();

  public ShipperConfig toShipperConfig() throws IOException {
    return new ShipperConfig(
        Projects.hostName(cluster.project(), host == null ? Host.name() : host),
        cluster.project(),
        spool == null ? Spool.defaultRoot() : spool,
        cluster.addresses().stream().map(Address::store).toList(),
        cluster.credential.load(),
        null);
  }
}
