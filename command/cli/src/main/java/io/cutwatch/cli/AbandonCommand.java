package io.cutwatch.cli;

import io.cutwatch.api.Abandon;
import io.cutwatch.api.Debugger;
import io.cutwatch.cli.options.ClusterOptions;
import io.cutwatch.cli.options.NameConverter;
import io.cutwatch.launch.ExitStatus;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description =
        "Declare that history will never arrive. This is final: checking goes on past the gap, and"
            + " no watch of the run can end never-held.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  cutwatch abandon nightly-41 --process worker-7",
      "  cutwatch abandon nightly-41 --host rack2-04"
    })
final class AbandonCommand implements Callable<Integer> {
  @Parameters(paramLabel = "RUN", converter = NameConverter.class)
  String run;

  @ArgGroup(multiplicity = "1")
  Target target;

  @Mixin ClusterOptions cluster;

  static final class Target {
    @Option(
        names = "--history",
        paramLabel = "ID",
        description = "The rest of one history, by the id that a gap shows.")
    @Nullable String history;

    @Option(
        names = "--process",
        converter = NameConverter.class,
        paramLabel = "NAME",
        description = "The rest of a process's histories, or a process that never appeared.")
    @Nullable String process;

    @Option(
        names = "--host",
        paramLabel = "NAME",
        description = "A host that will never list its histories.")
    @Nullable String host;

    Abandon asAbandon() {
      if (history != null) {
        return new Abandon(Abandon.Kind.HISTORY, history);
      }
      return process != null
          ? new Abandon(Abandon.Kind.PROCESS, process)
          : new Abandon(Abandon.Kind.HOST, Objects.requireNonNull(host));
    }
  }

  @Override
  public Integer call() throws IOException {
    try (Debugger debugger = cluster.connect()) {
      debugger.abandon(run, target.asAbandon());
    }
    return ExitStatus.OK;
  }
}
