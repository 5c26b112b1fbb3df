package io.cutwatch.cli;

import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.options.HostOptions;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.os.Daemons;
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
        "Send this host's spools to a cluster, until it is stopped. Run one on each host of the"
            + " application. Runs wait for the host until `cutwatch retire`.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  cutwatch ship",
      "  cutwatch ship --cluster db1:7400,db2:7400 --credential cluster.p12"
    })
final class ShipCommand implements Callable<Integer> {
  /** How long the cluster has to take the last requests, once all history is stored. */
  private static final Duration LAST_WORD = Duration.ofSeconds(5);

  private static final Duration DRAIN_STEP = Duration.ofMillis(200);

  @Mixin HostOptions host;

  @Option(
      names = "--drain",
      paramLabel = "DURATION",
      description =
          "After SIGTERM, how long to wait for processes to end and their history to be stored. Default: 25s.")
  Duration drain = Duration.ofSeconds(25);

  private volatile int status = ExitStatus.OK;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ShipperConfig config = host.toShipperConfig();
    try (Shipper shipper = Shipper.start(config)) {
      LastShipper.note(config);
      Lifetime.onSignal(() -> stop(shipper, config.host()));
      Daemons.start("announcer", () -> announce(shipper, config));
      shipper.awaitTermination();
    }
    return status;
  }

  private void announce(Shipper shipper, ShipperConfig config) {
    try {
      if (!shipper.awaitReady(host.cluster.patience.duration)) {
        Terminal.tell(
            "no answer from the cluster yet; still trying, while spools wait on disk. If its nodes are up, check --credential");
        if (!shipper.awaitReady(Duration.ofDays(365))) {
          return;
        }
      }
      Terminal.printLine("shipping " + config.spoolRoot() + " as host " + config.host());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void stop(Shipper shipper, String name) {
    try (shipper) {
      long deadlineNanos = System.nanoTime() + drain.toNanos();
      boolean drained = false;
      while (!drained && shipper.hasUnshipped() && System.nanoTime() < deadlineNanos) {
        drained = shipper.drain(DRAIN_STEP);
      }
      drained = drained || (!shipper.hasUnshipped() && shipper.drain(LAST_WORD));
      if (!drained && shipper.hasUnshipped()) {
        status = ExitStatus.INCOMPLETE;
      }
      Terminal.tell(
          (status == ExitStatus.OK ? "all is shipped" : "not all is shipped")
              + ", and runs will wait for a shipper of host "
              + name
              + ". If the host goes for good, run `cutwatch retire` on it");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
