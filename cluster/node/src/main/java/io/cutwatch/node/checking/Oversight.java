package io.cutwatch.node.checking;

import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.Run;
import io.cutwatch.node.histories.Histories;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.store.StoreStatus;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A cluster node's round of looking at how checking goes: who must step in, and what to spread. */
public final class Oversight {
  private final Checkers checkers;
  private final Histories histories;
  private final Peers peers;
  private final Standby standby;
  private final Spreader spreader;

  public Oversight(
      Ledger ledger, Plans plans, Checkers checkers, Histories histories, Peers peers) {
    this.checkers = checkers;
    this.histories = histories;
    this.peers = peers;
    standby = new Standby(ledger.view(), plans);
    int cores = Runtime.getRuntime().availableProcessors();
    spreader =
        new Spreader(
            ledger,
            plans,
            new Spreader.Gauges(cores, this::histories, this::backlogBytes, this::strain));
  }

  /** The checking that this node should be doing for a run. Any thread may ask. */
  public Set<Job> jobs(Run run) {
    return standby.jobs(run);
  }

  /** One thread at a time. */
  public void review(long nowNanos) {
    var survey = new Survey(nodes -> peers.ask(nodes, Peer::health));
    standby.review(survey, nowNanos);
    List<Job> behind =
        checkers.health().stream()
            .filter(NodeHealth.Checking::behind)
            .map(NodeHealth.Checking::job)
            .toList();
    spreader.review(behind, survey, nowNanos);
  }

  private @Nullable Strain strain(Job job) {
    RunChecker checker = checkers.find(job);
    return checker == null ? null : checker.strain();
  }

  /** After an outage a checker's own lag rises, though it is gaining, as the rest comes in. */
  private long backlogBytes(Job job) {
    StoreStatus store = histories.status();
    long spooled = store.hosts().stream().mapToLong(StoreStatus.Host::unconfirmedBytes).sum();
    return checkers.lagBytes(job) + store.missingBytes() + spooled;
  }

  private int histories(Job job) {
    var count = new AtomicInteger();
    histories.list(job.run(), (run, history, length, alive) -> count.incrementAndGet());
    return count.get();
  }
}
