package io.cutwatch.cli;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.Reported;
import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.options.ClusterOptions;
import io.cutwatch.cli.options.NameConverter;
import io.cutwatch.launch.ExitStatus;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    description =
        "Print the vector clock of one interval of a detection, as JSON. A report shows only the"
            + " join of the clocks of a cut of over 1,000 processes.",
    footerHeading = "%nExample:%n",
    footer = "  cutwatch clock nightly-41 17 worker-7")
final class ClockCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "RUN", converter = NameConverter.class)
  String run;

  @Parameters(index = "1", paramLabel = "DETECTION", description = "Its number.")
  long number;

  @Parameters(index = "2", paramLabel = "PROCESS", converter = NameConverter.class)
  String process;

  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    try (Debugger debugger = cluster.connect()) {
      Reported detection = Proofs.detection(debugger, run, number);
      Terminal.printJson(new Proofs(debugger, run).clock(detection, process));
    }
    return ExitStatus.OK;
  }
}
