package io.cutwatch.node;

import io.cutwatch.api.DebuggerException;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.checker.Lead;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.DelayBudget;
import io.cutwatch.model.RunEnding;
import io.cutwatch.model.RunFacts;
import io.cutwatch.node.checking.CheckerHost;
import io.cutwatch.node.checking.Checkers;
import io.cutwatch.node.checking.Insights;
import io.cutwatch.node.checking.JobSnapshots;
import io.cutwatch.node.checking.Lenders;
import io.cutwatch.node.checking.MemoryAccount;
import io.cutwatch.node.checking.NodeContext;
import io.cutwatch.node.checking.RepeatableScheduler;
import io.cutwatch.node.checking.Scheduler;
import io.cutwatch.node.checking.ThreadScheduler;
import io.cutwatch.node.exports.ExportFile;
import io.cutwatch.node.exports.ExportWriter;
import io.cutwatch.node.exports.UnpackedHistories;
import io.cutwatch.node.exports.Unpacking;
import io.cutwatch.node.histories.Histories;
import io.cutwatch.node.histories.ScriptedHistories;
import io.cutwatch.node.histories.StoredHistories;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.node.requests.LedgerChanges;
import io.cutwatch.node.requests.LocalDebugger;
import io.cutwatch.os.Daemons;
import io.cutwatch.shipper.Shipper;
import io.cutwatch.shipper.ShipperConfig;
import io.cutwatch.store.StoreConfig;
import io.cutwatch.store.StoreStatus;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.ClusterView;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The whole debugger inside this process, for one machine: one copy of each history, and a ledger
 * that ends with the process. It serves no HTTP.
 *
 * <p>The caller makes the directory, and deletes it after {@link #close}.
 */
public final class EmbeddedNode extends LocalDebugger {
  private static final String HOST = "embedded";
  private static final Duration DISK_PATIENCE = Duration.ofSeconds(10);

  /** Longer than a shipper goes on reporting a trouble that has passed. */
  private static final Duration SPOOL_PATIENCE = Duration.ofSeconds(15);

  /** The embedded node has no HTTP address, but status shows one for each node. */
  public static final Address SELF = new Address(HOST, 0);

  private final Resources resources;
  private final Ledger ledger;
  private final Histories histories;
  private volatile @Nullable Throwable shipperFailure;
  private final LastingTrouble unwritable = new LastingTrouble(DISK_PATIENCE);
  private final LastingTrouble unshipped = new LastingTrouble(SPOOL_PATIENCE);

  private EmbeddedNode(Resources resources, Ledger ledger, Histories histories, Parts parts) {
    super(parts, UUID::randomUUID);
    this.resources = resources;
    this.ledger = ledger;
    this.histories = histories;
  }

  /** Like {@link #shipping(Path, Path, String, Function)}, with all detections in the heap. */
  public static EmbeddedNode shipping(Path directory, Path spoolRoot, String run) {
    return shipping(directory, spoolRoot, run, unused -> LocalLedger.inMemory());
  }

  /**
   * A node with a store, and a shipper for one run's spools. It listens on a loopback port.
   *
   * @param ledgerIn makes the ledger, given a scratch directory
   */
  public static EmbeddedNode shipping(
      Path directory, Path spoolRoot, String run, Function<Path, Ledger> ledgerIn) {
    return Resources.build(
        resources -> {
          DataDirectory data = resources.add(DataDirectory.open(directory));
          Ledger ledger = resources.add(ledgerIn.apply(data.ledger()));
          var checkers = new Checkers();
          var config = new StoreConfig(HOST, data.store(), new Address(Address.LOOPBACK, 0), null);
          StoredHistories store =
              resources.add(
                  new StoredHistories(
                      config, checkers, ledger, own -> List.of(new ClusterView.Member(HOST, own))));
          store.followLedger();
          EmbeddedNode node = assemble(resources, data, ledger, store, checkers, any -> true);
          var shipping = new ShipperConfig(HOST, spoolRoot, List.of(store.address()), null, run);
          node.supervise(resources.add(Shipper.start(shipping)));
          return node;
        });
  }

  /**
   * A node with no sockets, that is given its histories by {@link #append}. It checks a run only
   * once that has finished, so the same input always gives the same report.
   *
   * @param ledgerIn makes the ledger, given a scratch directory
   */
  public static EmbeddedNode scripted(Path directory, Function<Path, Ledger> ledgerIn) {
    return Resources.build(
        resources -> {
          DataDirectory data = resources.add(DataDirectory.open(directory));
          Ledger ledger = resources.add(ledgerIn.apply(data.ledger()));
          Histories histories = resources.add(new ScriptedHistories());
          return assemble(
              resources,
              data,
              ledger,
              histories,
              new Checkers(),
              run -> run.facts().finished() && !run.facts().unconfirmedHosts().contains(HOST));
        });
  }

  /** A node with no sockets, that has one exported run. Start no other on it. */
  public static EmbeddedNode opened(
      Path directory, ExportFile file, Function<Path, LocalLedger> ledgerIn) {
    return Resources.build(
        resources -> {
          DataDirectory data = resources.add(DataDirectory.open(directory));
          LocalLedger ledger = resources.add(ledgerIn.apply(data.ledger()));
          var histories = resources.add(new UnpackedHistories(directory.resolve("histories")));
          new Unpacking(ledger, histories).from(file);
          return assemble(resources, data, ledger, histories, new Checkers(), any -> true);
        });
  }

  public static EmbeddedNode assemble(
      Resources resources,
      DataDirectory data,
      Ledger ledger,
      Histories histories,
      Checkers checkers,
      Predicate<Run> ready) {
    var threads = resources.add(new ThreadScheduler());
    Scheduler scheduler =
        histories instanceof ScriptedHistories ? new RepeatableScheduler(threads) : threads;
    var saved =
        new JobSnapshots(
            new JobSnapshots.Config(
                ledger, histories, data.checkers(), Lenders.NONE, scheduler, Runnable::run, false));
    var context = new NodeContext(scheduler, ledger, histories, saved, MemoryAccount.ofGuest());
    Function<Run, Set<Job>> jobs =
        run ->
            run.spread().withoutHeirs().entries().stream()
                .filter(any -> ready.test(run))
                .map(entry -> Job.of(run.name(), entry))
                .collect(Collectors.toSet());
    resources.add(new CheckerHost(checkers, context, jobs, job -> Lead.ALL)).start();
    var changes = new LedgerChanges();
    ledger.addListener(changes);
    var local =
        new LocalPeer(
            data,
            histories,
            checkers,
            saved,
            new Insights(ledger, checkers, saved),
            ledger.view(),
            run -> Peer.Upkeep.NONE,
            () -> new NodeHealth.Quorum(true, true, true, 1, ""));
    BiConsumer<UUID, Address> noMembers =
        (request, node) -> {
          throw new BadInputException("an embedded node is not part of a cluster");
        };
    var parts = new Parts(ledger, changes, new Peers(SELF, local, List::of, null), noMembers);
    return new EmbeddedNode(resources, ledger, histories, parts);
  }

  private void supervise(Shipper shipper) {
    Runnable await =
        () -> {
          try {
            shipper.awaitTermination();
          } catch (InterruptedException | RuntimeException e) {
            shipperFailure = e;
          }
        };
    Daemons.start("shipper-supervisor", await);
  }

  /**
   * Adds bytes to a history of a {@link #scripted} node's unfinished run.
   *
   * @param aliveMicros when the process was last seen alive, or 0
   */
  public void append(
      String run,
      long history,
      String process,
      byte[] bytes,
      int offset,
      int length,
      long aliveMicros) {
    if (!(histories instanceof ScriptedHistories scripts)
        || ledger.view().run(run).facts().finished()) {
      throw new IllegalStateException("only an unfinished run of a scripted node takes bytes");
    }
    scripts.append(run, history, process, ByteBuffer.wrap(bytes, offset, length), aliveMicros);
  }

  /** This node's own host is always one of the run's hosts. */
  @Override
  public void startRun(String run, RunStart start) {
    if (start.retainMillis() != null) {
      throw new BadInputException("an embedded node trims no history; a retention needs a cluster");
    }
    List<String> hosts = Stream.concat(start.hosts().stream(), Stream.of(HOST)).toList();
    super.startRun(
        run,
        new RunStart(
            start.roster(),
            hosts,
            start.watches(),
            true,
            null,
            0,
            start.clockToleranceMicros(),
            Objects.requireNonNullElse(
                start.delayBudgetMillis(), (long) DelayBudget.LEAST_MILLIS)));
  }

  @Override
  public void finishRun(String run, RunFinish finish) {
    super.finishRun(run, finish);
    if (histories instanceof ScriptedHistories scripts) {
      commit(new Command.ListHistories(run, HOST, scripts.listing(run), true));
    }
  }

  /** Every later report shows it, and an export keeps it. */
  public void recordEnding(String run, RunEnding ending) {
    commit(new Command.RecordEnding(run, ending));
  }

  @Override
  public void deleteRun(String run) {
    super.deleteRun(run);
    if (histories instanceof ScriptedHistories scripts) {
      scripts.delete(run);
    }
  }

  @Override
  protected ExportWriter exportOf(String run) {
    return super.exportOf(run).evenIfStillChecked();
  }

  @Override
  protected void failIfHopeless(String run) {
    Throwable failure = shipperFailure;
    if (failure != null) {
      throw new DebuggerException("the shipper failed: " + failure, failure);
    }
    if (histories instanceof StoredHistories store) {
      store.failIfStopped();
      failIfStuck(store.status(), ledger.view().run(run).facts());
    }
    super.failIfHopeless(run);
  }

  /** A cluster waits for an operator to make room, or to mend a spool. Here nobody will. */
  private void failIfStuck(StoreStatus store, RunFacts facts) {
    if (unwritable.hasLasted(store.problem() != null)) {
      throw new DebuggerException("the store " + store.problem() + "; give TMPDIR more room");
    }
    Optional<String> trouble =
        store.hosts().stream().map(StoreStatus.Host::problem).filter(Objects::nonNull).findAny();
    if (unshipped.hasLasted(
        trouble.isPresent() && facts.unconfirmedHosts().contains(HOST) && facts.finished())) {
      throw new DebuggerException("the shipper cannot ship the run. " + trouble.orElseThrow());
    }
  }

  @Override
  public void close() {
    super.close();
    resources.close();
  }
}
