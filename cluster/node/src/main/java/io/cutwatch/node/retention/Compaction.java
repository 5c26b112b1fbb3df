package io.cutwatch.node.retention;

import io.cutwatch.checker.HistorySource;
import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.BaseMaker;
import io.cutwatch.checker.base.Forgetting;
import io.cutwatch.checker.base.Needs;
import io.cutwatch.checker.base.WatchCoverage;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Retention.StoredBase;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.model.BadInputException;
import io.cutwatch.node.checking.Plans;
import io.cutwatch.node.checking.Split;
import io.cutwatch.node.histories.Bases;
import io.cutwatch.node.peers.HistoryCensus;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.wire.Address;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One try at a run's next base: it asks what each share needs, makes the base, and commits it. */
final class Compaction {
  /** Making a base from so much takes well under a second. */
  private static final long SLIGHT_BYTES = 8L << 20;

  private static final int NEW_PER_PRELUDE = 4;
  private static final int OLD_PER_NEW_HISTORY = 16;
  private static final int MAX_NAMED = 3;

  private final Ledger ledger;
  private final Peers peers;
  private final Plans plans;
  private final HistorySource histories;
  private final Run run;
  private final StoredBase parent;
  private final StoredBase newest;

  /** The base is made without later watches. */
  private final long lastWatchId;

  private final Forgetting forgetting;
  private final long goneAfterMicros;
  private final int leastForgotten;
  private final Farewell farewell;
  private final LongSupplier wallMicros;
  private long cutMicros;
  private boolean committed;

  Compaction(
      Retainer.Parts parts,
      HistorySource histories,
      Run run,
      Retention retention,
      long lastClaimant,
      long nowMicros,
      boolean hostsAreHeard) {
    ledger = parts.ledger();
    peers = parts.peers();
    plans = parts.plans();
    leastForgotten = parts.endings().leastForgotten();
    farewell = new Farewell(ledger, run.name(), leastForgotten);
    this.histories = histories;
    this.run = run;
    wallMicros = parts.scheduler()::wallMicros;
    cutMicros = nowMicros;
    lastWatchId = Math.min(lastClaimant, run.lastWatchId());
    parent = retention.startFor(run.watches(), lastWatchId);
    newest = retention.newest();
    forgetting = Forgetting.after(retention.retainMillis());
    // A host that is away may have restarted its dead processes long ago.
    long patienceMillis = Math.max(parts.endings().leastPatienceMillis(), retention.retainMillis());
    goneAfterMicros = hostsAreHeard ? 1_000 * patienceMillis : Long.MAX_VALUE;
  }

  /**
   * Makes none if too little would be gained.
   *
   * @param turn held while it reads history, so that many runs do not fill the heap together
   * @return what held the cut back; null if some share could not say what it needs
   */
  @Nullable List<Needs.Hold> make(Lock turn) {
    Map<String, Long> watchIds = new HashMap<>();
    List<Needs> needs = new ArrayList<>();
    List<Needs.Hold> holds = new ArrayList<>();
    boolean whole = true;
    for (Job job : new Split(run).jobs()) {
      Map<String, Long> ids = new HashMap<>(Split.armingIds(job, run));
      ids.values().removeIf(id -> id > lastWatchId);
      if (!ids.isEmpty()) {
        Needs own = needsOf(job, ids);
        if (own == null) {
          return null;
        }
        watchIds.putAll(ids);
        needs.add(own);
        holds.addAll(own.holds());
        whole &=
            own.coverages().stream().map(WatchCoverage::watch).distinct().count() == ids.size();
      }
    }
    if (whole) {
      turn.lock();
      try {
        holds.addAll(make(watchIds, needs));
      } finally {
        turn.unlock();
      }
    }
    return holds.stream().distinct().toList();
  }

  boolean hasCommitted() {
    return committed;
  }

  /** All history in the cut is older than this. Before there is a cut, it is the try's start. */
  long cutMicros() {
    return cutMicros;
  }

  /**
   * From a checker that goes by the newest base, and has just these watches. Of those that are
   * behind, only this node's own is asked.
   */
  private @Nullable Needs needsOf(Job job, Map<String, Long> ids) {
    List<Address> likely =
        Stream.concat(plans.likelyLenders(job).stream(), Stream.of(peers.self())).toList();
    Stream<Address> level =
        peers.ask(likely, peer -> peer.index(job)).entrySet().stream()
            .filter(answer -> answer.getValue() == Peer.Index.OPEN)
            .map(Map.Entry::getKey)
            .sorted(plans.of(run).sparingTheFirst(job));
    Stream<Address> own =
        Stream.of(peers.self()).filter(self -> peers.local().health().checking(job) != null);
    for (Address node : Stream.concat(level, own).distinct().toList()) {
      Peer.Survey survey;
      try {
        survey =
            peers
                .at(node)
                .survey(
                    job,
                    new Peer.SurveyTerms(
                        newest.number(), lastWatchId, goneAfterMicros, leastForgotten));
      } catch (UncheckedIOException down) {
        continue;
      }
      if (survey != null
          && survey.share().equals(job.shareIn(run))
          && survey.watchIds().equals(ids)) {
        return survey.needs();
      }
    }
    return null;
  }

  private List<Needs.Hold> make(Map<String, Long> watchIds, List<Needs> needs) {
    Map<Long, Long> lengths =
        Peer.Held.lengthsOf(HistoryCensus.take(ledger.view(), peers, run.name()).all());
    // The surveys and the turn may have taken seconds, and the cut may hold what came meanwhile.
    cutMicros = wallMicros.getAsLong();
    HistorySource stored = this::read;
    Base from = Bases.open(ledger.view(), run.name(), parent);
    // For a late watch the parent is the oldest base, and the newest one's cut is made again.
    Base last = newest.equals(parent) ? from : Bases.open(ledger.view(), run.name(), newest);
    if (!needs.stream().allMatch(each -> each.sparesAllButEnded(last))) {
      return holdsOfLateWatches(needs, last);
    }
    if (!newest.equals(parent)) {
      // The same cut keeps its date, so a late watch does not start the retention again.
      lengths = last.offsets();
      cutMicros = newest.madeMicros();
    }
    long newBytes =
        lengths.entrySet().stream()
            .mapToLong(h -> h.getValue() - from.cutoff(h.getKey()).offset())
            .sum();
    long newHistories =
        lengths.keySet().stream()
            .filter(history -> from.cutoff(history).offset() == 0 && !from.forgotten().has(history))
            .count();
    if (newest.equals(parent)
        && !isWorthwhile(newBytes, from.preludeBytes())
        && !keepsUpWithProcesses(newHistories, Math.max(leastForgotten, from.cutoffs().size()))) {
      return List.of();
    }
    var maker = new BaseMaker(from, stored, lengths, run.facts(), needs);
    boolean goesBack = !needs.stream().allMatch(each -> each.spares(last));
    if (maker.advances() && (goesBack || maker.reaches(last))) {
      Set<Long> leaving = mayForget() ? farewell.choose(needs, from, cutMicros) : Set.of();
      maker.forget(leaving);
      var draft = new Draft(ledger, run.name());
      Set<Long> sources = maker.write(watchIds, forgetting, draft::append);
      draft.commit(parent.number(), newest.number(), lastWatchId, cutMicros, sources, leaving);
      committed = true;
    } else if (goesBack) {
      return holdsOfLateWatches(needs, last);
    }
    return maker.holds();
  }

  /** A base that leaves a watch out, or that is made again for one, forgets nobody. */
  private boolean mayForget() {
    return newest.equals(parent) && run.watches().stream().allMatch(newest::covers);
  }

  /** Watches that the base was made with need nothing in its cut. */
  private List<Needs.Hold> holdsOfLateWatches(List<Needs> needs, Base last) {
    String late =
        run.watches().stream()
            .filter(watch -> !newest.covers(watch))
            .map(RunWatch::name)
            .limit(MAX_NAMED)
            .collect(Collectors.joining(", "));
    return last.cutoffs().stream()
        .filter(at -> needs.stream().anyMatch(each -> !each.spares(at)))
        .limit(MAX_NAMED)
        .map(
            at ->
                new Needs.Hold(
                    "a watch that was added late ("
                        + late
                        + ") still needs old history of "
                        + at.process(),
                    parent.madeMicros()))
        .toList();
  }

  /** Gives up as soon as another node has made the base. */
  private void read(long history, long offset, byte[] into, int length) {
    Retention now = ledger.view().retention(run.name());
    if (now == null || !now.newest().equals(newest)) {
      throw new BadInputException("another node has made the base meanwhile");
    }
    histories.read(history, offset, into, length);
  }

  /**
   * A base writes all preludes again, and those grow with the keys under NOT and with the processes
   * that have ended. Waiting for enough new history keeps that cost a fixed part of the history's.
   */
  static boolean isWorthwhile(long newBytes, long preludeBytes) {
    return preludeBytes <= Math.max(SLIGHT_BYTES, newBytes / NEW_PER_PRELUDE);
  }

  /**
   * It takes about four bases to forget a process. If those waited for history alone, a quiet run's
   * preludes would grow meanwhile, and each wait would be longer than the last.
   */
  static boolean keepsUpWithProcesses(long newHistories, long oldHistories) {
    return OLD_PER_NEW_HISTORY * newHistories >= oldHistories;
  }
}
