package io.cutwatch.node.requests;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.api.Abandon;
import io.cutwatch.api.Debugger;
import io.cutwatch.api.Explanation;
import io.cutwatch.api.Headline;
import io.cutwatch.api.Incidents;
import io.cutwatch.api.OrderedDelivery;
import io.cutwatch.api.Prelude;
import io.cutwatch.api.Recheck;
import io.cutwatch.api.Report;
import io.cutwatch.api.Reported;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunInfo;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Shortage;
import io.cutwatch.api.Slices;
import io.cutwatch.api.Status;
import io.cutwatch.api.StoredHistory;
import io.cutwatch.api.Subscription;
import io.cutwatch.api.Timing;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.DetectionExtent;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.RecordedDetection;
import io.cutwatch.ledger.Refusals;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.model.Act;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.DelayBudget;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.Projects;
import io.cutwatch.model.Spread;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.exports.ExportWriter;
import io.cutwatch.node.incidents.IncidentCache;
import io.cutwatch.node.peers.HistoryCensus;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.node.peers.Question;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.os.Daemons;
import io.cutwatch.verify.FinalOverlaps;
import io.cutwatch.watch.Names;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Clock;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The debugger, as one node serves it. Every answer waits until the node's ledger has caught up.
 */
public class LocalDebugger implements Debugger {
  private static final System.Logger LOG = System.getLogger(LocalDebugger.class.getName());
  private static final Duration READ_PATIENCE = Duration.ofSeconds(2);
  private static final Duration LONGEST_CATCH_UP = Duration.ofMinutes(1);
  private static final Duration WRITE_PATIENCE = Duration.ofSeconds(5);
  private static final Duration WAIT_SLICE = Duration.ofMillis(500);
  public static final int STREAM_PAGE = 500;
  private static final int RECHECKS_PAGE = 200;

  /** A node reads this much history well within the time that a client waits for a report. */
  private static final int OVERLAPS_MEBIBYTES = 128;

  /** What requests are served from. */
  public record Parts(
      Ledger ledger, LedgerChanges changes, Peers peers, BiConsumer<UUID, Address> removeMember) {}

  private final Parts parts;
  private final Ledger ledger;
  private final Peers peers;
  private final Reports reports;
  private final Leaves leaves;
  private final WatchRequests watchRequests;
  private final IncidentCache incidents;
  private final VanishedRuns vanished;
  private final Supplier<UUID> requestIds;
  private final String project;
  private final @Nullable Act act;

  public LocalDebugger(Parts parts, Supplier<UUID> requestIds) {
    this(parts, requestIds, Projects.NONE, null, null);
  }

  private LocalDebugger(
      Parts parts,
      Supplier<UUID> requestIds,
      String project,
      @Nullable Act act,
      @Nullable LocalDebugger shared) {
    this.act = act;
    this.project = project;
    this.parts = parts;
    this.requestIds = requestIds;
    ledger = parts.ledger();
    peers = parts.peers();
    leaves = new Leaves(ledger.view(), peers);
    reports = new Reports(ledger.view(), peers);
    watchRequests =
        shared != null
            ? shared.watchRequests
            : new WatchRequests(ledger.view(), this::caughtUp, this::commit);
    incidents = shared != null ? shared.incidents : new IncidentCache();
    vanished = shared != null ? shared.vanished : new VanishedRuns(ledger.view(), peers);
  }

  /** For one change that its client may send again, to this node or another. */
  public LocalDebugger forRequest(UUID id) {
    return new LocalDebugger(parts, () -> id, project, act, this);
  }

  /**
   * One that starts runs in a project, and lists only its runs and hosts. With none, it lists all.
   */
  public LocalDebugger inProject(String name) {
    return new LocalDebugger(parts, requestIds, name, act, this);
  }

  /** For one change that cannot be undone, which is then logged. */
  public LocalDebugger logging(Act entry) {
    return new LocalDebugger(parts, requestIds, project, entry, this);
  }

  private boolean lists(String other) {
    return Projects.covers(project, other);
  }

  @Override
  public void startRun(String run, RunStart start) {
    Inputs.checkRange("the spread", start.spread(), 0, Spread.MAX);
    List<String> roster = Inputs.roster(start.roster());
    List<WatchSpec> watches = Inputs.watches(start.watches());
    Long budget = start.delayBudgetMillis();
    watchRequests.start(
        requestIds.get(),
        new Command.StartRun(
            run,
            roster,
            start.hosts(),
            watches,
            Clock.SYSTEM.wallMicros(),
            start.onlyTheseHosts(),
            start.retainMillis(),
            clockTolerance(start.clockToleranceMicros()),
            project,
            budget == null ? null : DelayBudget.checked(budget)));
    if (start.spread() > 1) {
      Threads.await(ledger.submit(new Command.RaiseSpread(run, start.spread())), WRITE_PATIENCE);
    }
  }

  private static long clockTolerance(@Nullable Long micros) {
    if (micros != null && (micros < 0 || micros > TimeUnit.HOURS.toMicros(1))) {
      throw new BadInputException("the clock tolerance must be from 0 to 1h");
    }
    return micros == null ? Clocks.DEFAULT_TOLERANCE_MICROS : micros;
  }

  @Override
  public void finishRun(String run, RunFinish finish) {
    watchRequests.finish(requestIds.get(), run, finish);
  }

  @Override
  public List<RunInfo> runs() {
    return RunList.of(caughtUp(), this::lists, Map.of());
  }

  /** As {@link #runs}, but a run whose history no store has is as incomplete as in its report. */
  public List<RunInfo> runsAsStored() {
    return RunList.of(caughtUp(), this::lists, vanished.gaps());
  }

  @Override
  public void deleteRun(String run) {
    commit(new Command.DeleteRun(run));
  }

  @Override
  public void addWatches(String run, List<WatchSpec> watches) {
    watchRequests.add(requestIds.get(), run, watches);
  }

  @Override
  public List<WatchSpec> watches(String run) {
    return caughtUp().run(run).watches().stream().map(RunWatch::spec).toList();
  }

  @Override
  public void removeWatch(String run, String watch) {
    commit(new Command.RemoveWatches(run, List.of(Inputs.watchName(watch))));
  }

  @Override
  public void rearmWatch(String run, String watch, @Nullable Long sinceMicros) {
    String name = Inputs.watchName(watch);
    commitOnce(() -> watchRequests.rearming(run, name, sinceMicros));
  }

  @Override
  public void abandon(String run, Abandon what) {
    caughtUp().run(run);
    leaves.abandon(run, () -> commitOnce(() -> lossOf(run, what)), this::commitHarmless);
  }

  private Command lossOf(String run, Abandon what) {
    if (what.kind() == Abandon.Kind.HOST) {
      String host = Projects.hostName(ledger.view().run(run).project(), what.name());
      return new Command.AbandonHost(run, host, connectedSpools(host));
    }
    var known =
        new Losses(
            ledger.view().run(run),
            new HistoryHealth(ledger.view(), peers, run),
            reports.report(run));
    return new Command.LoseAll(
        run,
        what.kind() == Abandon.Kind.HISTORY
            ? known.ofHistory(what.name())
            : known.ofProcess(what.name()));
  }

  private List<Long> connectedSpools(String host) {
    Refusals.checkName("host", host);
    return HostSurvey.take(peers).connectedSpools(host);
  }

  @Override
  public Report report(String run, int detectionsPerWatch) {
    Report report = lazyReport(run, detectionsPerWatch, Integer.MAX_VALUE);
    return report.with(List.copyOf(report.watches()));
  }

  /** A report that reads a watch's detections whenever that watch is taken from its list. */
  public Report lazyReport(String run, int detectionsPerWatch, int gapsPerWatch) {
    Inputs.checkRange("the limit", detectionsPerWatch, 0, MAX_PAGE);
    caughtUp();
    Report bare = reports.report(run).withGapsUpTo(gapsPerWatch);
    var overlaps =
        new FinalOverlaps(this, run, OVERLAPS_MEBIBYTES, why -> LOG.log(Level.INFO, why));
    return reports.showing(
        bare, detectionsPerWatch, bare.finished() ? overlaps::settle : (watch, page) -> page);
  }

  @Override
  public List<Reported> detections(
      String run, @Nullable String watch, long afterSequence, int limit) {
    return Reports.reported(storedDetections(run, watch, afterSequence, limit));
  }

  /** The same page, with nothing decoded yet. */
  public List<RecordedDetection> storedDetections(
      String run, @Nullable String watch, long afterSequence, int limit) {
    Inputs.checkRange("the limit", limit, 1, MAX_PAGE);
    Inputs.checkRange("a sequence number", afterSequence, 0, Long.MAX_VALUE);
    caughtUp();
    return reports.page(run, watch == null ? null : Inputs.watchName(watch), afterSequence, limit);
  }

  @Override
  public Incidents incidents(String run, long afterSequence, int perWatch) {
    return incidents.incidents(caughtUp(), run, afterSequence, perWatch);
  }

  @Override
  public boolean awaitVerdicts(String run, Duration timeout) {
    long startNanos = System.nanoTime();
    // A caller with time to spare should not be turned away by one slow sync of the ledger.
    Duration patience = Collections.min(List.of(timeout, LONGEST_CATCH_UP));
    LedgerView view = caughtUp(Collections.max(List.of(patience, READ_PATIENCE)));
    Duration left = timeout.minusNanos(System.nanoTime() - startNanos);
    return Slices.await(
        left.isNegative() ? Duration.ZERO : left,
        WAIT_SLICE,
        slice -> {
          boolean settled =
              parts.changes().await(run, () -> Reports.isSettled(view.run(run)), slice);
          if (!settled) {
            failIfHopeless(run);
          }
          return settled;
        });
  }

  /** Throws if waiting for the run's verdicts is of no use. */
  protected void failIfHopeless(String run) {
    FailedCheckers.throwIfNoneIsLeft(ledger.view().run(run), peers);
  }

  @Override
  public Subscription follow(String run, long afterSequence, Consumer<Reported> subscriber) {
    var delivery = new OrderedDelivery(afterSequence, subscriber);
    Runnable feed =
        () -> {
          try {
            while (!delivery.ended().isDone()) {
              if (awaitDetections(run, delivery.lastSequence(), WAIT_SLICE)) {
                Reports.reported(nextDetections(run, delivery.lastSequence()))
                    .forEach(delivery::offer);
              }
            }
          } catch (UnavailableException stopped) {
            delivery.close();
          } catch (RuntimeException e) {
            delivery.fail(e);
          }
        };
    Daemons.start("subscription", feed);
    return delivery;
  }

  /** Waits until this node has a later detection. Returns false if the time ran out. */
  public boolean awaitDetections(String run, long afterSequence, Duration timeout) {
    Inputs.checkRange("a sequence number", afterSequence, 0, Long.MAX_VALUE);
    return parts.changes().await(run, () -> extent(run).count() > afterSequence, timeout);
  }

  /**
   * The next detections of a stream. A node that is behind has only a part of the same sequence, so
   * it need not catch up first.
   */
  public List<RecordedDetection> nextDetections(String run, long afterSequence) {
    return reports.page(run, null, afterSequence, STREAM_PAGE);
  }

  /** As this node has it, which catches up only if it does not know the run. */
  public DetectionExtent extent(String run) {
    return (ledger.view().factsVersion(run) > 0 ? ledger.view() : caughtUp()).extent(run);
  }

  @Override
  public Explanation explainDetection(String run, long sequence, List<String> processes) {
    return explain(new Question(run, null, sequence, processes));
  }

  @Override
  public Explanation explainWatch(String run, String watch) {
    return explain(new Question(run, watch, 0, List.of()));
  }

  public Explanation explain(Question question) {
    Run run = caughtUp().run(question.run());
    var explanations = new Explanations(ledger.view(), peers, reports);
    return explanations.marked(
        run, trimmings(run.name()).explain(question, () -> explanations.of(run, question)));
  }

  /** The detections of a run or of one watch, after the first so many. */
  public List<Headline> headlines(String run, @Nullable String watch, long skip, int limit) {
    Inputs.checkRange("the limit", limit, 1, MAX_PAGE);
    Inputs.checkRange("skip", skip, 0, Long.MAX_VALUE);
    caughtUp();
    return reports.headlines(run, watch == null ? null : Inputs.watchName(watch), skip, limit);
  }

  @Override
  public Status status() {
    return StatusSurvey.take(ledger.view(), peers, this::lists);
  }

  @Override
  public List<Timing> timings(String run) {
    return timings(run, peers.addresses());
  }

  public List<Timing> timings(String run, List<Address> nodes) {
    return peers.timings(ledger.view().run(run).name(), nodes);
  }

  @Override
  public List<StoredHistory> histories(String run) {
    return allHistories(caughtUp().run(run)).stream()
        .map(
            held ->
                new StoredHistory(HistoryIds.format(held.history()), held.process(), held.length()))
        .toList();
  }

  @Override
  public List<String> processes(String run) {
    return knownProcesses(run).names();
  }

  @Override
  public List<String> seenRoster(String run) {
    return knownProcesses(run).asRoster();
  }

  private KnownProcesses knownProcesses(String run) {
    Run state = caughtUp().run(run);
    // Once every host has given its list, the ledger has all names.
    return new KnownProcesses(
        state.facts(),
        state.facts().hasEveryList() && state.facts().losses().isEmpty()
            ? peers.histories(run, peers.addresses())
            : allHistories(state));
  }

  private List<Peer.Held> allHistories(Run run) {
    return HistoryCensus.take(ledger.view(), peers, run.name()).all();
  }

  @Override
  public byte[] readHistory(String run, long history, long offset, int length) {
    Inputs.checkStretch(offset, length);
    String name = caughtUp().run(run).name();
    try {
      return peers.read(name, history, offset, length);
    } catch (BadInputException e) {
      trimmings(run).refuseIfTrimmed(history, offset);
      throw e;
    }
  }

  @Override
  public void export(String run, OutputStream out) throws IOException {
    exportOf(run).writeTo(out);
  }

  protected ExportWriter exportOf(String run) {
    return new ExportWriter(caughtUp(), peers, run);
  }

  @Override
  public List<Prelude> preludes(String run) {
    caughtUp();
    return trimmings(run).preludes();
  }

  @Override
  public List<Recheck> rechecks(String run, long afterSequence) {
    Inputs.checkRange("a sequence number", afterSequence, 0, Long.MAX_VALUE - 1);
    LedgerView view = caughtUp();
    String name = view.run(run).name();
    return Stream.iterate(
            view.evidenceFrom(name, afterSequence + 1),
            Optional::isPresent,
            last -> view.evidenceFrom(name, last.orElseThrow().sequence() + 1))
        .limit(RECHECKS_PAGE)
        .map(Optional::orElseThrow)
        .map(kept -> new Recheck(kept.sequence(), kept.keptMicros(), kept.outcome(), kept.reason()))
        .toList();
  }

  private Trimmings trimmings(String run) {
    return new Trimmings(ledger.view(), ledger.view().run(run));
  }

  @Override
  public void forgetHost(String host) {
    String name = Projects.hostName(project, host);
    commitOnce(() -> new Command.ForgetHost(name, connectedSpools(name)));
  }

  @Override
  public void removeMember(Address node) {
    // The step that ends a leave shows its success. The node that leaves may not live to add
    // another.
    inStepsOnce(outcome -> parts.removeMember().accept(requestIds.get(), node));
  }

  @Override
  public Shortage shortage(Address node) {
    caughtUp();
    return leaves.shortage(node);
  }

  @Override
  public void acceptLoss(Address node, Shortage shown) {
    Inputs.checkShortage(shown);
    inStepsOnce(
        outcome -> {
          leaves.acceptLoss(node, shown, this::commitHarmless);
          commit(outcome, new Command.Done());
        });
  }

  @Override
  public void revoke(String credential) {
    if (!credential.matches("[0-9a-f]{16}")) {
      throw new BadInputException(
          "a credential's id is 16 of 0-9 and a-f, unlike " + Names.excerpt(credential));
    }
    commit(new Command.Revoke(credential));
  }

  @Override
  public List<Act> acts() {
    return caughtUp().acts().stream()
        .filter(each -> lists(Projects.noneIfNull(each.project())))
        .toList();
  }

  @Override
  public void close() {
    parts.changes().close();
    peers.close();
  }

  public LedgerView caughtUp() {
    return caughtUp(READ_PATIENCE);
  }

  private LedgerView caughtUp(Duration patience) {
    Threads.await(ledger.barrier(), patience);
    return ledger.view();
  }

  /** For a command that depends on how things stand, which a repeat must not work out afresh. */
  private void commitOnce(Supplier<Command> command) {
    UUID request = requestIds.get();
    if (!wasAccepted(request)) {
      commit(request, logged(command.get()));
    }
  }

  /** As {@link #commitOnce}. The steps are given the id under which the outcome is remembered. */
  private void inStepsOnce(Consumer<UUID> steps) {
    UUID outcome = idOfPart("outcome");
    if (wasAccepted(outcome)) {
      return;
    }
    if (act != null) {
      commit(idOfPart("act"), new Command.Logged(null, act));
    }
    try {
      steps.accept(outcome);
    } catch (BadInputException refusal) {
      commit(outcome, new Command.Refuse(String.valueOf(refusal.getMessage())));
    }
  }

  private UUID idOfPart(String part) {
    return UUID.nameUUIDFromBytes((part + " " + requestIds.get()).getBytes(UTF_8));
  }

  /** Throws the refusal of a request that has had one. */
  private boolean wasAccepted(UUID request) {
    Optional<String> outcome = caughtUp().outcome(request);
    if (outcome.isPresent() && !outcome.get().isEmpty()) {
      throw new BadInputException(outcome.get());
    }
    return outcome.isPresent();
  }

  public void commit(Command command) {
    commit(requestIds.get(), logged(command));
  }

  private Command logged(Command command) {
    return act == null ? command : new Command.Logged(command, act);
  }

  /** For one of a request's several commands, all of which may be repeated. */
  private void commitHarmless(Command command) {
    commit(UUID.randomUUID(), command);
  }

  private void commit(UUID request, Command command) {
    Threads.await(ledger.submit(request, command), WRITE_PATIENCE);
  }
}
