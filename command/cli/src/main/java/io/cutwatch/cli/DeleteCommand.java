package io.cutwatch.cli;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.RunInfo;
import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.options.ClusterOptions;
import io.cutwatch.cli.options.NameConverter;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.model.BadInputException;
import io.cutwatch.report.Units;
import io.cutwatch.wire.Clock;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Delete a run with its histories and detections. Its name cannot be used again.",
    footerHeading = "%nExamples:%n",
    footer = {"  cutwatch delete nightly-41", "  cutwatch delete --older-than 30d --dry-run"})
final class DeleteCommand implements Callable<Integer> {
  @Parameters(paramLabel = "RUN", arity = "0..1", converter = NameConverter.class)
  @Nullable String run;

  @Option(
      names = "--older-than",
      paramLabel = "DURATION",
      description =
          "Delete the project's runs that finished longer ago than this, and print their names.")
  @Nullable Duration age;

  @Option(names = "--dry-run", description = "With --older-than, only print the names.")
  boolean dryRun;

  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    if ((run == null) == (age == null)) {
      throw new BadInputException("give either a run or --older-than");
    }
    if (dryRun && age == null) {
      throw new BadInputException("--dry-run needs --older-than");
    }
    try (Debugger debugger = cluster.connect()) {
      if (run != null) {
        debugger.deleteRun(run);
      } else if (age != null) {
        deleteOlderThan(age, debugger);
      }
    }
    return ExitStatus.OK;
  }

  private void deleteOlderThan(Duration limit, Debugger debugger) {
    long beforeMicros = Clock.SYSTEM.wallMicros() - TimeUnit.MICROSECONDS.convert(limit);
    List<RunInfo> old =
        debugger.runs().stream()
            .filter(info -> cluster.owns(info.project()))
            .filter(info -> info.finishedMicros() != null && info.finishedMicros() < beforeMicros)
            .toList();
    for (RunInfo info : old) {
      if (!dryRun) {
        debugger.deleteRun(info.name());
      }
      Terminal.printLine(info.name());
    }
    Terminal.tell((dryRun ? "would delete " : "deleted ") + Units.count(old.size(), "run"));
  }
}
