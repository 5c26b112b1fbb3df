package io.cutwatch.cli;

import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.options.ClusterOptions;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.model.Projects;
import io.cutwatch.os.Daemons;
import io.cutwatch.probe.spool.Host;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.shipper.DelayBudget;
import io.cutwatch.shipper.Shipper;
import io.cutwatch.shipper.ShipperConfig;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description =
        "Send this host's spools to a cluster, until it is stopped. Run one on each host of the"
            + " application.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  cutwatch ship",
      "  cutwatch ship --cluster db1:7400,db2:7400 --credential cluster.p12"
    })
final class ShipCommand implements Callable<Integer> {
  private static final Duration RETIRE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration LEAVE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration DRAIN_STEP = Duration.ofMillis(200);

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

  @Option(
      names = "--drain",
      paramLabel = "DURATION",
      description =
          "After SIGTERM, how long to wait for processes to end and their history to be stored. Default: 25s.")
  Duration drain = Duration.ofSeconds(25);

  @Option(
      names = "--delay-budget",
      paramLabel = "DURATION",
      defaultValue = "${env:CUTWATCH_DELAY_BUDGET}",
      description =
          "How soon 99 detections in 100 should come, from 20ms to 200ms. Less takes more CPU. Default: CUTWATCH_DELAY_BUDGET, or 100ms.")
  @Nullable Duration delayBudget;

  @Mixin ClusterOptions cluster;

  private volatile int status = ExitStatus.OK;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path root = spool == null ? Spool.defaultRoot() : spool;
    String name = Projects.hostName(cluster.project(), host == null ? Host.name() : host);
    List<Address> stores = cluster.addresses().stream().map(Address::store).toList();
    DelayBudget budget = delayBudget == null ? DelayBudget.DEFAULT : DelayBudget.of(delayBudget);
    var config =
        new ShipperConfig(
            name, cluster.project(), root, stores, cluster.credential.load(), null, budget);
    try (Shipper shipper = Shipper.start(config)) {
      Lifetime.onSignal(() -> stop(shipper, name));
      Daemons.start("announcer", () -> announce(shipper, root, name));
      shipper.awaitTermination();
    }
    return status;
  }

  private void announce(Shipper shipper, Path root, String name) {
    try {
      if (!shipper.awaitReady(cluster.patience.duration)) {
        Terminal.tell(
            "no answer from the cluster yet; still trying, while spools wait on disk. If its nodes are up, check --credential");
        if (!shipper.awaitReady(Duration.ofDays(365))) {
          return;
        }
      }
      Terminal.printLine("shipping " + root + " as host " + name);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void stop(Shipper shipper, String name) {
    try (shipper) {
      long deadlineNanos = System.nanoTime() + drain.toNanos();
      boolean retired = false;
      while (!retired && shipper.hasUnshipped() && System.nanoTime() < deadlineNanos) {
        retired = shipper.retire(DRAIN_STEP);
      }
      if (retired || (!shipper.hasUnshipped() && shipper.retire(RETIRE_TIMEOUT))) {
        return;
      }
      if (shipper.hasUnshipped()) {
        status = ExitStatus.INCOMPLETE;
        Terminal.tell("not all is shipped, so runs will wait for a shipper of host " + name);
        shipper.leaveShippedRuns(LEAVE_TIMEOUT);
      } else {
        Terminal.tell(
            "all is shipped, but runs will wait for a shipper of host " + name + " to say so");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
