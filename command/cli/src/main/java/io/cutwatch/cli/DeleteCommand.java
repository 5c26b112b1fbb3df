package io.cutwatch.cli;

import io.cutwatch.api.Debugger;
import io.cutwatch.cli.options.ClusterOptions;
import io.cutwatch.cli.options.NameConverter;
import io.cutwatch.launch.ExitStatus;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    description = "Delete a run with its histories and detections. Its name cannot be used again.",
    footerHeading = "%nExample:%n",
    footer = "  cutwatch delete nightly-41")
final class DeleteCommand implements Callable<Integer> {
  @Parameters(paramLabel = "RUN", converter = NameConverter.class)
  String run;

  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    try (Debugger debugger = cluster.connect()) {
      debugger.deleteRun(run);
    }
    return ExitStatus.OK;
  }
}
