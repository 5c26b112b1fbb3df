package io.cutwatch.cli;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.Reported;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.cli.console.FirstDetection;
import io.cutwatch.cli.console.LiveDetections;
import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.console.VerdictWait;
import io.cutwatch.cli.console.WaitEnd;
import io.cutwatch.cli.options.AgentOption;
import io.cutwatch.cli.options.ClockToleranceOption;
import io.cutwatch.cli.options.PortConverter;
import io.cutwatch.cli.options.ReportOptions;
import io.cutwatch.cli.options.RosterOptions;
import io.cutwatch.cli.options.StampsOption;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.RunEnding;
import io.cutwatch.model.RunError;
import io.cutwatch.node.EmbeddedNode;
import io.cutwatch.probe.ProbeBuilder;
import io.cutwatch.report.TextReport;
import io.cutwatch.server.http.EmbeddedServer;
import io.cutwatch.server.rocksdb.DiskTable;
import io.cutwatch.watch.RosterCheck;
import io.cutwatch.watch.Watch;
import io.cutwatch.watch.WatchesFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    description =
        "Run a program on this machine under an embedded node, report on it, and exit with the"
            + " verdicts' status, or 5 if the program failed and nothing was detected."
            + " After a signal it never exits with 0.",
    showEndOfOptionsDelimiterInUsageHelp = true,
    footerHeading = "%nExamples:%n",
    footer = {
      "  cutwatch run --watches watches.yaml -- ./start-my-service.sh",
      "  cutwatch run --watches watches.yaml --stop-at-first --junit out.xml -- mvn test"
    })
final class RunCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration WAIT_AFTER_SIGNAL = Duration.ofSeconds(20);
  private static final int MAX_ANNOUNCED = 10;

  @Option(names = "--watches", required = true, paramLabel = "FILE", description = "The watches.")
  Path watchesFile;

  @Parameters(
      arity = "1..*",
      paramLabel = "COMMAND",
      description = "The program. Every process that it starts must end before it does.")
  List<String> command;

  @Option(
      names = "--serve",
      paramLabel = "PORT",
      converter = PortConverter.class,
      description = "Serve the live page meanwhile, read-only, on this port of loopback.")
  @Nullable Integer pagePort;

  @Option(
      names = "--export",
      paramLabel = "FILE",
      description = "Keep the run in this file, for `cutwatch open`.")
  @Nullable Path exportFile;

  @Spec CommandSpec spec;
  @Mixin AgentOption agent;
  @Mixin RosterOptions rosterOptions;
  @Mixin StampsOption stamps;
  @Mixin ClockToleranceOption clockTolerance;
  @Mixin ReportOptions report;

  private volatile @Nullable Instant signalledAt;

  @Override
  public Integer call() throws IOException, InterruptedException {
    report.validate();
    ExportCommand.requireWritable(spec.findOption("--export"));
    List<Watch> watches = WatchesFile.read(watchesFile);
    agent.checkRules();
    List<String> roster = rosterOptions.roster();
    if (roster != null) {
      var members = new RosterCheck(roster);
      watches.forEach(watch -> watch.checkRoster(members));
    }
    Lifetime.onSignal(() -> signalledAt = Instant.now());
    String run = UniqueName.startingWith("run");
    try (ScratchDirectory scratch = new ScratchDirectory();
        EmbeddedNode node =
            EmbeddedNode.shipping(
                scratch.resolve("node"), scratch.resolve("spool"), run, DiskTable::spillingLedger);
        EmbeddedServer unused = pagePort == null ? null : servePage(node, pagePort)) {
      node.startRun(
          run,
          new RunStart(roster, List.of(), watches.stream().map(Watch::spec).toList())
              .tolerating(clockTolerance.duration));
      OptionalInt programStatus = watchProgram(node, run, scratch.resolve("spool"));
      return finish(
          node, run, roster, watches, programStatus, ending -> node.recordEnding(run, ending));
    }
  }

  /** Reports on a run whose program has ended, and returns the exit status. */
  int finish(
      Debugger node,
      String run,
      @Nullable List<String> roster,
      List<Watch> watches,
      OptionalInt programStatus,
      Consumer<RunEnding> recorder)
      throws IOException {
    node.finishRun(run, RunFinish.of(roster));
    List<RunError> errors = new ArrayList<>();
    WaitEnd end = awaitVerdicts(node, run);
    if (end.settled() && roster != null) {
      errors.addAll(refuseMisfits(node, run, roster, watches));
    } else if (end.settled()) {
      // The processes that appeared are taken as the roster.
      List<String> seen = SeenRoster.of(node, run).orElse(null);
      if (seen != null && !stopsEarly(node, run)) {
        errors.addAll(refuseMisfits(node, run, seen, watches));
        node.finishRun(run, RunFinish.of(seen));
        end = awaitVerdicts(node, run);
      }
    }
    String failure = failure(programStatus.orElse(0));
    if (failure != null) {
      errors.add(0, new RunError(RunError.PROGRAM, failure));
    }
    recorder.accept(new RunEnding(errors, signalledAt != null || programStatus.isEmpty()));
    int status = new ReportWriter(report, node, run, null).after(end).print();
    if (exportFile != null) {
      if (end.failed() || awaitVerdictsForExport(node, run).failed()) {
        Terminal.tell(exportFile + " is not written, since it might lack a part of the run");
        return ExitStatus.FAILED;
      }
      ExportCommand.write(node, run, exportFile);
    }
    if (errors.isEmpty() && status != ExitStatus.DETECTED && signalledAt != null) {
      Terminal.tell("the run was cut short, so its verdicts cover only a part of the program");
      status = ExitStatus.INCOMPLETE;
    }
    return end.exitStatus(status);
  }

  private static EmbeddedServer servePage(EmbeddedNode node, int port) {
    var server = new EmbeddedServer(node, port, /* readOnly= */ true);
    Terminal.tell("the live page is at http://" + server.address() + "/");
    return server;
  }

  /** The report may have stopped at the first detection, but the file is of the whole run. */
  private WaitEnd awaitVerdictsForExport(Debugger node, String run) {
    return VerdictWait.await(node, run, VerdictWait.FOR_EVER, this::hasWaitedAfterSignal);
  }

  /**
   * Nothing tells who sent a signal, and a failing script's own {@code kill 0} reaches this process
   * too. So any signal but Ctrl-C counts as a failure.
   */
  private @Nullable String failure(int programStatus) {
    if (signalledAt != null) {
      return Lifetime.isEndingOfCtrlC() ? null : "SIGTERM or SIGHUP cut the run short";
    }
    return programStatus == 0 ? null : exitedWith(programStatus);
  }

  private static String exitedWith(int status) {
    return "the program exited with status " + status;
  }

  /** Returns the program's exit status, or none if it had to be stopped. */
  private OptionalInt watchProgram(Debugger node, String run, Path spool)
      throws IOException, InterruptedException {
    Map<String, String> environment = new HashMap<>(agent.environment());
    environment.put(ProbeBuilder.RUN_VARIABLE, run);
    environment.put(ProbeBuilder.SPOOL_VARIABLE, spool.toString());
    if (stamps.kind != null) {
      environment.put(ProbeBuilder.STAMPS_VARIABLE, stamps.kind.toString());
    }
    try (LiveDetections live =
            new LiveDetections(node, run, 0, report.stopAtFirst, this::announce);
        Program program = new Program(command, environment, report.json)) {
      while (signalledAt == null && !live.hasEnded()) {
        OptionalInt status = program.awaitExit(POLL);
        if (status.isPresent()) {
          if (status.getAsInt() != 0) {
            Terminal.tell(exitedWith(status.getAsInt()));
          }
          return status;
        }
      }
      Terminal.tell("stopping the program");
      return OptionalInt.empty();
    }
  }

  private void announce(Reported reported) {
    if (reported.sequence() <= MAX_ANNOUNCED) {
      System.err.print("cutwatch: " + TextReport.of(reported));
    } else if (reported.sequence() == MAX_ANNOUNCED + 1) {
      Terminal.tell("further detections are left for the report");
    }
  }

  /** A watch that does not fit the processes is refused alone, so the others keep their answers. */
  private static List<RunError> refuseMisfits(
      Debugger node, String run, List<String> roster, List<Watch> watches) {
    List<RunError> refused = new ArrayList<>();
    var members = new RosterCheck(roster);
    List<String> processes = SeenRoster.processes(node, run, roster);
    for (Watch watch : watches) {
      try {
        watch.checkRoster(members);
        watch.checkCounts(processes);
      } catch (BadInputException e) {
        Terminal.tell(String.valueOf(e.getMessage()));
        node.removeWatch(run, watch.spec().name());
        refused.add(new RunError(watch.spec().name(), String.valueOf(e.getMessage())));
      }
    }
    return refused;
  }

  private WaitEnd awaitVerdicts(Debugger node, String run) {
    return VerdictWait.await(node, run, VerdictWait.FOR_EVER, () -> stopsEarly(node, run));
  }

  private boolean hasWaitedAfterSignal() {
    Instant signalled = signalledAt;
    return signalled != null && Instant.now().isAfter(signalled.plus(WAIT_AFTER_SIGNAL));
  }

  private boolean stopsEarly(Debugger node, String run) {
    return hasWaitedAfterSignal() || (report.stopAtFirst && FirstDetection.exists(node, run, null));
  }
}
