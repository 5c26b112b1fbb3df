package io.cutwatch.cli;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.Status;
import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.options.ClusterOptions;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.report.StatusText;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = "Show the health of nodes and hosts, and how far behind each watch is.",
    footerHeading = "%nExample:%n",
    footer = "  cutwatch status --cluster 127.0.0.1:7400")
final class StatusCommand implements Callable<Integer> {
  @Option(names = "--json", description = "Print JSON, with every host and process.")
  boolean json;

  @Option(names = "--check", description = "Exit with 3 if anything needs attention.")
  boolean check;

  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    try (Debugger debugger = cluster.connect()) {
      Status status = debugger.status();
      if (json) {
        Terminal.printJson(status);
      } else {
        System.out.print(StatusText.of(status));
      }
      return check && !status.concerns().isEmpty() ? ExitStatus.INCOMPLETE : ExitStatus.OK;
    }
  }
}
