package io.cutwatch.cli;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.DebuggerException;
import io.cutwatch.api.RunStart;
import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.options.ClockToleranceOption;
import io.cutwatch.cli.options.ClusterOptions;
import io.cutwatch.cli.options.HostsOption;
import io.cutwatch.cli.options.NameConverter;
import io.cutwatch.cli.options.RosterOptions;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Projects;
import io.cutwatch.watch.RosterCheck;
import io.cutwatch.watch.Watch;
import io.cutwatch.watch.WatchesFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Start a run on a cluster.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  cutwatch start nightly-41 --watches watches.yaml --roster a,b,coordinator",
      "  CUTWATCH_RUN=nightly-41 ./start-my-service.sh",
      "  CUTWATCH_RUN=$(cutwatch start nightly --unique --watches watches.yaml)"
    })
final class StartCommand implements Callable<Integer> {
  @Parameters(
      arity = "0..1",
      paramLabel = "RUN",
      converter = NameConverter.class,
      description =
          "A name that no run of the cluster has ever had. Default: a new one, which is printed.")
  @Nullable String name;

  @Option(
      names = "--unique",
      description =
          "Add a random ending to the name, and print the whole, so that a job can be retried.")
  boolean unique;

  @Option(names = "--watches", paramLabel = "FILE", description = "Its first watches.")
  @Nullable Path watchesFile;

  @Option(
      names = "--spread",
      paramLabel = "N",
      description =
          "Divide its watches and keys into N shares, each checked on two nodes."
              + " By default it starts as one. Any share is split if it is overloaded.")
  int spread;

  @Option(
      names = "--retain",
      paramLabel = "DURATION",
      description =
          "Trim history that is older than this, such as 60m, and that no watch still needs."
              + " By default nothing is trimmed.")
  @Nullable Duration retention;

  @Option(
      names = "--delay-budget",
      paramLabel = "DURATION",
      description =
          "How soon 99 detections in 100 should come, from 20ms to 200ms. Less takes more CPU."
              + " Default: 100ms.")
  @Nullable Duration delayBudget;

  @Option(
      names = "--only-these-hosts",
      description = "Wait for no host but those of --hosts. Run no process on another.")
  boolean onlyTheseHosts;

  @Mixin RosterOptions rosterOptions;
  @Mixin HostsOption hosts;
  @Mixin ClockToleranceOption clockTolerance;

  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    if (onlyTheseHosts && hosts.names.isEmpty()) {
      throw new BadInputException("--only-these-hosts needs --hosts");
    }
    List<Watch> watches = watchesFile == null ? List.of() : WatchesFile.read(watchesFile);
    String run =
        name != null && !unique ? name : UniqueName.startingWith(name == null ? "run" : name);
    List<String> roster = rosterOptions.roster();
    if (roster != null) {
      var members = new RosterCheck(roster);
      watches.forEach(watch -> watch.checkRoster(members));
    }
    try (Debugger debugger = cluster.connect()) {
      debugger.startRun(
          run,
          new RunStart(
                  roster, hosts.names, watches.stream().map(Watch::spec).toList(), onlyTheseHosts)
              .retaining(retention)
              .tolerating(clockTolerance.duration)
              .detectingWithin(delayBudget)
              .withSpread(spread));
      mentionHostsAway(debugger);
    }
    if (!run.equals(name)) {
      System.out.println(run);
    }
    Terminal.tell("started; give each process CUTWATCH_RUN=" + run);
    return ExitStatus.OK;
  }

  /** It is better to learn of them now than at the end of a long run. */
  private void mentionHostsAway(Debugger debugger) {
    try {
      List<String> away =
          ForgetCommand.hostsAway(debugger, cluster).stream().filter(this::takesPart).toList();
      if (!away.isEmpty()) {
        Terminal.tell(
            "the run will wait for the shipper of "
                + away.get(0)
                + (away.size() == 1 ? "" : " and " + (away.size() - 1) + " more")
                + ", which is away. For a host that is gone, `cutwatch forget` it and start a new"
                + " run");
      }
    } catch (DebuggerException e) {
      Terminal.tell("cannot tell whether every shipper is connected: " + e.getMessage());
    }
  }

  private boolean takesPart(String host) {
    return !onlyTheseHosts
        || hosts.names.stream()
            .anyMatch(named -> Projects.hostName(cluster.project(), named).equals(host));
  }
}
