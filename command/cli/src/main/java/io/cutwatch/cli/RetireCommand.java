package io.cutwatch.cli;

import io.cutwatch.api.DebuggerException;
import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.options.HostOptions;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.shipper.Shipper;
import io.cutwatch.shipper.ShipperConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description =
        "Ship what this host has left, and take it out of all runs, since it goes for good. Stop"
            + " its processes and its shipper first, and give the shipper's options.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  cutwatch retire",
      "  cutwatch retire --host worker-7 --cluster db1:7400 --credential hosts.p12"
    })
final class RetireCommand implements Callable<Integer> {
  @Mixin HostOptions host;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      description =
          "How long to wait for processes to end and their history to be stored. Default: 1m.")
  Duration wait = Duration.ofMinutes(1);

  @Override
  public Integer call() throws IOException, InterruptedException {
    ShipperConfig config = host.toShipperConfig();
    LastShipper.require(config);
    try (Shipper shipper = Shipper.start(config)) {
      if (!shipper.awaitReady(host.cluster.patience.duration)) {
        throw new DebuggerException(
            "no answer from the cluster, so host " + config.host() + " has not retired");
      }
      if (!shipper.retire(wait)) {
        Terminal.tell("host " + config.host() + " has not retired: " + shipper.obstacle());
        return ExitStatus.INCOMPLETE;
      }
    }
    Terminal.printLine("retired host " + config.host());
    return ExitStatus.OK;
  }
}
