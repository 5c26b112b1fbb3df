package io.cutwatch.node;

import io.cutwatch.api.Timing;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.model.Build;
import io.cutwatch.model.Insight;
import io.cutwatch.model.WatchProgress;
import io.cutwatch.node.checking.Checkers;
import io.cutwatch.node.checking.Insights;
import io.cutwatch.node.checking.JobSnapshots;
import io.cutwatch.node.histories.Histories;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peer.Explained;
import io.cutwatch.node.peers.Question;
import io.cutwatch.node.peers.SnapshotSource;
import io.cutwatch.node.snapshots.Offer;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.store.StoreStatus;
import io.cutwatch.store.bytes.Copy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** This node's own answers. */
public final class LocalPeer implements Peer {
  private final DiskForecast disk = new DiskForecast();
  private final CoreMeter cores = new CoreMeter();
  private final DiskUse data;
  private final Histories histories;
  private final LedgerView ledger;
  private final Checkers checkers;
  private final JobSnapshots snapshots;
  private final Insights insights;
  private final ProcessNames names;
  private final Function<String, Upkeep> upkeep;
  private final Supplier<NodeHealth.Quorum> quorum;

  public LocalPeer(
      DiskUse data,
      Histories histories,
      Checkers checkers,
      JobSnapshots snapshots,
      Insights insights,
      LedgerView ledger,
      Function<String, Upkeep> upkeep,
      Supplier<NodeHealth.Quorum> quorum) {
    this.ledger = ledger;
    this.upkeep = upkeep;
    this.snapshots = snapshots;
    this.insights = insights;
    this.data = data;
    this.histories = histories;
    names = new ProcessNames(histories, ledger);
    this.checkers = checkers;
    this.quorum = quorum;
  }

  /** Call it every second or so, to measure the use of its disk and its cores. */
  public void readMeters(long nowNanos) {
    disk.freeIs(data.freeBytes(), nowNanos);
    cores.readIfDue(nowNanos);
  }

  @Override
  public NodeHealth health() {
    Runtime jvm = Runtime.getRuntime();
    StoreStatus store = histories.status();
    var missing = new MissingCopies(ledger, store);
    boolean unfillable = !missing.unfillable(List.of()).isEmpty();
    return new NodeHealth(
        quorum.get(),
        data.freeBytes(),
        jvm.totalMemory() - jvm.freeMemory(),
        new NodeHealth.Store(
            store.diskBytes(), missing.knownToStore(), unfillable, store.problem()),
        checkers.health(),
        snapshots.kept(),
        cores.latest());
  }

  @Override
  public Inventory inventory() {
    StoreStatus store = histories.status();
    var missing = new MissingCopies(ledger, store);
    List<StoreStatus.Lack> shorter = missing.shorterThanRecorded(histories);
    List<StoreStatus.Lack> uncounted = missing.unknownToStore(shorter);
    return new Inventory(
        store.hosts(),
        store.blindSpots(),
        missing.knownToStore() + uncounted.size(),
        missing.unfillable(uncounted),
        store.share().stored(),
        missing.wholeGroups(shorter),
        data.checkerBytes(),
        disk.secondsUntilFull(),
        Build.COMMIT);
  }

  @Override
  public Index index(Job job) {
    return insights.index(job);
  }

  @Override
  public Insight explain(Job job, Question question) {
    return insights.answer(job, question);
  }

  @Override
  public List<Explained> explainAll(Job job, List<Long> detections) {
    return insights.answerAll(job, detections);
  }

  @Override
  public Offer offer(Job job) {
    return snapshots.offer(job).join();
  }

  @Override
  public SnapshotSource snapshots() {
    return snapshots;
  }

  @Override
  public @Nullable Survey survey(Job job, SurveyTerms terms) {
    try {
      return Threads.get(snapshots.survey(job, terms), Survey.PATIENCE.toNanos());
    } catch (ExecutionException | CancellationException noAnswer) {
      return null;
    } catch (InterruptedException e) {
      throw Threads.interrupted(e);
    }
  }

  @Override
  public List<WatchProgress> progress(String run) {
    return checkers.progress(run);
  }

  @Override
  public List<Timing> timings(String run) {
    return checkers.timings(run);
  }

  @Override
  public List<Held> histories(String run) {
    Map<Long, Long> sightings = new HashMap<>();
    histories.listKept(run, (same, id, length, alive) -> sightings.put(id, alive));
    Map<Long, Long> checked = new HashMap<>();
    histories.list(run, (same, id, length, alive) -> checked.put(id, length));
    Map<Long, Copy> copies = new HashMap<>();
    checked.keySet().forEach(id -> copies.put(id, new Copy(id, 0, List.of())));
    histories.confirmedCopies(run).forEach(copy -> copies.put(copy.history(), copy));
    return copies.values().stream()
        .map(
            copy ->
                new Held(
                    copy.history(),
                    copy.length() == 0 ? "" : names.of(run, copy),
                    copy.length(),
                    sightings.getOrDefault(copy.history(), 0L),
                    copy.behindHoles(),
                    checked.getOrDefault(copy.history(), 0L)))
        .toList();
  }

  @Override
  public List<Copy> copies(String run) {
    return histories.copies(run);
  }

  @Override
  public Upkeep upkeep(String run) {
    return upkeep.apply(run);
  }

  @Override
  public byte[] read(String run, long history, long offset, int length) {
    byte[] bytes = new byte[length];
    histories.read(run, history, offset, bytes, length);
    return bytes;
  }
}
