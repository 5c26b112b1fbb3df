package io.cutwatch.simulation;

import io.cutwatch.ledger.RunWatch;
import io.cutwatch.ledger.Verdict;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Pieces;
import io.cutwatch.model.RunFacts;
import io.cutwatch.oracle.Match;
import io.cutwatch.properties.Judge;
import io.cutwatch.store.Store;
import io.cutwatch.store.StoreStatus;
import io.cutwatch.store.bytes.Copy;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Placement;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/** Holds the system to its promises. Each check throws an {@link AssertionError}. */
final class Promises {
  private final World world;
  private final Judge judge;
  private final Map<Long, Long> confirmed = new HashMap<>();
  private final Set<SimulatedNode> damagedNodes = new HashSet<>();
  private boolean historyLost;

  Promises(World world) {
    this.world = world;
    judge = new Judge(world.scenario);
  }

  static void require(boolean kept, String broken) {
    if (!kept) {
      throw new AssertionError(broken);
    }
  }

  /** Call it just before each harm to the disk. */
  void diskDamaged(SimulatedNode node) {
    world.custody.aboutToDamage(node);
    damagedNodes.add(node);
  }

  int damagedDisks() {
    return damagedNodes.size();
  }

  boolean isDamaged(SimulatedNode node) {
    return damagedNodes.contains(node);
  }

  void historyLost() {
    historyLost = true;
  }

  /**
   * A store tells only of bytes that were written, and of times at which the process lived or, with
   * all of an ended history, was down.
   */
  void checkGrowth(long history, long length, long aliveMicros) {
    FakeSpool spool = world.spool(history);
    require(length <= spool.length(), "a store reported bytes that were never written");
    require(
        aliveMicros == 0
            || spool.wasAlive(aliveMicros, length)
            || spool.wasDown(aliveMicros, length),
        "a false sighting");
    confirmed.merge(history, length, Math::max);
  }

  void checkPage(Pieces page) {
    for (int i = 0; i < page.count(); i++) {
      int start = page.starts()[i];
      checkGrowth(
          page.histories()[i], page.offsets()[i] + page.lengths()[i], page.aliveMicros()[i]);
      checkBytes(
          page.histories()[i],
          page.offsets()[i],
          Arrays.copyOfRange(page.bytes(), start, start + page.lengths()[i]));
    }
  }

  void checkBytes(long history, long offset, byte[] bytes) {
    FakeSpool spool = world.spool(history);
    require(
        Arrays.equals(
            bytes,
            0,
            bytes.length,
            spool.history.bytes(),
            (int) offset,
            (int) offset + bytes.length),
        "a store served wrong bytes of " + spool.process());
  }

  /** If the power failed everywhere now, enough disks would still have all that is confirmed. */
  void checkDurability() {
    for (SimulatedNode node : world.nodes) {
      Store store = node.store();
      if (store != null) {
        store.histories(
            World.RUN, (run, history, length, alive) -> checkGrowth(history, length, alive));
      }
    }
    // While each copy has a zone to itself, all the disks of a zone count as one.
    boolean byZone = world.custody.alwaysSpannedZones();
    Map<String, List<Store>> survivors = new HashMap<>();
    Set<String> harmed = new HashSet<>();
    for (SimulatedNode node : world.nodes) {
      Store recovered = Autopsy.recover(node.disk.afterPowerLoss(), world);
      // Whatever a damaged disk can still serve must be right too.
      world.spools.values().forEach(spool -> copies(List.of(List.of(recovered)), spool));
      String unit = byZone ? node.zone : node.name;
      survivors.computeIfAbsent(unit, none -> new ArrayList<>()).add(recovered);
      if (isDamaged(node)) {
        harmed.add(unit);
      }
    }
    survivors.keySet().removeAll(harmed);
    for (FakeSpool spool : world.spools.values()) {
      long copies = copies(survivors.values(), spool);
      require(
          copies >= world.custody.leastQuorum() - harmed.size(),
          "confirmed bytes are safe on only " + copies + (byZone ? " zones" : " disks"));
    }
  }

  /** There are no false alarms, and a cut is the earliest unless it says what may hide one. */
  void checkDetection(Detection detection) {
    if (historyLost && !detection.afterGaps().isEmpty()) {
      judge.answer(detection.watch()).matchOf(detection.bindings());
    } else {
      judge.detected(detection);
    }
  }

  /** A conclusion with no gaps rests on whole, confirmed histories, and nothing was missed. */
  void checkVerdicts() {
    if (!world.ledger.hasRun()) {
      return;
    }
    checkLists();
    for (FakeSpool spool : world.spools.values()) {
      require(
          !world.retention.hasForgotten(spool)
              || (spool.discarded
                  && !world
                      .ledger
                      .state()
                      .confirmedLengths(World.RUN)
                      .containsKey(spool.history.id())),
          spool.process() + " is forgotten, but its host or the ledger has it");
    }
    for (RunWatch watch : world.ledger.run().watches()) {
      if (watch.conclusion() != null && watch.conclusion().gaps().isEmpty()) {
        for (FakeSpool spool : world.spools.values()) {
          require(
              spool.history.whole() && confirmed(spool) == spool.history.bytes().length,
              watch.name() + " was concluded without all of " + spool.process());
        }
        require(missed(watch).isEmpty(), watch.name() + " was concluded, but missed a match");
      }
    }
  }

  /** A run stops waiting for hosts only when the ledger knows of every history. */
  private void checkLists() {
    RunFacts facts = world.ledger.run().facts();
    if (facts.finished() && facts.unconfirmedHosts().isEmpty()) {
      for (FakeSpool spool : world.spools.values()) {
        require(
            isNamedLost(spool)
                || world.retention.hasForgotten(spool)
                || facts.listed().stream().anyMatch(each -> each.history() == spool.history.id()),
            "every host is confirmed, but none has listed " + spool.process());
      }
    }
  }

  /** What still stands between the healed system and its final state, or "" if nothing does. */
  String outstanding() {
    if (world.ledger.memberNodes().stream()
        .anyMatch(node -> node.gone || world.ledger.isLeaving(node))) {
      return "a leave has not ended: " + world.ledger.state().handover();
    }
    if (world.ledger.members().stream().anyMatch(ClusterView.Member::absent)) {
      return "a node that runs is absent";
    }
    if (!world.ledger.run().facts().unconfirmedHosts().isEmpty()) {
      return "a host has not listed its histories";
    }
    for (RunWatch watch : world.ledger.run().watches()) {
      if (watch.conclusion() == null) {
        return watch.name() + " has no conclusion";
      }
      if (!historyLost && !(missed(watch).isEmpty() && hasTheOraclesVerdict(watch))) {
        return watch.name() + " missed " + missed(watch) + ", and ended as " + watch;
      }
    }
    for (FakeSpool spool : world.spools.values()) {
      if (isNamedLost(spool) && !isShipped(spool)) {
        continue;
      }
      if (spool.history.whole() && !spool.deleted) {
        return "the spool of " + spool.process() + " is still there";
      }
      if (spool.deleted && !spool.isLost() && !historyLost && !isListed(spool)) {
        return "the spool of " + spool.process() + " is gone, but the ledger lacks its length";
      }
      if (spool.isLost() && !isListedAsLost(spool)) {
        return "the loss of " + spool.process() + " is not in the ledger";
      }
      if (!historyLost && confirmed(spool) < spool.history.bytes().length) {
        return "not all of " + spool.process() + " is confirmed";
      }
    }
    return missingCopy(world.ledger.memberNodes());
  }

  private boolean isShipped(FakeSpool spool) {
    return world.hosts.stream()
        .noneMatch(host -> (host.gone || host.abandoned) && host.spools.containsValue(spool));
  }

  private boolean isListed(FakeSpool spool) {
    return world.retention.hasForgotten(spool)
        || world.ledger.run().facts().listed().stream()
            .anyMatch(
                listed ->
                    listed.history() == spool.history.id() && listed.length() == spool.length());
  }

  /** Where the ledger says that the history's loss begins, if it names one. */
  long namedLostFrom(FakeSpool spool) {
    return isNamedLost(spool)
        ? world.ledger.state().confirmedLengths(World.RUN).getOrDefault(spool.history.id(), 0L)
        : Long.MAX_VALUE;
  }

  private boolean isNamedLost(FakeSpool spool) {
    return world.ledger.hasRun()
        && (world.ledger.state().isLost(World.RUN, spool.history.id())
            || world.hosts.stream()
                .anyMatch(host -> host.abandoned && host.spools.containsValue(spool)));
  }

  boolean isListedAsLost(FakeSpool spool) {
    return world.ledger.run().facts().losses().stream()
        .anyMatch(loss -> Long.valueOf(spool.history.id()).equals(loss.history()));
  }

  private boolean hasTheOraclesVerdict(RunWatch watch) {
    boolean whole = world.scenario.unfinished().isEmpty();
    Verdict verdict = watch.verdict();
    return verdict.name().equals(judge.answer(watch.name()).verdict().name())
        && watch.conclusion() != null
        && watch.conclusion().gaps().isEmpty() == whole;
  }

  /** Which of these nodes lacks a copy or has one too many, or "" if none does. */
  String missingCopy(List<SimulatedNode> nodes) {
    Placement placement = new Placement(world.ledger.members());
    for (SimulatedNode node : nodes) {
      Store store = node.store();
      for (FakeSpool spool : world.spools.values()) {
        int group = Placement.groupOf(spool.history.id());
        if (placement.belongsOn(node.id, group)
            && (store == null
                || !serves(
                    store,
                    spool,
                    start(spool),
                    Math.min(confirmed(spool), namedLostFrom(spool))))) {
          return node.name + " lacks its copy of " + spool.process();
        }
        if (!placement.belongsOn(node.id, group) && hasSegment(node, group)) {
          return node.name + " keeps a surplus copy of " + spool.process();
        }
      }
      if (node.disk.list("").stream().filter(name -> name.startsWith("run-")).count() > 1) {
        return node.name + " still has the files of a deleted run";
      }
      if (store != null
          && store.copies(World.RUN).stream()
              .anyMatch(copy -> world.retention.hasForgotten(world.spool(copy.history())))) {
        return node.name + " still has a forgotten history";
      }
      if (store != null && reportsMissingCopies(store.status())) {
        return node.name + " reports " + store.status();
      }
    }
    return "";
  }

  /** A store keeps what lies behind a lost history's hole, and so knows of that hole. */
  private boolean reportsMissingCopies(StoreStatus status) {
    return status.missingCopies()
        > status.share().lacks().stream()
            .filter(lack -> !lack.offered() && isNamedLost(world.spool(lack.history())))
            .count();
  }

  private static boolean hasSegment(SimulatedNode node, int group) {
    return node.disk.list("").stream()
        .flatMap(run -> node.disk.list(run).stream())
        .anyMatch(name -> name.startsWith("segment-" + group + "-"));
  }

  private List<Match> missed(RunWatch watch) {
    var answer = judge.answer(watch.name());
    List<Match> missed = new ArrayList<>(answer.matches());
    for (Detection detection : world.ledger.detections()) {
      if (detection.watch().equals(watch.name())) {
        missed.remove(answer.matchOf(detection.bindings()));
      }
    }
    return missed;
  }

  long confirmed(FakeSpool spool) {
    return Math.max(spool.everReleased(), confirmed.getOrDefault(spool.history.id(), 0L));
  }

  long start(FakeSpool spool) {
    return world.retention.hasForgotten(spool)
        ? spool.history.bytes().length
        : world.retention.oldest().cutoff(spool.history.id()).offset();
  }

  /**
   * The fewest of these sets of stores that any confirmed byte is on. Different bytes may be on
   * different ones.
   */
  private long copies(Collection<List<Store>> stores, FakeSpool spool) {
    long end = Math.min(confirmed(spool), namedLostFrom(spool));
    List<List<Store>> partial =
        stores.stream().filter(set -> !anyServes(set, spool, start(spool), end)).toList();
    int whole = stores.size() - partial.size();
    // Asking a store that has nothing for each byte took a quarter of the simulation's time.
    List<List<Store>> asked =
        partial.stream()
            .map(set -> set.stream().filter(store -> hasTheRun(store, spool, end)).toList())
            .toList();
    return whole
        + (whole >= Placement.CONFIRMING_COPIES
            ? 0
            : LongStream.range(start(spool), end)
                .map(at -> asked.stream().filter(set -> anyServes(set, spool, at, at + 1)).count())
                .min()
                .orElse(Placement.COPIES));
  }

  /** A read of no bytes fails only if the run is not there, or is trimmed beyond that place. */
  private static boolean hasTheRun(Store store, FakeSpool spool, long at) {
    try {
      store.read(World.RUN, spool.history.id(), at, new byte[0], 0);
      return true;
    } catch (UncheckedIOException lacking) {
      return false;
    }
  }

  private boolean anyServes(List<Store> stores, FakeSpool spool, long from, long to) {
    return stores.stream().anyMatch(store -> serves(store, spool, from, to));
  }

  /** Each stretch is read whole, which is far quicker than searching for the holes. */
  void checkWhatItClaims(Store store) {
    List<Copy> copies = store.copies(World.RUN);
    for (FakeSpool spool : world.spools.values()) {
      long start = start(spool);
      for (Copy copy : copies) {
        if (copy.history() == spool.history.id()) {
          serves(store, spool, start, copy.length());
          copy.behindHoles()
              .forEach(each -> serves(store, spool, Math.max(start, each.from()), each.to()));
        }
      }
    }
  }

  /** A store may lack bytes, but must never serve wrong ones. */
  boolean serves(Store store, FakeSpool spool, long from, long to) {
    if (from < to) {
      byte[] bytes = new byte[(int) (to - from)];
      try {
        store.read(World.RUN, spool.history.id(), from, bytes, bytes.length);
      } catch (UncheckedIOException lacking) {
        return false;
      }
      checkBytes(spool.history.id(), from, bytes);
    }
    return true;
  }
}
