package io.cutwatch.shipper;

import io.cutwatch.model.Pause;
import io.cutwatch.model.RunFacts;
import io.cutwatch.wire.Clearance;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.HostRequest;
import io.cutwatch.wire.IdClaim;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A host's part in one run: it finds the histories, and tells the ledger about them. */
final class RunShipping {
  static final String REBOOT = "its host restarted before the history was stored in full";
  static final String DELETED = "its spool was deleted before the history was stored in full";
  static final String TRUNCATED = "its spool was truncated before the history was stored in full";
  static final String DAMAGED = "its spool was damaged before the history was stored in full";

  /** After this long a history is listed though unconfirmed, so that the gap can name it. */
  static final long CONFIRMATION_PATIENCE_MILLIS = 5_000;

  private static final int MAX_HISTORIES_PER_REQUEST = 1_000;
  private static final int MAX_IDS_PER_REQUEST = 20_000;

  /** A backlog of ended processes is opened so many at a time, since each takes a file handle. */
  private static final int MAX_ENDED_OPEN = 2_000;

  private static final long LEAST_EXPECTING_MILLIS = 10_000;

  final String name;
  final RunDirectory directory;

  private final Spools.Run spools;
  private final Dispatcher dispatcher;
  private final Archiver archiver;
  private final Allowances allowances = new Allowances();
  private final Discarder discarder;
  private final SpoolClocks clocks;
  private final Map<Long, Shipment> shipments = new LinkedHashMap<>();
  private final List<Shipment> unclaimed = new ArrayList<>();
  private final Set<Long> reportedLost = new HashSet<>();
  private @Nullable List<Long> opened;
  private @Nullable Map<Shipment, Long> lengthsAtFinish;
  private @Nullable Map<Long, Long> delivered;

  /** It stays due once the spools are deleted, since writing it makes their deletion last. */
  private boolean noteIsDue;

  private final long takenUpAtMillis;
  private long openedAtMillis;
  private long listByMillis;
  private boolean behind;
  private boolean marked;
  private boolean archiveChecked;
  private boolean listed;

  /**
   * Nothing is deleted while that mark is due, since only it shows that a restore lost the list.
   */
  private boolean markListed;

  private boolean archiveDeleted;

  RunShipping(RunDirectory directory, Dispatcher dispatcher, int endedKept) {
    this.directory = directory;
    this.name = directory.id.name();
    this.spools = directory.spools;
    this.dispatcher = dispatcher;
    this.archiver = new Archiver(this, endedKept);
    this.discarder = new Discarder(name, spools, dispatcher.requests);
    this.clocks = new SpoolClocks(name, dispatcher.clockWatch);
    takenUpAtMillis = dispatcher.clock.millis();
    openedAtMillis = takenUpAtMillis;
  }

  Collection<Shipment> shipments() {
    return shipments.values();
  }

  /** Whether the host's complete list has been given. */
  boolean hasListed() {
    return listed;
  }

  /** Whether the run has finished, and all that it had here is listed and gone. */
  boolean isDone() {
    return archiveDeleted && shipments.isEmpty();
  }

  /** Whether the run has finished, and more is left to do than to follow processes that go on. */
  boolean isFinishing() {
    return directory.isFinished()
        && !isDone()
        && (!listed || !archiveDeleted || dispatcher.clock.millis() < listByMillis);
  }

  /** Whether the host's list waits for bytes to be confirmed. */
  boolean awaitsConfirmation() {
    return lengthsAtFinish != null
        && lengthsAtFinish.entrySet().stream()
            .anyMatch(entry -> entry.getKey().confirmed() < entry.getValue());
  }

  /** Whether some spools are not yet open, and so neither shipped nor known. */
  boolean isBehind() {
    return behind;
  }

  /** Whether it has opened all the spools that it found at its last look. */
  boolean knowsEverySpool() {
    return listed || opened != null;
  }

  /**
   * Whether to look for new spools at each tick. Processes that have kept coming for some time are
   * expected to go on for twice as long, and those that all started together are not.
   */
  boolean expectsSpools(long nowMillis) {
    return behind
        || nowMillis - openedAtMillis
            < Math.max(LEAST_EXPECTING_MILLIS, 2 * (openedAtMillis - takenUpAtMillis));
  }

  /** Opens the spools that are new. If one cannot be opened, it throws after trying the rest. */
  void discover(boolean fresh) throws IOException {
    if (listed) {
      return;
    }
    List<Long> ids = spools.histories(fresh);
    try {
      openNew(ids);
    } finally {
      claimIds();
    }
  }

  private void openNew(List<Long> ids) throws IOException {
    if (ids.equals(opened)) {
      opened = ids;
      return;
    }
    opened = null;
    behind = true;
    IOException failure = null;
    long ended = shipments.values().stream().filter(Shipment::awaitsArchive).count();
    for (long id : ids) {
      if (shipments.containsKey(id)) {
        continue;
      }
      if (ended >= MAX_ENDED_OPEN) {
        return;
      }
      try {
        ended += open(id).awaitsArchive() ? 1 : 0;
      } catch (IOException e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
    opened = ids;
    behind = false;
  }

  private Shipment open(long id) throws IOException {
    Long end = delivered().get(id);
    Spools.History spool = spools.open(id);
    Shipment shipment;
    try {
      shipment = new Shipment(name, id, spool);
    } catch (IOException e) {
      spool.close();
      throw e;
    }
    if (end != null) {
      shipment.wasDeliveredAt(end);
    }
    shipments.put(id, shipment);
    unclaimed.add(shipment);
    allowances.opened(shipment);
    openedAtMillis = dispatcher.clock.millis();
    if (!shipment.isOfEarlierBoot()) {
      dispatcher.clockWatch.spoolOpened(dispatcher.views.run(name), spool.creation());
      clocks.opened(shipment);
    }
    if (shipment.isShippable() && dispatcher.streams.add(shipment, spools)) {
      dispatcher.routeSoon();
    }
    if (shipment.isLost()) {
      dispatcher.clockWatch.killedByReboot(
          dispatcher.views.run(name), reportLoss(shipment, REBOOT), spool.openedMicros());
    }
    return shipment;
  }

  /** The claims come before any list that has their histories. */
  private void claimIds() {
    while (!unclaimed.isEmpty()) {
      List<Shipment> next =
          unclaimed.subList(0, Math.min(unclaimed.size(), MAX_HISTORIES_PER_REQUEST));
      List<Shipment> part = List.copyOf(next);
      next.clear();
      dispatcher.requests.claim(
          new HostRequest.ClaimIds(name, part.stream().map(Shipment::claim).toList()),
          taken -> part.forEach(each -> claimed(each, !taken.contains(each.id))));
    }
    for (IdClaim twin : spools.takeTwins()) {
      dispatcher.requests.add(new HostRequest.ClaimIds(name, List.of(twin)));
    }
  }

  private void claimed(Shipment shipment, boolean ownsId) {
    if (ownsId) {
      shipment.ownsId = true;
      dispatcher.shipSoon();
    } else if (shipment.equals(shipments.get(shipment.id)) && shipment.isShippable()) {
      dispatcher.streams.remove(shipment);
      shipment.giveUp();
    }
  }

  private Map<Long, Long> delivered() throws IOException {
    delivered = delivered == null ? spools.delivered() : delivered;
    return delivered;
  }

  /** It comes before the listing that lets a verdict be final, which a later loss would undo. */
  private void noteDelivered() throws IOException {
    Map<Long, Long> lengths =
        shipments.values().stream()
            .filter(each -> each.isDelivered() && !each.isLost() && each.length > 0)
            .collect(Collectors.toMap(each -> each.id, each -> each.length));
    noteIsDue |= !delivered().entrySet().containsAll(lengths.entrySet());
    if (noteIsDue) {
      try {
        spools.noteDelivered(lengths);
        delivered = lengths;
        noteIsDue = false;
      } catch (IOException e) {
        dispatcher.noteTrouble(e); // A full disk must not hold up the list, which frees it.
      }
    }
  }

  private RunFacts.Loss reportLoss(Shipment shipment, String cause) {
    var loss = new RunFacts.Loss(shipment.id, shipment.spool.process(), cause);
    dispatcher.requests.add(new HostRequest.ReportLoss(name, loss));
    reportedLost.add(shipment.id);
    return loss;
  }

  /** This waits until the host must account for them, since a file may yet be put back. */
  private void giveUpCutShort() {
    for (Shipment shipment : shipments.values()) {
      if (shipment.isCutShort()) {
        dispatcher.streams.remove(shipment);
        shipment.giveUp();
        reportLoss(shipment, shipment.causeOfLoss());
      }
    }
  }

  private boolean isWhole() throws IOException {
    return directory.isWhole(id -> shipments.containsKey(id) || reportedLost.contains(id));
  }

  /**
   * Takes the next step towards the end of its histories. {@code checks}: of their processes too.
   */
  void tend(boolean checks) throws IOException {
    ClusterView.Run run = dispatcher.views.run(name);
    Pause pause = run == null ? null : run.pause();
    allowances.review(
        pause != null && !pause.lateHosts().contains(dispatcher.registration.id().name()),
        shipments.values());
    if (checks) {
      checkQuietProcesses();
    }
    Clearance clearance = run == null ? Clearance.NONE : run.clearance();
    if (directory.isFinished()) {
      finish(checks, clearance);
    } else {
      archive(checks, clearance);
    }
  }

  private void checkQuietProcesses() {
    for (Shipment shipment : shipments.values()) {
      try {
        if (!shipment.isOver() && shipment.hasBeenQuiet()) {
          shipment.checkProcess(dispatcher.clock.wallMicros());
        }
      } catch (IOException e) {
        dispatcher.noteTrouble(e);
      }
    }
  }

  /** Does the next step of letting ended processes go, until the host gives its complete list. */
  private void archive(boolean review, Clearance clearance) throws IOException {
    if (review) {
      clocks.review(shipments.values());
      archiver.review(clearance.round());
      discarder.review(clearance.round(), clearance.of(dispatcher.registration.id().name()));
    }
    archiver.step();
    discarder.step();
  }

  /** Lets go of a history whose spool has left the run's directory. */
  void forget(Shipment shipment) {
    shipments.remove(shipment.id);
    if (lengthsAtFinish != null) {
      lengthsAtFinish.remove(shipment);
    }
    close(shipment);
    opened = null;
  }

  /** Does the next step of what a finish calls for. */
  private void finish(boolean review, Clearance clearance) throws IOException {
    if (review) {
      clocks.review(shipments.values());
      giveUpCutShort();
    }
    if (listed) {
      if (markListed && dispatcher.requests.isEmpty()) {
        tryToMarkListed();
      }
      archiveDeleted = archiveDeleted || (!markListed && spools.deleteSomeArchived());
      listEndings();
      if (isDone()) {
        dispatcher.clockWatch.release(name);
      }
      return;
    }
    if (lengthsAtFinish == null) {
      if (behind && marked) {
        archive(review, clearance); // That makes room for the rest.
        return;
      }
      lengthsAtFinish = takeStock();
      if (lengthsAtFinish == null) {
        return;
      }
    }
    boolean patient = dispatcher.clock.millis() < listByMillis;
    for (Map.Entry<Shipment, Long> entry : lengthsAtFinish.entrySet()) {
      Shipment shipment = entry.getKey();
      if (shipment.isChanging()) {
        shipment.checkProcess(dispatcher.clock.wallMicros());
      }
      // A spool that is being opened may yet begin or go on, however long its process is paused.
      if (shipment.isChanging() || (patient && shipment.confirmed() < entry.getValue())) {
        return;
      }
    }
    if (!dispatcher.clockWatch.giveAccount(name)) {
      return;
    }
    noteDelivered();
    list(List.copyOf(shipments.values()), true, () -> {});
    listed = true;
    behind = false;
    markListed |= directory.isAwaited();
    lengthsAtFinish = null;
  }

  private void tryToMarkListed() {
    try {
      spools.put(Spools.Mark.LISTED);
      markListed = false;
    } catch (NoSuchFileException directoryIsGone) {
      markListed = false; // That is a sign of its own.
    } catch (IOException e) {
      dispatcher.noteTrouble(e);
    }
  }

  /** Null while the directory may lack histories, and the ledger does not know that yet. */
  private @Nullable Map<Shipment, Long> takeStock() throws IOException {
    if (!directory.isSound(false)) {
      return null;
    }
    // An earlier shipper may have given the list, and stopped before it had marked that.
    markListed |= !marked && spools.has(Spools.Mark.FINISHED);
    spools.put(Spools.Mark.FINISHED);
    marked = true;
    checkAll();
    if (behind || !isWhole() || !dispatcher.registration.isRootIntact()) {
      return null;
    }
    checkArchive();
    listByMillis = dispatcher.clock.millis() + CONFIRMATION_PATIENCE_MILLIS;
    Map<Shipment, Long> lengths = new LinkedHashMap<>();
    shipments.values().forEach(shipment -> lengths.put(shipment, shipment.length));
    return lengths;
  }

  /**
   * The ledger had all of each archived history, but may have been restored from a backup since.
   */
  private void checkArchive() throws IOException {
    if (archiveChecked) {
      return;
    }
    Map<Long, Long> lengths = spools.archived();
    List<Long> ids = List.copyOf(lengths.keySet());
    for (int from = 0; from < ids.size(); from += MAX_IDS_PER_REQUEST) {
      Map<Long, Long> part =
          ids.subList(from, Math.min(ids.size(), from + MAX_IDS_PER_REQUEST)).stream()
              .collect(Collectors.toMap(id -> id, lengths::get));
      dispatcher.requests.add(
          Doubt.Cause.SET_BACK.request(name, dispatcher.registration.id(), part));
    }
    archiveChecked = true;
  }

  /** Finds every history, unless it stays behind, and the state of each. */
  void checkAll() throws IOException {
    discover(true);
    Set<Long> present = listed || opened == null ? shipments.keySet() : Set.copyOf(opened);
    for (Shipment shipment : List.copyOf(shipments.values())) {
      if (present.contains(shipment.id)) {
        shipment.checkProcess(dispatcher.clock.wallMicros());
      } else if (!shipment.isOver()) {
        reportLoss(shipment, DELETED);
        forget(shipment);
      }
    }
    clocks.review(shipments.values());
  }

  /**
   * Lists again the histories that ended after the finish, and deletes the spools that are done.
   */
  private void listEndings() throws IOException {
    if (!dispatcher.clockWatch.giveAccount(name)
        || !dispatcher.requests.isEmpty()
        || listDelivered()
        || markListed) {
      return;
    }
    for (Shipment shipment : List.copyOf(shipments.values())) {
      if (shipment.isDelivered()) {
        forget(shipment);
        shipment.spool.delete();
      }
    }
  }

  private boolean listDelivered() throws IOException {
    noteDelivered();
    List<Shipment> unlisted =
        shipments.values().stream()
            .filter(shipment -> shipment.isDelivered() && shipment.listedLength < shipment.length)
            .toList();
    if (!unlisted.isEmpty()) {
      list(unlisted, false, () -> {});
    }
    return !unlisted.isEmpty();
  }

  /**
   * Whether nothing is left to ship or list, so that the shipper can stop. It lists if it can.
   *
   * @param forGood if not, a live run is not told that its processes have ended: they may restart
   */
  boolean handOver(boolean forGood) throws IOException {
    boolean lists = forGood || directory.isFinished();
    if (lists) {
      giveUpCutShort();
    }
    checkAll();
    if (behind
        || !(listed || (!directory.isFinished() && isWhole()))
        || !shipments.values().stream().allMatch(Shipment::isDelivered)) {
      return false;
    }
    if (!lists) {
      noteDelivered();
      return dispatcher.clockWatch.giveAccount(name);
    }
    checkArchive();
    return dispatcher.clockWatch.giveAccount(name) && !listDelivered();
  }

  /** Asks the ledger to list histories. {@code then} runs once it has them all. */
  void list(List<Shipment> all, boolean complete, Runnable then) {
    List<Shipment> part = new ArrayList<>();
    for (Shipment shipment : all) {
      if (part.size() == MAX_HISTORIES_PER_REQUEST) {
        listPart(part, false, () -> {});
        part = new ArrayList<>();
      }
      shipment.listedLength = shipment.isDelivered() ? shipment.length : -1;
      if (shipment.length > 0) {
        part.add(shipment);
      }
    }
    if (complete || !part.isEmpty()) {
      listPart(part, complete, then);
    } else {
      then.run();
    }
  }

  private void listPart(List<Shipment> part, boolean complete, Runnable then) {
    List<RunFacts.Listed> listings = part.stream().map(Shipment::listing).toList();
    List<Long> undelivered =
        part.stream().filter(each -> !each.isDelivered()).map(each -> each.id).toList();
    List<RunFacts.Listed> delivered =
        part.stream().filter(Shipment::isDelivered).map(Shipment::listing).toList();
    dispatcher.requests.add(
        new HostRequest.ListHistories(
            name, dispatcher.registration.id(), listings, complete, undelivered),
        () -> {
          delivered.forEach(this::noteListed);
          then.run();
        });
  }

  /** Until then a mark stays, from which a later shipper can tell that the spool was deleted. */
  private void noteListed(RunFacts.Listed listing) {
    Shipment shipment = shipments.get(listing.history());
    try {
      if (shipment != null) {
        shipment.spool.listed(listing.length());
      }
    } catch (IOException e) {
      dispatcher.noteTrouble(e);
    }
  }

  void close() {
    shipments.values().forEach(this::close);
    shipments.clear();
    dispatcher.streams.removeRun(name);
    dispatcher.clockWatch.drop(name);
  }

  private void close(Shipment shipment) {
    if (shipment.isShippable()) {
      dispatcher.streams.remove(shipment);
    }
    shipment.close();
  }
}
