package io.cutwatch.cli;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.RunInfo;
import io.cutwatch.api.Status;
import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.options.ClusterOptions;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Projects;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description =
        "Leave hosts whose shippers are away out of the runs that start from now on. A host counts"
            + " again once its shipper returns. Runs that have started still wait for it.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  cutwatch forget rack2-04",
      "  cutwatch forget --away && cutwatch start nightly-42"
    })
final class ForgetCommand implements Callable<Integer> {
  @Parameters(paramLabel = "HOST", description = "As `status` names it.")
  List<String> hosts = new ArrayList<>();

  @Option(
      names = "--away",
      description = "Every host of the project whose shipper is not connected.")
  boolean away;

  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    if (away != hosts.isEmpty()) {
      throw new BadInputException("give either hosts or --away");
    }
    try (Debugger debugger = cluster.connect()) {
      List<RunInfo> runs = debugger.runs();
      List<String> gone =
          away
              ? hostsAway(debugger, cluster)
              : hosts.stream()
                  .map(host -> Projects.hostName(cluster.project(), host))
                  .distinct()
                  .toList();
      for (String host : gone) {
        debugger.forgetHost(host);
        Terminal.printLine(host);
      }
      for (RunInfo run : runs) {
        if (gone.stream().anyMatch(run.awaitedHosts()::contains)) {
          Terminal.tell(
              "run "
                  + run.name()
                  + " had started, so it still waits: start the shipper again, or use"
                  + " `cutwatch abandon RUN --host NAME`");
        }
      }
    }
    return ExitStatus.OK;
  }

  static List<String> hostsAway(Debugger debugger, ClusterOptions cluster) {
    return debugger.status().hosts().stream()
        .filter(host -> !host.connected() && cluster.owns(host.project()))
        .map(Status.Host::name)
        .toList();
  }
}
