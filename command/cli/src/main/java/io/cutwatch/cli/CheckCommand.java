package io.cutwatch.cli;

import io.cutwatch.api.ClusterClient;
import io.cutwatch.api.Debugger;
import io.cutwatch.api.DebuggerException;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.StoredHistory;
import io.cutwatch.cli.console.Progress;
import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.console.VerdictWait;
import io.cutwatch.cli.console.WaitEnd;
import io.cutwatch.cli.options.CredentialOption;
import io.cutwatch.cli.options.LogOptions;
import io.cutwatch.cli.options.NameConverter;
import io.cutwatch.cli.options.PatienceOption;
import io.cutwatch.cli.options.ProjectOption;
import io.cutwatch.cli.options.ReportOptions;
import io.cutwatch.cli.options.SinceOption;
import io.cutwatch.cli.options.StampsOption;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.EmbeddedNode;
import io.cutwatch.probe.StampKind;
import io.cutwatch.report.Units;
import io.cutwatch.server.rocksdb.DiskTable;
import io.cutwatch.shipper.RecordedHistory;
import io.cutwatch.shipper.Shipper;
import io.cutwatch.trace.OtherFormats;
import io.cutwatch.trace.PlayedHistory;
import io.cutwatch.trace.Trace;
import io.cutwatch.trace.TracePlayer;
import io.cutwatch.watch.InputFiles;
import io.cutwatch.watch.Watch;
import io.cutwatch.watch.WatchesFile;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import io.cutwatch.wire.HostId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Check a trace or a ShiViz log: play it through the probe and the checkers.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  cutwatch check trace.jsonl --watches watches.yaml",
      "  cutwatch check trace.jsonl --watches watches.yaml --json --stamps vector",
      "  cutwatch check *-Log.txt --flags flags.yaml --watches watches.yaml",
      "  zcat trace.jsonl.gz | cutwatch check - --watches watches.yaml --junit out.xml"
    })
final class CheckCommand implements Callable<Integer> {
  private static final long POLL_MS = 20;

  @Parameters(
      arity = "1..*",
      paramLabel = "TRACE",
      description = "JSON Lines or, with --flags, the files of a log. - is standard input.")
  List<Path> files;

  @ArgGroup(exclusive = false, heading = "%nFor a ShiViz or GoVector log:%n")
  @Nullable LogOptions log;

  @Option(names = "--watches", required = true, paramLabel = "FILE", description = "The watches.")
  Path watchesFile;

  @Option(
      names = "--cluster",
      paramLabel = "HOST:PORT[,...]",
      description = "Check on these running nodes, which keep the run. Default: an embedded node.")
  @Nullable String nodes;

  @Option(
      names = "--run",
      converter = NameConverter.class,
      paramLabel = "NAME",
      description = "The run's name. Default: a new one that starts with `check`.")
  @Nullable String runName;

  @Mixin StampsOption stamps;
  @Mixin SinceOption since;
  @Mixin ReportOptions report;
  @Mixin CredentialOption credential;
  @Mixin ProjectOption projectOption;
  @Mixin PatienceOption patience;

  @Override
  public Integer call() throws IOException, InterruptedException {
    report.validate();
    List<Address> cluster = nodes == null ? null : Address.parseList(nodes);
    String run =
        runName != null ? runName : cluster == null ? "check" : UniqueName.startingWith("check");
    Played played = play(run);
    return cluster == null ? checkEmbedded(run, played) : checkOn(cluster, run, played);
  }

  private record Played(
      List<String> roster, List<WatchSpec> watches, List<PlayedHistory> histories) {}

  private Played play(String run) throws IOException {
    List<Watch> watches = WatchesFile.read(watchesFile);
    List<WatchSpec> specs = since.applyTo(watches);
    Progress progress = new Progress();
    IntConsumer reading = line -> progress.update(() -> "reading line " + Units.number(line));
    Trace trace = read(watches, reading);
    List<PlayedHistory> histories =
        TracePlayer.play(
            trace,
            watches,
            run,
            stamps.kind == null ? StampKind.DEFAULT : stamps.kind,
            percent -> progress.update(() -> "playing the trace: " + percent + "%"));
    return new Played(trace.roster(), specs, histories);
  }

  private Trace read(List<Watch> watches, IntConsumer reading) throws IOException {
    try {
      return log == null
          ? readTrace(watches, reading)
          : log.read(files, watches, since.micros(), reading);
    } catch (BadInputException refusal) {
      throw OtherFormats.explain(files.get(0), refusal);
    }
  }

  private Trace readTrace(List<Watch> watches, IntConsumer reading) throws IOException {
    if (files.size() > 1) {
      throw new BadInputException("a trace is one file; the files of a ShiViz log need --flags");
    }
    Path traceFile = files.get(0);
    boolean piped = traceFile.toString().equals("-");
    String name = piped ? "standard input" : traceFile.toString();
    Trace trace = piped ? Trace.read(System.in, name, reading) : Trace.read(traceFile, reading);
    if (trace.roster().isEmpty()) {
      throw InputFiles.refusal(name, 1, "the trace is empty");
    }
    trace.checkWatches(watches);
    if (since.time != null) {
      trace.checkTimesForSince(watches);
    }
    return trace;
  }

  private int checkEmbedded(String run, Played played) throws IOException {
    try (ScratchDirectory scratch = new ScratchDirectory();
        EmbeddedNode node =
            EmbeddedNode.scripted(scratch.resolve("node"), DiskTable::spillingLedger)) {
      scratch.deleteOnExit();
      node.startRun(run, new RunStart(played.roster(), List.of(), played.watches()));
      for (PlayedHistory history : played.histories()) {
        byte[] bytes = history.bytes();
        node.append(run, history.id(), history.process(), bytes, 0, bytes.length, 0);
      }
      return finish(node, run);
    }
  }

  private int checkOn(List<Address> cluster, String run, Played played)
      throws IOException, InterruptedException {
    Credential secret = credential.load();
    String project = projectOption.name(secret);
    String host = UniqueName.startingWith(HostId.PLAYER);
    try (Debugger debugger = new ClusterClient(cluster, secret, patience.duration, project)) {
      debugger.startRun(run, RunStart.onlyOn(host, played.roster(), played.watches()));
      Terminal.tell("the cluster keeps this check as run " + run);
      List<Address> stores = cluster.stream().map(Address::store).toList();
      List<RecordedHistory> histories =
          played.histories().stream()
              .map(history -> new RecordedHistory(history.id(), history.process(), history.bytes()))
              .toList();
      Shipper shipper = Shipper.ofRecorded(host, project, stores, secret, run, histories);
      try (shipper) {
        awaitConfirmed(debugger, run, histories.stream().mapToLong(h -> h.bytes().length).sum());
        return finish(debugger, run);
      }
    }
  }

  /** A finish before this would let the cluster conclude with the rest of the trace as a gap. */
  private void awaitConfirmed(Debugger debugger, String run, long totalBytes)
      throws InterruptedException {
    Progress progress = new Progress();
    long confirmed = 0;
    long grewNanos = System.nanoTime();
    while (confirmed < totalBytes) {
      Thread.sleep(POLL_MS);
      long now = debugger.histories(run).stream().mapToLong(StoredHistory::length).sum();
      if (now > confirmed) {
        confirmed = now;
        grewNanos = System.nanoTime();
      } else if (patience.duration.minusNanos(System.nanoTime() - grewNanos).isNegative()) {
        throw new DebuggerException("the cluster is not storing the trace; see `cutwatch status`");
      }
      progress.update(() -> "sent " + Units.bytes(now) + " of " + Units.bytes(totalBytes));
    }
  }

  private int finish(Debugger debugger, String run) throws IOException {
    debugger.finishRun(run, RunFinish.of(null));
    WaitEnd end = VerdictWait.await(debugger, run, VerdictWait.FOR_EVER, report.stopAtFirst);
    return new ReportWriter(report, debugger, run, null).after(end).print();
  }
}
