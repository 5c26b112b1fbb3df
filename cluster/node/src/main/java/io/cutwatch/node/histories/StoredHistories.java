package io.cutwatch.node.histories;

import io.cutwatch.api.DebuggerException;
import io.cutwatch.ledger.DataPath;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.LedgerListener;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.store.StoreAccount;
import io.cutwatch.store.StoreConfig;
import io.cutwatch.store.StoreServer;
import io.cutwatch.store.StoreStatus;
import io.cutwatch.store.bytes.Copy;
import io.cutwatch.store.bytes.GrowthListener;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.HostRequest;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A store, joined to the ledger: it hears of members and runs, and passes on what shippers ask. */
public final class StoredHistories implements TrimmableHistories, LedgerListener {
  private static final int PATIENCE_SECONDS = 5;

  private final Ledger ledger;
  private final String member;
  private final StoreServer store;
  private final RunStarts starts;
  private final Supplier<List<ClusterView.Member>> members;
  private @Nullable ClusterView told;
  private volatile CompletableFuture<Void> telling = CompletableFuture.completedFuture(null);

  public StoredHistories(
      StoreConfig config,
      GrowthListener growth,
      Ledger ledger,
      Function<Address, List<ClusterView.Member>> membersGivenOwnAddress) {
    this.ledger = ledger;
    member = config.member();
    StoreServer started = StoreServer.start(config, growth, this::submit);
    store = started;
    // A view must not wait for the disk, since it may carry the deletion that makes room.
    starts = new RunStarts(config.directory(), started::refuseWrites);
    members = () -> membersGivenOwnAddress.apply(started.address());
  }

  public Address address() {
    return store.address();
  }

  public StoreAccount account() {
    return store.account();
  }

  /** As {@link StoreServer#trustRevokedWhile}. */
  public void trustRevokedWhile(BooleanSupplier inTouch) {
    store.trustRevokedWhile(inTouch);
  }

  /** Throws if the store has stopped, after which it confirms nothing. */
  public void failIfStopped() {
    Throwable failure = store.failure();
    if (failure != null) {
      throw new DebuggerException("the store failed: " + failure, failure);
    }
  }

  /** Undoes the runs and trims that a restored ledger has lost. Repeat it until it returns true. */
  public boolean undoWhatTheLedgerLacks() {
    // A ledger whose table fails starts over from nothing, so one look could miss sound runs.
    Map<String, Long> known = new HashMap<>();
    Set<String> deleted = new HashSet<>();
    for (int look = 0; look < 2; look++) {
      Threads.await(ledger.barrier(), Duration.ofSeconds(PATIENCE_SECONDS));
      LedgerView view = ledger.view();
      long version = view.version();
      view.runs().forEach(run -> known.put(run.name(), run.startedMicros()));
      deleted.addAll(view.deletedRuns());
      if (view.clusterId() == 0 || view.version() < version) {
        return false;
      }
    }
    known
        .entrySet()
        .removeIf(
            run ->
                !starts.mayBe(run.getKey(), run.getValue())
                    || starts.isOutrun(run.getKey(), ledger.view().forgotten(run.getKey())));
    return store.setAsideAllBut(known.keySet(), deleted, starts.names())
        && starts.forgetUnlessAllAmong(known)
        && takeBackLostTrims(known.keySet());
  }

  private boolean takeBackLostTrims(Set<String> runs) {
    try {
      runs.forEach(run -> store.untrimBeyond(run, Bases.oldest(ledger.view(), run).offsets()));
      return true;
    } catch (UncheckedIOException ledgersTableFailed) {
      return false;
    }
  }

  /** Lets the store start its work. Call it once the ledger has caught up. */
  public void followLedger() {
    ledger.addListener(this);
    clusterChanged();
    telling.join();
  }

  @Override
  public void runChanged(String run) {
    clusterChanged();
  }

  @Override
  public synchronized void clusterChanged() {
    LedgerView source = ledger.view();
    store.revokedAre(source.revoked());
    store.setSlow(source.slow().contains(member));
    ClusterView view;
    do {
      view = viewOf(source);
    } while (view.version() != source.version());
    // Every view goes to every shipper, and most changes of a run are nothing to them.
    if (!view.saysTheSameAs(told) && source.clusterId() != 0) {
      ClusterView next = view;
      told = next;
      // The store gets a run's bytes once it has heard of the run, so the start is saved first.
      telling =
          starts.note(
              next.runs(), run -> source.forgotten(run).count(), () -> store.viewChanged(next));
    }
  }

  private ClusterView viewOf(LedgerView source) {
    long version = source.version();
    List<ClusterView.Run> runs = DataPath.runsOf(source);
    return new ClusterView(
        Long.toHexString(source.clusterId()),
        version,
        source.epoch(),
        members.get(),
        runs,
        source.hosts());
  }

  private CompletableFuture<List<Long>> submit(HostRequest request) {
    return commit(request).thenApply(done -> DataPath.takenIds(request, ledger.view()));
  }

  /** The shipper repeats its request, so one that cannot commit must not stay open for ever. */
  private CompletableFuture<?> commit(HostRequest request) {
    if (request instanceof HostRequest.ConfirmView) {
      return ledger
          .barrier()
          .thenRun(this::clusterChanged)
          .thenCompose(changed -> telling)
          .orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS);
    }
    return ledger
        .submit(DataPath.commandFor(request))
        .orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS)
        .exceptionallyCompose(
            failure ->
                request instanceof HostRequest.OfRun moot
                        && ledger.view().deletedRuns().contains(moot.run())
                    ? CompletableFuture.completedFuture(null)
                    : CompletableFuture.failedFuture(failure));
  }

  @Override
  public void trim(String run, Map<Long, Long> offsets) {
    store.trim(run, offsets);
  }

  @Override
  public void forget(String run, LongPredicate histories) {
    store.forget(run, histories);
  }

  @Override
  public void trimBehind(String run, Map<Long, Long> holes) {
    store.trimBehind(run, holes);
  }

  @Override
  public void mirror(String run, boolean wanted) {
    store.mirror(run, wanted);
  }

  @Override
  public void list(String run, GrowthListener into) {
    store.histories(run, into);
  }

  @Override
  public void listKept(String run, GrowthListener into) {
    store.kept(run, into);
  }

  @Override
  public List<Copy> copies(String run) {
    return store.copies(run);
  }

  @Override
  public List<Copy> confirmedCopies(String run) {
    return store.account().copies(run);
  }

  @Override
  public void read(String run, long history, long offset, byte[] into, int length) {
    store.read(run, history, offset, into, length);
  }

  @Override
  public void prefetch(String run, long history, long offset, int length) {
    store.prefetch(run, history, offset, length);
  }

  @Override
  public StoreStatus status() {
    return store.status();
  }

  @Override
  public void close() {
    ledger.removeListener(this);
    store.close();
    starts.close();
  }
}
