package io.cutwatch.node.checking;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Gap;
import io.cutwatch.model.WatchProgress;
import io.cutwatch.node.peers.Job;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The watches of a job that this node cannot check. Each gets a gap that says why, and so ends
 * incomplete. The gap is never final: any checker that does get through replaces it.
 *
 * <p>Only {@link #addTo} may be called on another thread than the job's.
 */
final class UncheckedWatches {
  private static final long POLL_NANOS = Duration.ofMillis(500).toNanos();

  /** For so long, a job that cannot be done here is left to the other nodes. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(30).toNanos();

  private static final int CONCLUSIONS_AT_ONCE = 500;
  private static final int MAX_REASON_CHARS = 300;

  private final Job job;
  private final Ledger ledger;
  private final Map<Long, Gap> byWatchId = new ConcurrentHashMap<>();
  private volatile @Nullable Gap ofAll;
  private long ofAllDueNanos;
  private final Set<Command> sent = new HashSet<>();
  private CompletableFuture<Void> sending = CompletableFuture.completedFuture(null);
  private long polledNanos;

  UncheckedWatches(Job job, Ledger ledger) {
    this.job = job;
    this.ledger = ledger;
  }

  private static Gap gap(String cause) {
    String shown = cause.substring(0, Math.min(cause.length(), MAX_REASON_CHARS));
    return Gap.late(Gap.WHOLE_RUN, Gap.UNCHECKED + shown);
  }

  void add(RunWatch watch, String cause) {
    byWatchId.put(watch.id(), gap(cause));
  }

  boolean has(RunWatch watch) {
    return byWatchId.containsKey(watch.id());
  }

  /** No watch of the job can be checked, until {@link #jobGoesOn}. */
  void addAll(String cause, long nowNanos) {
    ofAllDueNanos = ofAll == null ? nowNanos + PATIENCE_NANOS : ofAllDueNanos;
    ofAll = gap(cause);
  }

  void jobGoesOn() {
    ofAll = null;
  }

  /** For {@code status}. */
  @Nullable String problem() {
    return byWatchId.values().stream()
        .findAny()
        .map(gap -> byWatchId.size() + " of its watches " + gap.reason())
        .orElse(null);
  }

  /** Gives the account of a checker, which may be an old one, the gaps of these watches. */
  List<WatchProgress> addTo(List<WatchProgress> checked) {
    Run run = isEmpty() ? null : ledger.view().findRun(job.run()).orElse(null);
    if (run == null) {
      return checked;
    }
    Map<String, WatchProgress> all = new LinkedHashMap<>();
    checked.forEach(each -> all.put(each.watch(), each));
    conclusionsIn(run)
        .map(Command.Conclude::conclusion)
        .map(c -> new WatchProgress(c.watch(), 0, "", c.gaps(), List.of(), c.share(), c.shares()))
        .forEach(each -> all.put(each.watch(), each));
    return List.copyOf(all.values());
  }

  private boolean isEmpty() {
    return ofAll == null && byWatchId.isEmpty();
  }

  /** Commits the gaps once the run has finished. Returns how soon to call it again. */
  long step(long nowNanos) {
    if (isEmpty()) {
      return Agent.UNTIL_WOKEN;
    }
    if (sending.isDone()
        && Math.abs(nowNanos - polledNanos) >= POLL_NANOS
        && (ofAll == null || nowNanos - ofAllDueNanos >= 0)) {
      polledNanos = nowNanos;
      ledger.view().findRun(job.run()).ifPresent(this::follow);
    }
    return POLL_NANOS;
  }

  private void follow(Run run) {
    byWatchId.keySet().retainAll(Set.copyOf(run.watches().stream().map(RunWatch::id).toList()));
    if (sending.isCompletedExceptionally() || run.concluded()) {
      sent.clear();
    }
    if (run.facts().finished()) {
      List<Command.Conclude> due =
          conclusionsIn(run).filter(c -> !sent.contains(c)).limit(CONCLUSIONS_AT_ONCE).toList();
      sent.addAll(due);
      sending =
          CompletableFuture.allOf(
              due.stream().map(ledger::submit).toArray(CompletableFuture<?>[]::new));
    }
  }

  /** What another node has concluded says more. */
  private Stream<Command.Conclude> conclusionsIn(Run run) {
    return run.watches().stream()
        .filter(watch -> watch.conclusion() == null)
        .flatMap(watch -> conclusionsOf(watch, run));
  }

  private Stream<Command.Conclude> conclusionsOf(RunWatch watch, Run run) {
    Gap own = byWatchId.get(watch.id());
    Gap gap = own == null ? ofAll : own;
    if (gap == null) {
      return Stream.of();
    }
    return Split.sharesOf(job.shareIn(run), watch).stream()
        .map(
            each ->
                new Command.Conclude(
                    run.name(),
                    each.arming().id(),
                    new Conclusion(
                        each.key(),
                        run.facts().version(),
                        List.of(gap),
                        List.of(),
                        each.share(),
                        each.shares())));
  }
}
