package io.cutwatch.node.retention;

import io.cutwatch.checker.HistorySource;
import io.cutwatch.checker.base.BaseMaker;
import io.cutwatch.checker.base.Needs;
import io.cutwatch.checker.base.Standing;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Retention.StoredBase;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.Watch;
import io.cutwatch.model.Arming;
import io.cutwatch.node.checking.Footing;
import io.cutwatch.node.histories.Bases;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Makes a run's next base from what its checkers need, and commits it. */
final class Baser {
  /** A checker reads so much again in a few seconds. */
  private static final long SLIGHT_BYTES = 32L << 20;

  private static final int FREED_PER_KEPT = 4;

  private final Ledger ledger;
  private final Peers peers;

  Baser(Ledger ledger, Peers peers) {
    this.ledger = ledger;
    this.peers = peers;
  }

  /**
   * Makes none if the accounts are outdated, or if too little would be gained.
   *
   * @return what held the cut back
   */
  List<Needs.Hold> make(
      Run run, Retention retention, List<Footing.Account> accounts, long nowMicros) {
    StoredBase parent = retention.startFor(run.watches());
    Map<String, Long> watchIds =
        run.watches().stream()
            .flatMap(watch -> watch.armings().stream())
            .collect(Collectors.toMap(Arming::key, Arming::id));
    List<Needs> needs = accounts.stream().map(Footing.Account::needs).toList();
    List<Needs.Hold> holds = new ArrayList<>();
    needs.forEach(own -> holds.addAll(own.holds()));
    if (!accounts.stream()
            .allMatch(a -> a.base() == parent.number() && a.watchIds().equals(watchIds))
        || !needs.stream()
            .flatMap(own -> own.standings().stream())
            .map(Standing::watch)
            .collect(Collectors.toSet())
            .containsAll(watchIds.keySet())) {
      return holds;
    }
    Map<Long, Long> lengths =
        peers.histories(run.name(), peers.addresses()).stream()
            .collect(Collectors.toMap(Peer.Held::history, Peer.Held::length));
    HistorySource stored =
        (history, offset, into, length) ->
            System.arraycopy(peers.read(run.name(), history, offset, length), 0, into, 0, length);
    var maker =
        new BaseMaker(
            Bases.open(ledger.view(), run.name(), parent), stored, lengths, run.facts(), needs);
    holds.addAll(maker.holds());
    if (maker.advances() && isWorthwhile(maker.freedBytes(), maker.keptBytes())) {
      var draft = new Draft(ledger, run.name());
      Set<Long> sources = maker.write(watchIds, draft::append);
      long lastWatchId = run.watches().stream().mapToLong(Watch::id).max().orElse(0);
      draft.commit(parent.number(), lastWatchId, nowMicros, sources);
    }
    return holds;
  }

  /**
   * While a pause holds the cut back, it still creeps forward. A base at each such step would have
   * the checkers read the whole pause again and again.
   */
  static boolean isWorthwhile(long freedBytes, long keptBytes) {
    return keptBytes <= Math.max(SLIGHT_BYTES, freedBytes / FREED_PER_KEPT);
  }
}
