package io.cutwatch.cli;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.RunInfo;
import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.options.ClusterOptions;
import io.cutwatch.cli.options.NameConverter;
import io.cutwatch.cli.options.SinceOption;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.report.Table;
import io.cutwatch.report.Units;
import io.cutwatch.watch.RosterCheck;
import io.cutwatch.watch.Watch;
import io.cutwatch.watch.WatchesFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Add, list, re-arm or remove a run's watches.",
    subcommands = {
      WatchCommand.Add.class,
      WatchCommand.ListAll.class,
      WatchCommand.Rearm.class,
      WatchCommand.Remove.class
    })
final class WatchCommand {
  @Command(
      name = "add",
      description = "Add watches, at any time. Each covers the run from its start.",
      footerHeading = "%nExamples:%n",
      footer = {
        "  cutwatch watch add nightly-41 --watches watches.yaml",
        "  cutwatch watch add nightly-41 two-leaders 'leader@$a AND leader@$b'"
      })
  static final class Add implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "RUN", converter = NameConverter.class)
    String run;

    @Parameters(index = "1", arity = "0..1", paramLabel = "NAME")
    @Nullable String name;

    @Parameters(index = "2", arity = "0..1", paramLabel = "CONDITION")
    @Nullable String condition;

    @Option(names = "--watches", paramLabel = "FILE", description = "Add all of these, or none.")
    @Nullable Path file;

    @Mixin SinceOption since;
    @Mixin ClusterOptions cluster;

    @Override
    public Integer call() throws IOException {
      List<Watch> watches = watches();
      try (Debugger debugger = cluster.connect()) {
        // The cluster checks the roster too, but only this side knows the file and the line.
        for (RunInfo info : debugger.runs()) {
          if (info.name().equals(run) && info.roster() != null) {
            var roster = new RosterCheck(info.roster());
            watches.forEach(watch -> watch.checkRoster(roster));
            if (info.finished() && info.awaitedHosts().isEmpty()) {
              List<String> processes = SeenRoster.processes(debugger, run, info.roster());
              watches.forEach(watch -> watch.checkCounts(processes));
            }
          }
        }
        debugger.addWatches(run, since.applyTo(watches));
      }
      return ExitStatus.OK;
    }

    private List<Watch> watches() {
      if (file != null && name == null) {
        return WatchesFile.read(file);
      }
      if (file == null && name != null && condition != null) {
        return List.of(Watch.parse(name, condition, "the command line"));
      }
      throw new BadInputException("give either --watches FILE, or a name and a condition");
    }
  }

  @Command(name = "list", description = "List a run's watches.")
  static final class ListAll implements Callable<Integer> {
    @Parameters(paramLabel = "RUN", converter = NameConverter.class)
    String run;

    @Option(names = "--json", description = "Print JSON.")
    boolean json;

    @Mixin ClusterOptions cluster;

    @Override
    public Integer call() throws IOException {
      try (Debugger debugger = cluster.connect()) {
        List<WatchSpec> watches = debugger.watches(run);
        if (json) {
          Terminal.printJson(Map.of("watches", watches));
          return ExitStatus.OK;
        }
        Table table = new Table("watch", "since", "condition");
        for (WatchSpec watch : watches) {
          Long since = watch.sinceMicros();
          table.add(watch.name(), since == null ? "" : Units.time(since), watch.condition());
        }
        System.out.print(watches.isEmpty() ? "No watches.\n" : table.text(""));
      }
      return ExitStatus.OK;
    }
  }

  @Command(
      name = "rearm",
      description = "Look for a watch's next match from now, or --since. Its detections stay.",
      footerHeading = "%nExample:%n",
      footer = "  cutwatch watch rearm nightly-41 split-brain")
  static final class Rearm implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "RUN", converter = NameConverter.class)
    String run;

    @Parameters(index = "1", paramLabel = "NAME", converter = NameConverter.class)
    String name;

    @Mixin SinceOption since;
    @Mixin ClusterOptions cluster;

    @Override
    public Integer call() throws IOException {
      Long micros = since.micros();
      try (Debugger debugger = cluster.connect()) {
        debugger.rearmWatch(run, name, micros);
      }
      Terminal.tell("re-armed from " + (micros == null ? "now" : Units.time(micros)));
      return ExitStatus.OK;
    }
  }

  @Command(name = "remove", description = "Stop checking a watch, and drop it from reports.")
  static final class Remove implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "RUN", converter = NameConverter.class)
    String run;

    @Parameters(index = "1", paramLabel = "NAME", converter = NameConverter.class)
    String name;

    @Mixin ClusterOptions cluster;

    @Override
    public Integer call() throws IOException {
      try (Debugger debugger = cluster.connect()) {
        debugger.removeWatch(run, name);
      }
      return ExitStatus.OK;
    }
  }
}
