package io.cutwatch.ledger;

import io.cutwatch.model.Act;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.RunEnding;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.wire.Clearance;
import io.cutwatch.wire.HistoryLength;
import io.cutwatch.wire.HostId;
import io.cutwatch.wire.IdClaim;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The deterministic state machine: the same commands in the same order give the same state, with no
 * clock, randomness or thread of its own. One thread at a time applies commands; any may read.
 */
public final class LedgerState implements LedgerView {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerState.class);
  private static final String ACCEPTED = "";

  private final Listeners listeners = new Listeners();
  private final DetectionTable detections;
  private final BaseTable bases;
  private Catalog catalog = new Catalog();

  /** What readers see while the state is refilled, so that they never see it go back. */
  private @Nullable Catalog beforeRefill;

  public LedgerState(Table table) {
    detections = new DetectionTable(table);
    bases = new BaseTable(table);
  }

  public void addListener(LedgerListener listener) {
    listeners.add(listener);
  }

  public void removeListener(LedgerListener listener) {
    listeners.remove(listener);
  }

  /** Applies a command and tells the listeners. Returns the reason if it is refused. */
  public Optional<String> apply(UUID request, Command command) {
    if (command instanceof Command.RecordDetections found) {
      return addDetections(request, List.of(found));
    } else if (command instanceof Command.RecordAll all) {
      return addDetections(request, all.parts());
    }
    List<Consumer<LedgerListener>> news = new ArrayList<>();
    String outcome;
    synchronized (this) {
      countCommand(request);
      outcome = catalog.outcomes.get(request);
      if (outcome == null) {
        try {
          change(command, news);
          outcome = ACCEPTED;
        } catch (RuntimeException e) {
          outcome = refusalOf(command, e);
        }
        // Those would crowd out the requests that must not be repeated.
        if (!(command instanceof Command.Repeatable)) {
          catalog.remember(request, outcome);
        }
      }
    }
    tell(news);
    return outcome.equals(ACCEPTED) ? Optional.empty() : Optional.of(outcome);
  }

  /** Writes to the table without the lock, so that a flood does not hold up readers. */
  private Optional<String> addDetections(UUID request, List<Command.RecordDetections> commands) {
    List<DetectionTable.Part> parts = new ArrayList<>();
    Optional<String> refusal = Optional.empty();
    for (Command.RecordDetections found : commands) {
      RunRecord run;
      WatchRecord watch;
      synchronized (this) {
        run = catalog.runs.get(found.run());
        watch = run == null ? null : run.findWatch(found.watchId());
      }
      try {
        if (run != null && watch != null && run.takes(found)) {
          parts.add(new DetectionTable.Part(run, watch, found));
        }
      } catch (RuntimeException e) {
        refusal = Optional.of(refusalOf(found, e));
      }
    }
    try {
      detections.add(parts);
    } catch (RuntimeException e) {
      refusal = Optional.of(refusalOf(commands.get(0), e));
      parts.clear();
    }
    Set<String> grown = new LinkedHashSet<>();
    synchronized (this) {
      countCommand(request);
      for (DetectionTable.Part part : parts) {
        if (!part.fresh.isEmpty()) {
          part.run.countDetections(part.fresh.size(), part.largestBytes);
          part.watch.countDetections(part.fresh, part.known);
          grown.add(part.run.name);
        }
      }
    }
    grown.forEach(listeners::detectionsAdded);
    return refusal;
  }

  private void countCommand(UUID request) {
    if (catalog.version++ == 0) {
      catalog.clusterId = request.getLeastSignificantBits();
    }
  }

  private static String refusalOf(Command command, RuntimeException fault) {
    if (fault instanceof TableFailure) {
      throw fault;
    } else if (fault instanceof BadInputException) {
      return Refusals.shorten(String.valueOf(fault.getMessage()));
    }
    // Every node meets the same fault. Stopping would end the ledger at this entry for good.
    LOG.error("A malformed command was refused", fault);
    return "malformed " + command.getClass().getSimpleName();
  }

  private void change(Command command, List<Consumer<LedgerListener>> news) {
    if (command instanceof Command.OfHost change) {
      for (String run : HostChanges.apply(change, catalog)) {
        news.add(listener -> listener.runChanged(run));
      }
      news.add(LedgerListener::clusterChanged);
    } else if (command instanceof Command.IfRoom adding) {
      if (adding.premise() != null) {
        catalog.run(adding.premise().run()).require(adding.premise());
      }
      Refusals.checkRoom(catalog.termsEverAdded + adding.terms(), adding.ceiling());
      change(adding.command(), news);
      catalog.termsEverAdded += adding.terms();
    } else if (command instanceof Command.IfCatalogRoom adding) {
      if (catalog.bytesEverAdded > adding.ceiling()) {
        throw new BadInputException(Refusals.OVERTAKEN);
      }
      change(adding.command(), news);
      catalog.bytesEverAdded += adding.bytes();
    } else if (command instanceof Command.Logged logged) {
      if (logged.command() != null) {
        change(logged.command(), news);
      }
      catalog.acts.add(logged.act());
    } else if (command instanceof Command.Revoke revoke) {
      catalog.revoked.add(revoke.credential());
      news.add(LedgerListener::clusterChanged);
    } else if (command instanceof Command.PutMember put) {
      change(new Command.PutMembers(List.of(put.member())), news);
    } else if (command instanceof Command.PutMembers put) {
      put.members().forEach(member -> Refusals.checkName("node", member.name()));
      put.members().forEach(catalog::putMember);
      news.add(LedgerListener::clusterChanged);
    } else if (command instanceof Command.SetZone set) {
      catalog.setZone(set.name(), set.zone());
      news.add(LedgerListener::clusterChanged);
    } else if (command instanceof Command.SetPresence set) {
      catalog.setPresence(set.name(), set.presence());
      news.add(LedgerListener::clusterChanged);
    } else if (command instanceof Command.RemoveMember remove) {
      catalog.removeMember(remove.name());
      news.add(LedgerListener::clusterChanged);
    } else if (command instanceof Command.BeginLeave leave) {
      catalog.beginLeave(leave.name());
      news.add(LedgerListener::clusterChanged);
    } else if (command instanceof Command.CallOffLeave leave) {
      catalog.callOffLeave(leave.name());
      news.add(LedgerListener::clusterChanged);
    } else if (command instanceof Command.NoteStray stray) {
      catalog.noteStray(stray.name());
    } else if (command instanceof Command.ForgetStray stray) {
      catalog.strays.remove(stray.name());
    } else if (command instanceof Command.EndLeave leave) {
      catalog.endLeave(leave.name());
      news.add(LedgerListener::clusterChanged);
    } else if (command instanceof Command.FinishLeave leave) {
      catalog.finishLeave(leave);
      news.add(LedgerListener::clusterChanged);
    } else if (command instanceof Command.MarkSlow mark) {
      catalog.markSlow(mark);
      news.add(LedgerListener::clusterChanged);
    } else if (command instanceof Command.RecordLengths record) {
      catalog.record(record).forEach(run -> news.add(listener -> listener.runChanged(run)));
    } else if (command instanceof Command.ReportLengths report) {
      catalog.report(report);
    } else if (command instanceof Command.Verified word) {
      catalog.handover.verified(word);
    } else if (command instanceof Command.ClaimIds claim) {
      catalog.claim(claim).forEach(run -> news.add(listener -> listener.runChanged(run)));
    } else if (command instanceof Command.OfRetention change) {
      catalog.run(change.run()).changeRetention(change, bases);
      if (RetentionRecord.isNews(change)) {
        news.add(listener -> listener.runChanged(change.run()));
      }
    } else if (!(command instanceof Command.Done)) {
      String run = changeRun(command);
      news.add(listener -> listener.runChanged(run));
    }
  }

  /** Applies a command that may bring watches or a roster, and returns the run's name. */
  private String changeWatches(Command command, WatchCheck check) {
    if (command instanceof Command.StartRun start) {
      catalog.start(start, check);
      return start.run();
    } else if (command instanceof Command.FinishRun finish) {
      catalog.finish(finish, check);
      return finish.run();
    }
    var add = (Command.AddWatches) command;
    catalog.run(add.run()).addWatches(add.watches(), check);
    return add.run();
  }

  /** Applies a command that concerns one run, and returns the run's name. */
  private String changeRun(Command command) {
    if (command instanceof Command.Refuse refuse) {
      throw new BadInputException(refuse.cause());
    } else if (command instanceof Command.Vetted vetted) {
      return changeWatches(vetted.command(), new WatchCheck.Done(vetted.noRosterThrough()));
    } else if (command instanceof Command.StartRun
        || command instanceof Command.FinishRun
        || command instanceof Command.AddWatches) {
      return changeWatches(command, new WatchCheck.InLedger());
    } else if (command instanceof Command.DeleteRun delete) {
      detections.deleteRun(catalog.run(delete.run()).id);
      catalog.runs.remove(delete.run());
      catalog.deletedRuns.add(delete.run());
      return delete.run();
    } else if (command instanceof Command.RecordEnding ended) {
      catalog.run(ended.run()).ending = ended.ending();
      return ended.run();
    } else if (command instanceof Command.RemoveWatches remove) {
      catalog.run(remove.run()).removeWatches(remove.names());
      return remove.run();
    } else if (command instanceof Command.RearmWatch rearm) {
      catalog.run(rearm.run()).rearm(rearm);
      return rearm.run();
    } else if (command instanceof Command.ListHistories list) {
      catalog.list(list);
      return list.run();
    } else if (command instanceof Command.ReportClock report) {
      catalog.run(report.run()).reportClock(report);
      return report.run();
    } else if (command instanceof Command.Discarded word) {
      catalog.run(word.run()).discard(word);
      return word.run();
    } else if (command instanceof Command.CallRoll call) {
      catalog.run(call.run()).callRoll(call.number(), call.afterMicros());
      return call.run();
    } else if (command instanceof Command.AnswerRoll answer) {
      catalog.run(answer.run()).answerRoll(answer);
      return answer.run();
    } else if (command instanceof Command.Lose lose) {
      catalog.run(lose.run()).lose(lose.loss());
      return lose.run();
    } else if (command instanceof Command.LoseAll lose) {
      lose.losses().forEach(catalog.run(lose.run())::lose);
      return lose.run();
    } else if (command instanceof Command.WriteOff gone) {
      catalog.run(gone.run()).writeOff(HistoryLength.unpack(gone.lengths()));
      return gone.run();
    } else if (command instanceof Command.OfSpread change) {
      if (!catalog.deletedRuns.contains(change.run())) {
        catalog.run(change.run()).changeSpread(change);
      }
      return change.run();
    } else if (command instanceof Command.ConcludeAll all) {
      all.conclusions().forEach(this::changeRun);
      return all.run();
    }
    var conclude = (Command.Conclude) command;
    if (!catalog.deletedRuns.contains(conclude.run())) {
      catalog.run(conclude.run()).conclude(conclude);
    }
    return conclude.run();
  }

  private void tell(List<Consumer<LedgerListener>> news) {
    news.forEach(item -> item.accept(listeners));
  }

  /** Everything that is not in the table. */
  public synchronized byte[] saveCatalog() {
    return Codec.encode(catalog);
  }

  /** Forgets everything. {@code clearTable} empties the table. */
  public void clear(Runnable clearTable) {
    restore(Codec.encode(new Catalog()), clearTable);
    showRefillAsItIs();
  }

  /**
   * Forgets everything, to be given the same commands again. Until it is as far as it was, it looks
   * like a ledger that lags, and detections cannot be read.
   */
  public void clearForRefill(Runnable clearTable) {
    restore(
        Codec.encode(new Catalog()),
        () -> {
          Catalog last = shown();
          clearTable.run();
          beforeRefill = last;
        });
  }

  /** For when the commands turn out not to be the same. */
  public synchronized void showRefillAsItIs() {
    beforeRefill = null;
  }

  /** Call with the lock held. */
  private Catalog shown() {
    if (beforeRefill != null && catalog.version >= beforeRefill.version) {
      beforeRefill = null;
    }
    return beforeRefill == null ? catalog : beforeRefill;
  }

  @SuppressWarnings("ReferenceEquality")
  private synchronized void requireWholeTable() {
    if (shown() != catalog) {
      throw new UncheckedIOException(new IOException("its ledger is recovering from a disk fault"));
    }
  }

  /** Takes over a saved state. {@code restoreTable} puts the table's part of it in place. */
  public void restore(byte[] savedCatalog, Runnable restoreTable) {
    Catalog restored = Codec.decode(savedCatalog, Catalog.class);
    restored.outcomes.replaceAll((request, outcome) -> Refusals.shorten(outcome));
    Set<String> runs = new HashSet<>(restored.runs.keySet());
    synchronized (this) {
      runs.addAll(catalog.runs.keySet());
      restoreTable.run();
      catalog = restored;
    }
    List<Consumer<LedgerListener>> news = new ArrayList<>();
    news.add(LedgerListener::clusterChanged);
    for (String run : runs) {
      news.add(listener -> listener.runChanged(run));
      news.add(listener -> listener.detectionsAdded(run));
    }
    tell(news);
  }

  @Override
  public synchronized List<Run> runs() {
    return shown().runs.values().stream().map(RunRecord::toRun).toList();
  }

  @Override
  public synchronized Optional<Run> findRun(String name) {
    return Optional.ofNullable(shown().runs.get(name)).map(RunRecord::toRun);
  }

  @Override
  public synchronized Run run(String name) {
    return shown().run(name).toRun();
  }

  @Override
  public synchronized long factsVersion(String run) {
    RunRecord record = shown().runs.get(run);
    return record == null ? 0 : record.factsVersion();
  }

  @Override
  public synchronized Map<String, Long> factsVersions() {
    Map<String, Long> versions = new HashMap<>();
    shown().runs.forEach((name, record) -> versions.put(name, record.factsVersion()));
    return versions;
  }

  @Override
  public synchronized @Nullable Retention retention(String run) {
    RunRecord record = shown().runs.get(run);
    return record == null || record.retention == null ? null : record.retention.toRetention();
  }

  @Override
  public synchronized long clocksVersion(String run) {
    RunRecord record = shown().runs.get(run);
    return record == null ? 0 : record.clocksVersion;
  }

  @Override
  public synchronized DetectionExtent extent(String run) {
    return shown().run(run).extent();
  }

  @Override
  public synchronized List<String> deletedRuns() {
    return List.copyOf(shown().deletedRuns);
  }

  @Override
  public synchronized long version() {
    return shown().version;
  }

  @Override
  public synchronized long termsEverAdded() {
    return shown().termsEverAdded;
  }

  @Override
  public synchronized long catalogBytesEverAdded() {
    return shown().bytesEverAdded;
  }

  @Override
  public synchronized long clusterId() {
    return shown().clusterId;
  }

  @Override
  public synchronized List<HostId> hosts() {
    return shown().registry.all();
  }

  @Override
  public synchronized Set<String> revoked() {
    return Set.copyOf(shown().revoked);
  }

  @Override
  public synchronized List<Act> acts() {
    return shown().acts.all();
  }

  @Override
  public synchronized String projectOfHost(String host) {
    return shown().registry.projectOf(host);
  }

  @Override
  public synchronized @Nullable String projectOfRun(String run) {
    RunRecord record = shown().runs.get(run);
    return record == null ? null : record.project;
  }

  @Override
  public synchronized @Nullable List<String> coveredHosts(String run) {
    return shown().run(run).coveredHosts();
  }

  @Override
  public synchronized RunEnding ending(String run) {
    return shown().run(run).ending;
  }

  @Override
  public synchronized Optional<String> conditionOf(String run, long watchId) {
    return shown().run(run).conditionOf(watchId);
  }

  @Override
  public synchronized Optional<WatchSpec> specOf(String run, long watchId) {
    return Optional.ofNullable(shown().runs.get(run))
        .map(record -> record.findWatch(watchId))
        .map(watch -> watch.spec);
  }

  @Override
  public synchronized List<HostId> awaitedHosts(String run) {
    RunRecord record = shown().runs.get(run);
    return record == null ? List.of() : record.awaitedHosts();
  }

  @Override
  public synchronized List<HostId> deliveringHosts(String run) {
    RunRecord record = shown().runs.get(run);
    return record == null ? List.of() : record.lengths.deliveringHosts(record);
  }

  @Override
  public synchronized Optional<String> outcome(UUID request) {
    return Optional.ofNullable(shown().outcomes.get(request));
  }

  @Override
  public synchronized List<Member> members() {
    return List.copyOf(shown().members.values());
  }

  @Override
  public synchronized Set<String> leaving() {
    return Set.copyOf(shown().leaving);
  }

  @Override
  public synchronized boolean hasLeft(String node) {
    return shown().departed.contains(node);
  }

  @Override
  public synchronized List<String> strays() {
    return List.copyOf(shown().strays);
  }

  @Override
  public synchronized Set<String> slow() {
    return Set.copyOf(shown().slow);
  }

  @Override
  public synchronized Presence presence(String member) {
    return shown().presence(member);
  }

  @Override
  public synchronized boolean isReplaceable(String member) {
    return shown().isReplaceable(member);
  }

  @Override
  public synchronized long epoch() {
    return shown().handover.epoch;
  }

  @Override
  public synchronized long round() {
    return shown().handover.round;
  }

  @Override
  public synchronized Handover handover() {
    return shown().handover.toHandover(shown(), /* skipsVacantHosts= */ true);
  }

  @Override
  public synchronized Map<Long, Long> confirmedLengths(String run) {
    RunRecord record = shown().runs.get(run);
    return record == null ? Map.of() : record.lengths.select(record, history -> true);
  }

  @Override
  public synchronized Clearance clearance(String run) {
    return shown().endedOf(run).clearance();
  }

  @Override
  public synchronized Map<Long, Long> discardedHistories(String run) {
    return Map.copyOf(shown().endedOf(run).discarded());
  }

  @Override
  public synchronized ForgottenHistories forgotten(String run) {
    return shown().endedOf(run).forgotten();
  }

  @Override
  public synchronized List<Long> takenIds(String run, List<IdClaim> claims) {
    RunRecord record = shown().runs.get(run);
    return record == null ? List.of() : record.takenIds(claims);
  }

  @Override
  public synchronized boolean isLost(String run, long history) {
    RunRecord record = shown().runs.get(run);
    return record != null && record.isLost(history);
  }

  @Override
  public synchronized Map<Long, Long> lengthsOfLost(String run) {
    RunRecord record = shown().runs.get(run);
    return record == null || !record.hasLosses()
        ? Map.of()
        : record.lengths.select(record, record::isLost);
  }

  @Override
  public synchronized List<HistoryLength> unrecorded(String run, List<HistoryLength> lengths) {
    RunRecord record = shown().runs.get(run);
    return record == null
        ? List.of()
        : lengths.stream().filter(each -> record.lengths.isNews(each, record)).toList();
  }

  // Detections never change, so they are read and decoded without the lock. The table may be
  // cleared meanwhile.

  @Override
  public List<RecordedDetection> detections(String run, long after, int limit) {
    long runId;
    long last;
    synchronized (this) {
      requireWholeTable();
      RunRecord record = shown().run(run);
      runId = record.id;
      last = record.detections;
    }
    List<RecordedDetection> page = detections.pageOfRun(runId, after, last, limit);
    requireWholeTable();
    return page;
  }

  @Override
  public List<RecordedDetection> detections(String run, String watch, long skip, int limit) {
    long runId;
    long series;
    long last;
    synchronized (this) {
      requireWholeTable();
      RunRecord record = shown().run(run);
      runId = record.id;
      series = record.watch(watch).series();
      last = record.watch(watch).detections;
    }
    List<RecordedDetection> page = detections.pageOfWatch(runId, series, skip, last, limit);
    requireWholeTable();
    return page;
  }

  @Override
  public boolean isSettled(String run, long watchId, String instance) {
    long runId;
    synchronized (this) {
      RunRecord record = shown().runs.get(run);
      if (record == null) {
        return shown().deletedRuns.contains(run);
      } else if (record.isGone(watchId) || record.ids.haveCollided()) {
        return true;
      }
      runId = record.id;
    }
    return detections.sequenceOfInstance(runId, watchId, instance) > 0;
  }

  @Override
  public Optional<RecordedDetection> detectionOf(String run, long watchId, String instance) {
    RunRecord record;
    synchronized (this) {
      record = shown().runs.get(run);
    }
    if (record == null) {
      return Optional.empty();
    }
    long sequence = detections.sequenceOfInstance(record.id, watchId, instance);
    return detections.pageOfRun(record.id, sequence - 1, sequence, 1).stream().findFirst();
  }

  @Override
  public synchronized byte[] catalogOf(String run) {
    return Codec.encode(shown().withOnly(run));
  }

  @Override
  public List<Map.Entry<byte[], byte[]>> rowsOf(String run, byte @Nullable [] afterKey) {
    long runId;
    synchronized (this) {
      requireWholeTable();
      runId = shown().run(run).id;
    }
    List<Map.Entry<byte[], byte[]>> page = detections.rowsOfRun(runId, afterKey);
    requireWholeTable();
    return page;
  }

  @Override
  public synchronized byte @Nullable [] basePiece(String run, long base, long offset) {
    RunRecord record = shown().runs.get(run);
    Long draft = record == null || record.retention == null ? null : record.retention.draftOf(base);
    return record == null || draft == null ? null : bases.get(record.id, draft, offset);
  }

  @Override
  public Optional<Evidence> evidenceFrom(String run, long sequence) {
    RunRecord record;
    synchronized (this) {
      requireWholeTable();
      record = shown().runs.get(run);
    }
    return Optional.ofNullable(record)
        .map(found -> bases.evidenceFrom(found.id, Math.max(1, sequence)))
        .map(stored -> Codec.decode(stored, Evidence.class));
  }
}
