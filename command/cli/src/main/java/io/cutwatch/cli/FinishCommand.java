package io.cutwatch.cli;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.RunFinish;
import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.options.ClusterOptions;
import io.cutwatch.cli.options.HostsOption;
import io.cutwatch.cli.options.NameConverter;
import io.cutwatch.cli.options.RosterOptions;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.model.BadInputException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Say that a run's application has ended, so that its verdicts can be final.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  cutwatch finish nightly-41",
      "  cutwatch finish nightly-41 --roster-file processes.txt",
      "  cutwatch finish nightly-41 --roster-seen"
    })
final class FinishCommand implements Callable<Integer> {
  @Parameters(paramLabel = "RUN", converter = NameConverter.class)
  String run;

  @Option(
      names = "--roster-seen",
      description =
          "Wait for every host's list of histories, and take their processes as the roster. A"
              + " process that never started then goes unnoticed.")
  boolean rosterSeen;

  @Mixin RosterOptions rosterOptions;
  @Mixin HostsOption hosts;
  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    List<String> roster = rosterOptions.roster();
    if (rosterSeen && roster != null) {
      throw new BadInputException("give either a roster or --roster-seen");
    }
    try (Debugger debugger = cluster.connect()) {
      debugger.finishRun(run, new RunFinish(roster, hosts.names));
      if (rosterSeen) {
        if (SeenRoster.awaitLists(debugger, run).failed()) {
          return ExitStatus.FAILED;
        }
        SeenRoster.of(debugger, run).ifPresent(seen -> debugger.finishRun(run, RunFinish.of(seen)));
      }
      boolean hasRoster =
          debugger.runs().stream()
              .anyMatch(info -> info.name().equals(run) && info.roster() != null);
      Terminal.tell(
          hasRoster
              ? "finished; `cutwatch report` gives the verdicts"
              : "finished, but never-held and ALL need a roster: finish again with --roster"
                  + (rosterSeen ? "" : " or --roster-seen"));
    }
    return ExitStatus.OK;
  }
}
