package io.cutwatch.ledger;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.ClockAccount;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.DelayBudget;
import io.cutwatch.model.Gap;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.Projects;
import io.cutwatch.model.RollCall;
import io.cutwatch.model.RunEnding;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.RunFacts.Listed;
import io.cutwatch.model.RunFacts.Loss;
import io.cutwatch.model.Spread;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.wire.HistoryLength;
import io.cutwatch.wire.HostId;
import io.cutwatch.wire.IdClaim;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the state machine keeps of a run, and its rules. Each change checks all of its input before
 * it touches anything. The fields are a stored format.
 */
final class RunRecord {
  final long id;
  final String name;
  String project = Projects.NONE;
  long detections;
  RunEnding ending = RunEnding.CLEAN;

  /** The size is 0 in a catalog from before version 5, whatever the run has. */
  private int largestDetectionBytes;

  @Nullable RetentionRecord retention;

  /** Null for the default. */
  @Nullable Integer delayBudgetMillis;

  /** Null in a run from before version 7. */
  @Nullable RunClocks clocks;

  /** Those that retired before the finish. Null there too, since its snapshots would lack them. */
  @Nullable TreeSet<String> retiredHosts;

  final Map<String, WatchRecord> watches = new LinkedHashMap<>();
  final RunLengths lengths = new RunLengths();
  final RunIds ids = new RunIds();

  private final long startedMicros;
  private final boolean onlyNamedHosts;
  private @Nullable Long finishedMicros;
  private @Nullable List<String> roster;
  private final RunHosts spools = new RunHosts();
  private final Map<Long, Listed> listed = new TreeMap<>();
  private final List<Loss> losses = new ArrayList<>();
  private final RemovedWatches removed = new RemovedWatches();
  private long factsVersion = 1;

  /** As {@link LedgerView#clocksVersion}. Logs before version 8 leave it, as their snapshots do. */
  long clocksVersion;

  private long lastWatchId;
  private int spread = 1;

  /** Null until a share has been split: the run then has {@link #spread} equal ones. */
  private @Nullable Spread shares;

  /** Null before the first call, and after the finish. */
  private @Nullable RunRoll roll;

  /** Kept while a host may yet be abandoned. */
  private @Nullable RunRoll rollAtFinish;

  private transient @Nullable RollCall rollCall;
  private transient @Nullable RunFacts facts;
  private transient @Nullable Map<Long, WatchRecord> watchesById;
  private transient @Nullable Set<Object> lost;
  private transient @Nullable Boolean losesUnlisted;
  private final transient KeptGaps keptGaps = new KeptGaps();

  @JsonCreator
  RunRecord(
      @JsonProperty("id") long id,
      @JsonProperty("name") String name,
      @JsonProperty("startedMicros") long startedMicros,
      @JsonProperty("onlyNamedHosts") boolean onlyNamedHosts) {
    this.id = id;
    this.name = name;
    this.startedMicros = startedMicros;
    this.onlyNamedHosts = onlyNamedHosts;
  }

  @JsonSetter("hosts")
  void restoreHostsBeforeVersion6(Map<String, RunHosts.State> states) {
    states.forEach(spools::restore);
  }

  void describe(@Nullable List<String> givenRoster, List<String> namedHosts, WatchCheck check) {
    namedHosts.forEach(host -> Refusals.checkName("host", host));
    if (givenRoster != null) {
      List<String> processes = givenRoster.stream().distinct().toList();
      Refusals.checkCount("processes", processes.size(), Refusals.MAX_ROSTER);
      if (roster == null) {
        check.ofNewRoster(processes, watches.values());
        roster = processes;
        factsChanged();
      } else if (!Set.copyOf(roster).equals(Set.copyOf(processes))) {
        throw new BadInputException("run \"" + name + "\" already has a different roster");
      }
    }
    for (String host : namedHosts) {
      if (spools.name(Projects.hostName(project, host))) {
        hostsChanged();
      }
    }
  }

  void finish(long nowMicros) {
    if (finishedMicros == null) {
      finishedMicros = nowMicros;
      rollAtFinish = roll;
      roll = null;
      factsChanged();
    }
  }

  void addWatches(List<WatchSpec> specs, WatchCheck check) {
    Set<String> names = new HashSet<>();
    List<WatchSpec> fresh = new ArrayList<>();
    for (WatchSpec spec : specs) {
      Refusals.checkName("watch", spec.name());
      if (!names.add(spec.name())) {
        throw new BadInputException("watch \"" + spec.name() + "\" is given twice");
      }
      WatchRecord existing = watches.get(spec.name());
      if (existing == null) {
        fresh.add(spec);
      } else if (!existing.spec.equals(spec)) {
        throw new BadInputException(
            "run \"" + name + "\" already has a different watch \"" + spec.name() + '"');
      }
    }
    check.ofNewWatches(fresh, roster);
    Refusals.checkCount("watches", watches.size() + fresh.size(), Refusals.MAX_WATCHES);
    for (WatchSpec spec : fresh) {
      var watch = new WatchRecord(spec);
      watch.arm(++lastWatchId, spec);
      watches.put(spec.name(), watch);
    }
    watchesById = null;
  }

  void removeWatches(List<String> names) {
    names.forEach(this::watch);
    // The snapshots of a run from before version 7 would lack what its log adds.
    if (clocks != null) {
      names.stream().map(this::watch).forEach(removed::add);
    }
    names.forEach(watches::remove);
    watchesById = null;
  }

  Optional<String> conditionOf(long watchId) {
    return watches.values().stream()
        .filter(watch -> watch.ids.contains(watchId))
        .map(watch -> watch.spec.condition())
        .findAny()
        .or(() -> removed.conditionOf(watchId));
  }

  void require(Command.NoRosterYet premise) {
    if (roster != null
        || watches.values().stream()
            .anyMatch(
                w -> w.series() > premise.lastWatchId() && w.spec.condition().contains("*"))) {
      throw new BadInputException(Refusals.OVERTAKEN);
    }
  }

  void rearm(Command.RearmWatch given) {
    WatchRecord watch = watch(given.watch());
    Command.RearmWatch command = watch.inOrder(given);
    WatchSpec spec = watch.spec.since(command.sinceMicros());
    if (!spec.equals(watch.spec)) {
      if (command.nowMicros() != null) {
        Refusals.checkRearmings(command.watch(), watch.earlier.size() + 1);
        Long then = command.detectionsThen();
        watch.endArming(command.nowMicros(), then == null ? detections : then, detections);
      }
      watch.arm(++lastWatchId, spec);
      watchesById = null;
    }
  }

  WatchRecord watch(String watchName) {
    WatchRecord watch = watches.get(watchName);
    if (watch == null) {
      throw Refusals.noSuchWatch(name, watchName);
    }
    return watch;
  }

  /** The watch that has an arming with this id. */
  @Nullable WatchRecord findWatch(long watchId) {
    if (watchesById == null) {
      Map<Long, WatchRecord> byId = new HashMap<>();
      for (WatchRecord watch : watches.values()) {
        byId.put(watch.id(), watch);
        watch.earlier.forEach(ended -> byId.put(ended.id(), watch));
      }
      watchesById = byId;
    }
    return watchesById.get(watchId);
  }

  /** A copy that is behind may not have seen the watch yet; that is not the same as gone. */
  boolean isGone(long watchId) {
    return watchId <= lastWatchId && findWatch(watchId) == null;
  }

  void changeRetention(Command.OfRetention command, BaseTable table) {
    if (retention == null) {
      throw new BadInputException("run \"" + name + "\" has no retention");
    }
    retention.change(command, this, table);
  }

  void changeSpread(Command.OfSpread command) {
    if (command instanceof Command.RaiseSpread raise) {
      Refusals.checkCount("shares", raise.spread(), Spread.MAX);
      spread = Math.max(spread, raise.spread());
    } else if (command instanceof Command.SplitShare split && finishedMicros == null) {
      Refusals.checkCount("shares", split.donor().of() * split.racers().size(), Spread.MAX);
      shares = spread().split(split.donor(), split.racers());
    } else if (command instanceof Command.NarrowShare narrow && finishedMicros == null) {
      shares = spread().narrow(narrow.donor());
    } else if (command instanceof Command.CallOffSplit off && finishedMicros == null) {
      shares = spread().withoutHeirsOf(off.donor());
    }
  }

  /** The finish calls off any move, so that all conclusions are for the same shares. */
  private Spread spread() {
    Spread all = shares == null ? Spread.even(spread) : shares;
    return finishedMicros == null ? all : all.withoutHeirs();
  }

  void conclude(Command.Conclude command) {
    long watchId = command.watchId();
    Conclusion part = command.conclusion();
    if (part.share() < 0 || part.share() >= part.shares()) {
      throw new BadInputException("there is no share " + part.share() + " of " + part.shares());
    }
    WatchRecord watch = findWatch(watchId);
    if (watch == null || finishedMicros == null || part.factsVersion() != factsVersion) {
      return;
    }
    watch.arming(watchId).requireName(part.watch());
    // "Never held" is the one answer that must not rest on a checker's word alone.
    boolean whole = roster != null && facts().unconfirmedHosts().isEmpty() && !ids.haveCollided();
    if (whole || !part.gaps().isEmpty()) {
      WatchRecord arming = watch.arming(watchId);
      if (!command.ofVersion8() || !arming.hasEndedUnknownTo(part)) {
        arming.conclude(keptGaps.share(part), spread());
      }
    } else {
      throw new BadInputException("a conclusion lacks the gaps of run \"" + name + '"');
    }
  }

  /** This and the like return whether the run's facts or its roll call have changed. */
  boolean hostRegistered(HostId host, List<Long> earlierSpools) {
    boolean wasAwaited = spools.awaitsName(host.name());
    boolean joins = finishedMicros == null && (!onlyNamedHosts || spools.isNamed(host.name()));
    spools.register(host, earlierSpools, joins);
    lengths.hostRegistered(host, earlierSpools);
    boolean isCalled = roll != null || (finishedMicros == null && hasBreachOfOneGone());
    return (isCalled || spools.awaitsName(host.name()) != wasAwaited) && hostsChanged();
  }

  boolean hostRetired(HostId host) {
    if (finishedMicros == null) {
      if (retiredHosts != null && spools.awaits(host)) {
        retiredHosts.add(host.name());
      }
      spools.release(host);
      return hostsChanged();
    }
    return confirm(host);
  }

  boolean doubtList(HostId host, String cause, Map<Long, Long> unlessListed) {
    boolean dispelled =
        !unlessListed.isEmpty() && unlessListed.entrySet().stream().allMatch(this::isListed);
    if (dispelled) {
      return false;
    }
    return spools.awaits(host) ? loseUnlisted(cause, null) : loseUndelivered(host, cause);
  }

  /** The host has given its list, so only what it had yet to ship can have gone. */
  private boolean loseUndelivered(HostId host, String cause) {
    long before = factsVersion;
    for (long history : lengths.undeliveredBy(host)) {
      lose(new Loss(history, Objects.requireNonNull(listed.get(history)).process(), cause));
    }
    return factsVersion != before;
  }

  boolean isListed(Map.Entry<Long, Long> length) {
    Listed known = listed.get(length.getKey());
    return known == null ? isForgotten(length.getKey()) : known.length() >= length.getValue();
  }

  boolean isForgotten(long history) {
    return retention != null && retention.ended.forgotten().has(history);
  }

  void forget(List<Long> histories) {
    if (!histories.isEmpty()) {
      histories.forEach(listed::remove);
      lengths.forget(histories);
      ids.forget(histories);
      factsChanged();
    }
  }

  void discard(Command.Discarded word) {
    if (retention != null) {
      retention.ended.discard(HistoryLength.unpack(word.lengths()), listed);
    }
  }

  /** Returns whether the run's facts have changed. */
  boolean claim(List<IdClaim> claims) {
    long before = factsVersion;
    for (IdClaim claim : claims) {
      long history = claim.history();
      if (retention != null && isForgotten(history)) {
        if (!retention.ended.forgotten().hasMade(claim)) {
          collide(claim);
        }
      } else if (isListedAsAnothers(claim) || !ids.take(claim)) {
        collide(claim);
        // Or the checkers would wait for the records to which the second one's stamps refer.
        lose(new Loss(history, claim.process(), Gap.OF_A_COLLISION));
      }
    }
    return factsVersion != before;
  }

  List<Long> takenIds(List<IdClaim> claims) {
    return claims.stream().filter(this::refuses).map(IdClaim::history).toList();
  }

  private boolean refuses(IdClaim claim) {
    return isForgotten(claim.history()) || (ids.hasCollided(claim.history()) && !ids.grants(claim));
  }

  /** One that was archived before there were claims is known only by its name. */
  private boolean isListedAsAnothers(IdClaim claim) {
    Listed known = listed.get(claim.history());
    return known != null && !known.process().equals(claim.process());
  }

  private void collide(IdClaim claim) {
    ids.collide(claim.history());
    String id = HistoryIds.format(claim.history());
    loseUnlisted(
        "%s, %s. The second is \"%s\"".formatted(Gap.OF_A_COLLISION, id, claim.process()), null);
  }

  Map<Long, Listed> listed() {
    return listed;
  }

  void list(Command.ListHistories list) {
    if (list.complete() && finishedMicros == null) {
      throw new BadInputException("run \"" + name + "\" is not finished");
    }
    List<Listed> histories =
        list.histories().stream()
            .filter(each -> !isForgotten(each.history()) && !ids.hasCollided(each.history()))
            .toList();
    if (retention != null) {
      retention.ended.listedBy(list.host(), histories);
    }
    lengths.listed(list, histories, this);
    int changes = 0;
    for (Listed history : histories) {
      Listed known = listed.get(history.history());
      if (known == null
          || history.length() > known.length()
          || (history.length() == known.length() && history.aliveMicros() > known.aliveMicros())) {
        listed.put(history.history(), history);
        changes++;
      }
    }
    if (changes > 0) {
      factsChanged(changes);
    }
    if (list.complete()) {
      confirm(new HostId(list.host(), list.spool()));
    }
  }

  private boolean confirm(HostId host) {
    return spools.confirm(host) && hostsChanged();
  }

  void lose(Loss loss) {
    if (lost().add(subject(loss))) {
      losses.add(loss);
      factsChanged();
    } else if (loss.deadByMicros() != null) {
      date(subject(loss), loss.deadByMicros());
    }
  }

  /** Once every host has spoken, a verdict may be final. */
  private void date(Object subject, long deadByMicros) {
    for (int i = 0; i < losses.size(); i++) {
      Loss known = losses.get(i);
      if (known.deadByMicros() == null && subject(known).equals(subject) && !hasEveryList()) {
        losses.set(i, known.deadBy(deadByMicros));
        factsChanged();
      }
    }
  }

  private boolean hasEveryList() {
    return finishedMicros != null && awaitedHosts().isEmpty();
  }

  private Set<Object> lost() {
    if (lost == null) {
      lost = losses.stream().map(RunRecord::subject).collect(Collectors.toCollection(HashSet::new));
    }
    return lost;
  }

  boolean hasLosses() {
    return !losses.isEmpty();
  }

  /** Once every host has spoken, a history that none has listed went with a loss that has no id. */
  boolean isLost(long history) {
    if (!hasLosses()) {
      return false;
    }
    if (losesUnlisted == null) {
      losesUnlisted =
          facts().hasEveryList() && losses.stream().anyMatch(loss -> loss.history() == null);
    }
    return lost().contains(history) || (losesUnlisted && !listed.containsKey(history));
  }

  /** A verdict may have been reached without the bytes of a lost history that turn up now. */
  void record(List<HistoryLength> longer) {
    if (lengths.record(longer, this) && !lengths.predatesRecords) {
      factsChanged();
    }
  }

  void writeOff(List<HistoryLength> gone) {
    if (lengths.writeOff(gone, this)) {
      factsChanged();
    }
  }

  private static Object subject(Loss loss) {
    return loss.history() == null ? loss.process() : loss.history();
  }

  void reportClock(Command.ReportClock report) {
    if (clocks != null) {
      Clocks before = clocks();
      ClockAccount account = report.account();
      clocks.take(report, spools);
      if (account != null && account.calm() && finishedMicros == null) {
        clocks.endBreachesOfThoseGone(spools::awaitsExactly, clocks.latestWallMicros());
      }
      if (!clocks().equals(before)) {
        factsChanged();
        clocksVersion = account == null ? clocksVersion : factsVersion;
      }
    }
  }

  private boolean hasBreachOfOneGone() {
    return clocks != null && clocks.hasBreachOfOneGone(spools::awaitsExactly);
  }

  private Clocks clocks() {
    return clocks == null ? Clocks.EXACT : clocks.toClocks(hasEveryList());
  }

  void abandonHost(String host, List<Long> connected) {
    List<HostId> gone = spools.abandon(name, host, connected);
    String cause = "host \"" + host + "\" was abandoned";
    if (!gone.isEmpty() && (!loseUnlisted(cause, lastAnswerOf(gone)) || finishedMicros == null)) {
      hostsChanged();
    }
  }

  /** The roll forgets a history once it is listed, though it may never arrive. */
  private @Nullable RollCall lastAnswerOf(List<HostId> gone) {
    RunRoll answers = finishedMicros == null ? roll : rollAtFinish;
    if (answers == null) {
      return null;
    }
    RollCall last = answers.toRollCall(gone);
    Map<Long, Long> named = new TreeMap<>(last.lengths());
    for (HostId host : gone) {
      for (long history : lengths.undeliveredBy(host)) {
        named.merge(history, Objects.requireNonNull(listed.get(history)).length(), Math::max);
      }
    }
    return new RollCall(last.number(), last.silentHosts(), last.throughMicros(), named);
  }

  /** Gives up whatever no host will list. */
  private boolean loseUnlisted(String cause, @Nullable RollCall lastAnswer) {
    Loss loss = Loss.ofHost(cause, lastAnswer);
    if (losses.contains(loss)) {
      return false;
    }
    losses.add(loss);
    lost = null;
    factsChanged();
    return true;
  }

  /** Hosts come and go during a run, but are part of its facts only from the finish on. */
  private boolean hostsChanged() {
    rollCall = null;
    if (finishedMicros != null) {
      factsChanged();
    } else if (hasBreachOfOneGone()) {
      callRoll(rollCall().number() + 1, null); // The first answer tells when that breach is over.
    }
    return finishedMicros != null || roll != null;
  }

  void callRoll(long number, @Nullable Long afterMicros) {
    if (finishedMicros == null) {
      roll = roll == null ? new RunRoll() : roll;
      roll.call(number, afterMicros, this);
      rollCall = null;
    }
  }

  void answerRoll(Command.AnswerRoll answer) {
    if (roll != null) {
      if (clocks != null && roll.tellsTheTime(answer) && hasBreachOfOneGone()) {
        long latest = Math.max(answer.throughMicros(), clocks.latestWallMicros());
        clocks.endBreachesOfThoseGone(spools::awaitsExactly, latest);
        factsChanged();
        clocksVersion = factsVersion;
      }
      roll.take(answer, this);
      rollCall = null;
    }
  }

  private RollCall rollCall() {
    if (rollCall == null) {
      rollCall = roll == null ? RollCall.NOT_CALLED : roll.toRollCall(awaitedHosts());
    }
    return rollCall;
  }

  boolean takes(Command.RecordDetections found) {
    return !found.predates(clocksVersion) && !ids.haveCollided();
  }

  void countDetections(int added, int largestBytes) {
    largestDetectionBytes = Math.max(extent().largestBytes(), largestBytes);
    detections += added;
  }

  DetectionExtent extent() {
    boolean unknown = detections > 0 && largestDetectionBytes == 0;
    return new DetectionExtent(
        detections, unknown ? DetectionExtent.MAX_BYTES : largestDetectionBytes);
  }

  long factsVersion() {
    return factsVersion;
  }

  private void factsChanged() {
    factsChanged(1);
  }

  /** Stored conclusions name a version, so replaying the log must always count alike. */
  private void factsChanged(int changes) {
    factsVersion += changes;
    facts = null;
    rollCall = null;
    losesUnlisted = null;
    if (rollAtFinish != null && hasEveryList()) {
      rollAtFinish = null;
    }
    watches.values().forEach(WatchRecord::reopenAll);
  }

  @Nullable List<String> coveredHosts() {
    return onlyNamedHosts || retiredHosts == null
        ? null
        : Stream.concat(spools.confirmedNames(), retiredHosts.stream())
            .distinct()
            .sorted()
            .toList();
  }

  /**
   * The user has named this host, but no shipper is there, and one would have to register before it
   * ships. That of a played trace does not register, but its run has no other hosts.
   */
  boolean isVacant(HostId host) {
    return spools.isKeptForAny(host)
        && retiredHosts != null
        && (!(onlyNamedHosts && HostId.mayShipUnregistered(host.name()))
            || retiredHosts.contains(host.name()));
  }

  List<HostId> awaitedHosts() {
    return spools.awaited();
  }

  private RunFacts facts() {
    if (facts == null) {
      boolean finished = finishedMicros != null;
      List<String> unconfirmed = finished ? HostId.names(awaitedHosts()) : List.of();
      facts =
          new RunFacts(
              factsVersion,
              roster,
              finished,
              unconfirmed,
              List.copyOf(listed.values()),
              losses.stream().map(this::named).toList(),
              clocks(),
              finishedMicros);
    }
    return facts;
  }

  /** A history may be given up with nothing left that names it, before its host lists it. */
  private Loss named(Loss loss) {
    Listed known = loss.history() == null ? null : listed.get(loss.history());
    return known != null && loss.process().equals(Gap.UNKNOWN_PROCESS)
        ? new Loss(loss.history(), known.process(), loss.cause(), loss.deadByMicros())
        : loss;
  }

  Run toRun() {
    List<RunWatch> current = watches.values().stream().map(WatchRecord::toWatch).toList();
    return new Run(
        name,
        project,
        startedMicros,
        finishedMicros,
        facts(),
        current,
        detections,
        spread(),
        retention == null ? null : retention.toRetention(),
        rollCall(),
        Objects.requireNonNullElse(delayBudgetMillis, DelayBudget.DEFAULT_MILLIS));
  }
}
