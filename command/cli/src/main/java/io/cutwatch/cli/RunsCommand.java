package io.cutwatch.cli;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.DebuggerException;
import io.cutwatch.api.Prelude;
import io.cutwatch.api.RunInfo;
import io.cutwatch.api.StoredHistory;
import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.options.ClusterOptions;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Projects;
import io.cutwatch.report.Table;
import io.cutwatch.report.Units;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = "List a cluster's runs, with their dates and sizes.",
    footerHeading = "%nExample:%n",
    footer = "  cutwatch runs --cluster 127.0.0.1:7400 --json")
final class RunsCommand implements Callable<Integer> {
  @Option(names = "--json", description = "Print JSON.")
  boolean json;

  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    try (Debugger debugger = cluster.connect()) {
      List<RunInfo> runs = debugger.runs().stream().map(run -> measured(run, debugger)).toList();
      if (json) {
        Terminal.printJson(Map.of("runs", runs));
      } else {
        System.out.print(runs.isEmpty() ? "No runs.\n" : table(runs).text(""));
      }
    }
    return ExitStatus.OK;
  }

  /** Only the stores know the size of a run that is growing or has been trimmed. */
  private static RunInfo measured(RunInfo run, Debugger debugger) {
    if (run.historyBytes() != null) {
      return run;
    }
    try {
      long trimmed = debugger.preludes(run.name()).stream().mapToLong(Prelude::trimmedBytes).sum();
      long all = debugger.histories(run.name()).stream().mapToLong(StoredHistory::length).sum();
      return run.withHistoryBytes(Math.max(0, all - trimmed));
    } catch (BadInputException | DebuggerException deletedOrUnknown) {
      return run;
    }
  }

  private static Table table(List<RunInfo> runs) {
    Table table =
        new Table(
            "run",
            "project",
            "state",
            "started",
            "finished",
            "history",
            "roster",
            "watches",
            "detections");
    for (RunInfo run : runs) {
      table.add(
          run.name(),
          Projects.noneIfNull(run.project()),
          run.finished() ? "finished" : "running",
          Units.date(run.startedMicros()),
          run.finishedMicros() == null ? "" : Units.date(run.finishedMicros()),
          run.historyBytes() == null ? "" : Units.bytes(run.historyBytes()),
          run.roster() == null ? "not given" : Units.count(run.roster().size(), "process"),
          Units.number(run.watches()),
          Units.number(run.detections() - run.removedDetections()));
    }
    return table;
  }
}
