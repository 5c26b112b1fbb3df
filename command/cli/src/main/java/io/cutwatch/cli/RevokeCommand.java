package io.cutwatch.cli;

import io.cutwatch.api.Debugger;
import io.cutwatch.cli.options.ClusterOptions;
import io.cutwatch.launch.ExitStatus;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    description = "Make an issued credential count no more, at once and for good.",
    footerHeading = "%nExample:%n",
    footer = "  cutwatch revoke 3f9c01d27a64be58")
final class RevokeCommand implements Callable<Integer> {
  @Parameters(paramLabel = "ID", description = "As `cutwatch credential` printed it.")
  String id;

  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    try (Debugger debugger = cluster.connect()) {
      debugger.revoke(id);
    }
    return ExitStatus.OK;
  }
}
