package io.cutwatch.node.retention;

import io.cutwatch.api.Debugger;
import io.cutwatch.checker.HistorySource;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.BadInputException;
import io.cutwatch.node.checking.Agent;
import io.cutwatch.node.checking.Plans;
import io.cutwatch.node.checking.Scheduler;
import io.cutwatch.node.histories.TrimmableHistories;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.node.snapshots.CacheDisk;
import io.cutwatch.node.waiting.UnavailableException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** Looks after the runs that have a retention. */
public final class Retainer implements Agent, AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Retainer.class.getName());
  private static final int REVIEWS_PER_RETENTION = 60;
  private static final long LEAST_REVIEW_NANOS = 200_000_000;
  private static final long MOST_REVIEW_NANOS = 1_000_000_000;

  /**
   * What becomes of processes that have ended.
   *
   * @param leastPatienceMillis one is given up after this long, or after the retention if that is
   *     longer
   * @param leastForgotten forgetting has each checker start afresh, which fewer are not worth
   */
  public record Endings(long leastPatienceMillis, int leastForgotten) {
    /** A restart takes as long under a short retention, and a minute of history costs little. */
    public static final Endings USUAL = new Endings(60_000, 1 << 14);
  }

  /** {@code background} makes the bases, and takes evidence. */
  public record Parts(
      Ledger ledger,
      TrimmableHistories store,
      Peers peers,
      Plans plans,
      Scheduler scheduler,
      Executor background,
      Debugger debugger,
      Endings endings) {

    /** From this node's store if it can. */
    HistorySource historiesOf(String run) {
      return (history, offset, into, length) -> {
        try {
          store.read(run, history, offset, into, length);
        } catch (UncheckedIOException notHere) {
          System.arraycopy(peers.read(run, history, offset, length), 0, into, 0, length);
        }
      };
    }
  }

  private final Parts parts;
  private final BaseAges ages;
  private final Map<String, RunRetainer> runs = new ConcurrentHashMap<>();

  // A base does not wait for evidence, which can take minutes: checkers free nothing until it is
  // made.
  private final Lock baseTurn = new ReentrantLock(true);
  private final Lock evidenceTurn = new ReentrantLock(true);

  private long reviewNanos = LEAST_REVIEW_NANOS;
  private volatile boolean closed;

  public Retainer(Parts parts, Path agesFile) {
    this(parts, CacheDisk.LOCAL, agesFile);
  }

  public Retainer(Parts parts, CacheDisk disk, Path agesFile) {
    this.parts = parts;
    ages = new BaseAges(disk, agesFile, steadyMicros());
  }

  private long steadyMicros() {
    return Math.floorDiv(parts.scheduler().nanoTime(), 1_000);
  }

  /** Call it once the ledger has caught up. */
  public void start() {
    parts.scheduler().wakerOf("retention", this).run();
  }

  @Override
  public long step(long nowNanos) {
    if (closed) {
      return UNTIL_WOKEN;
    }
    attempt(this::review);
    return reviewNanos;
  }

  private void review() {
    List<Run> retained =
        parts.ledger().view().runs().stream().filter(run -> run.retention() != null).toList();
    runs.keySet().retainAll(retained.stream().map(Run::name).toList());
    long steadyMicros = steadyMicros();
    List<Retention> trimming =
        retained.stream().filter(Run::isTrimming).map(Run::retention).toList();
    ages.review(trimming, steadyMicros);
    reviewNanos =
        trimming.stream()
            .mapToLong(each -> TimeUnit.MILLISECONDS.toNanos(each.retainMillis()))
            .map(nanos -> Math.max(LEAST_REVIEW_NANOS, nanos / REVIEWS_PER_RETENTION))
            .reduce(MOST_REVIEW_NANOS, Math::min);
    for (Run run : retained) {
      RunRetainer own =
          runs.computeIfAbsent(
              run.name(),
              name ->
                  new RunRetainer(
                      parts,
                      task -> parts.background().execute(() -> attempt(task)),
                      baseTurn,
                      evidenceTurn,
                      ages));
      attempt(() -> own.review(run, Objects.requireNonNull(run.retention()), steadyMicros));
    }
  }

  /** A failure only puts the trimming off until the next try. */
  private void attempt(Runnable task) {
    try {
      task.run();
    } catch (BadInputException | UnavailableException | UncheckedIOException e) {
      LOG.log(Level.DEBUG, "Trimming must wait", e);
    } catch (RuntimeException e) {
      failed(e, 0);
    }
  }

  @Override
  public void failed(Throwable cause, long nowNanos) {
    LOG.log(closed ? Level.DEBUG : Level.ERROR, "Cannot trim a run", cause);
  }

  public Peer.Upkeep upkeep(String name) {
    RunRetainer run = runs.get(name);
    Retention retention = parts.ledger().view().retention(name);
    return run == null || retention == null ? Peer.Upkeep.NONE : run.upkeep(retention);
  }

  @Override
  public void close() {
    closed = true;
  }
}
