package io.cutwatch.shipper;

import io.cutwatch.history.Provenance;
import io.cutwatch.model.ClockOffset;
import io.cutwatch.model.ClockSettings;
import io.cutwatch.model.ClockSettings.Sighting;
import io.cutwatch.model.RunFacts;
import io.cutwatch.probe.spool.SpoolReader;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Clock;
import io.cutwatch.wire.ClockDifference;
import io.cutwatch.wire.ClockReading;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.HostId;
import io.cutwatch.wire.HostRequest;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Redialer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Watches a host's wall clock: for jumps against the monotonic clock, and by round trips to the
 * timekeepers. Those are the first two stores that answer, in an order that all hosts share.
 */
final class ClockWatch {
  private static final int TIMEKEEPERS = 2;
  private static final long LOOK_MILLIS = 100;
  private static final int RELEASED_KEPT = 100;

  /**
   * While too few answer, it dials further stores together after each such wait. If all have fallen
   * silent, it does so at each look, since pages will soon wait.
   */
  private static final long WIDEN_MILLIS = 500;

  private static final int WIDENING = 6;

  final String host;
  final Clock clock;

  /** As {@link Requests#add(HostRequest, Runnable)}. */
  final BiConsumer<HostRequest, Runnable> requests;

  /** The id under which runs wait for this shipper. */
  final LongSupplier spool;

  private final Supplier<@Nullable Provenance> source;
  private final Redialer<TimekeeperLink> timekeepers;
  private final Map<String, RunClock> runs = new LinkedHashMap<>();
  private final List<String> released = new ArrayList<>();

  /** Null if the histories are not from a clock, and then there is nothing to watch. */
  private @Nullable Provenance latest;

  private Sighting lastLook;

  /** The jumps that it has seen, since a process may be older than its run. */
  private ClockSettings jumps = ClockSettings.UNKNOWN;

  private List<HostId> hosts = List.of();
  private String cluster = "";
  private int timesSet;
  private long probesFollowAtMillis = Long.MIN_VALUE;
  private long lookAtMillis;
  private long widenAtMillis;
  private long narrowAtMillis;
  private int dialled = TIMEKEEPERS;

  ClockWatch(
      String host,
      LongSupplier spool,
      Clock clock,
      Supplier<@Nullable Provenance> source,
      Link.Dialer dialer,
      BiConsumer<HostRequest, Runnable> requests) {
    this.host = host;
    this.spool = spool;
    this.clock = clock;
    this.source = source;
    this.requests = requests;
    latest = source.get();
    lastLook = Sighting.of(clock.wallMicros(), latest == null ? 0 : latest.bootMicros());
    timekeepers = new Redialer<>(host, clock, to -> new TimekeeperLink(this, clock, dialer, to));
  }

  /** The run's clock is watched from its first history on this host, until {@link #drop}. */
  void spoolOpened(ClusterView.@Nullable Run run, Spools.@Nullable Creation creation) {
    RunClock watched = watch(run);
    if (watched != null && creation != null) {
      watched.wasSeen(sightingsSince(creation));
      watched.recordsBegin(creation.wallMicros());
    }
  }

  /** Begins to hold the times of a history of this boot to the host's clock. */
  ProgramClock watchProgram(String run, Spools.History spool) {
    Spools.Creation creation = spool.creation();
    boolean unshipped = latest != null && spool.released() == 0;
    if (unshipped) {
      isOffBy(run, spool, spool.openedOffByMicros());
    }
    var program =
        new ProgramClock(
            creation != null && unshipped && sightingsSince(creation).isEmpty(), setting());
    check(run, spool, program);
    return program;
  }

  /** Call it now and then, once the history has grown. */
  void check(String run, Spools.History spool, ProgramClock program) {
    long beforeMicros = clock.wallMicros();
    SpoolReader.Timing timing = spool.timing();
    if (timing != null) {
      long micros = program.offBy(beforeMicros, timing, clock.wallMicros(), setting());
      if (micros != 0) {
        int before = timesSet;
        lookForJump();
        isOffBy(run, spool, timesSet == before ? micros : 0);
      }
    }
  }

  /** As {@link ProgramClock} counts the settings of the clock. */
  private int setting() {
    return clock.millis() < probesFollowAtMillis ? ProgramClock.CHANGING : timesSet;
  }

  private void isOffBy(String run, Spools.History spool, long micros) {
    RunClock watched = runs.get(run);
    if (micros != 0 && watched != null) {
      watched.programIsOff(spool.process(), micros);
    }
  }

  /** Reports the loss again with the time of this boot, once that time has been checked. */
  void killedByReboot(ClusterView.@Nullable Run run, RunFacts.Loss loss, long openedMicros) {
    RunClock watched = watch(run);
    if (watched != null) {
      // The earlier boot can no longer say for how long its clock went uncompared.
      watched.recordsBegin(openedMicros);
      watched.date(loss);
    }
  }

  private @Nullable RunClock watch(ClusterView.@Nullable Run run) {
    if (latest == null || run == null) {
      return null;
    }
    lookForJump();
    RunClock watched =
        runs.computeIfAbsent(
            run.name(), name -> new RunClock(this, name, run.clockToleranceMicros()));
    links().forEach(link -> link.askIfDue(!watched.wasComparedBy(link)));
    return watched;
  }

  /** A spool's header is a sighting, so a jump shows though no shipper ran at the time. */
  private List<Sighting> sightingsSince(Spools.Creation creation) {
    Sighting created = Sighting.of(creation.wallMicros(), creation.bootMicros());
    if (created.uptimeMicros() > lastLook.uptimeMicros() + ClockSettings.ERROR_MICROS) {
      // The probe had another monotonic clock, so only the wall clock can place it.
      long uptimeMicros = creation.wallMicros() - lastLook.bootMicros();
      created = new Sighting(uptimeMicros, creation.wallMicros(), creation.bootMicros(), false);
    }
    List<Sighting> since = new ArrayList<>(jumps.after(created));
    if (!since.isEmpty() || !created.agreesWith(lastLook)) {
      since.addAll(List.of(created, lastLook));
    }
    return since;
  }

  /**
   * Whether the run's other hosts are being held to this clock, and the ledger has been told so.
   */
  boolean isCheckedIn(String run) {
    RunClock watched = runs.get(run);
    return latest == null || (watched != null && watched.isChecked());
  }

  /**
   * Asks the ledger to take all that is known of the clock in a run, ahead of any later request.
   * Returns false, to be called again, while the clock has yet to be compared.
   */
  boolean giveAccount(String run) {
    RunClock watched = runs.get(run);
    if (watched == null) {
      return true;
    }
    lookForJump();
    return watched.giveAccount();
  }

  /**
   * The host has no more to ship or say in this run. A timekeeper that has restarted is still given
   * a reading, so that a host which returns late has one to be held to.
   */
  void release(String run) {
    if (runs.remove(run) != null) {
      released.add(run);
      released.subList(0, Math.max(0, released.size() - RELEASED_KEPT)).clear();
    }
  }

  List<String> released() {
    return released;
  }

  void drop(String run) {
    released.remove(run);
    runs.remove(run);
  }

  void tick(@Nullable ClusterView view, List<Address> stores) {
    if (latest == null || view == null) {
      return;
    }
    if (!cluster.equals(view.cluster())) {
      cluster = view.cluster();
      timekeepers.keep(List.of());
      lookAtMillis = 0;
    }
    if (clock.millis() >= lookAtMillis) {
      lookAtMillis = clock.millis() + LOOK_MILLIS;
      lookForJump();
      dial(stores);
      if (!hosts.equals(view.hosts())) {
        hosts = view.hosts();
        runs.values().forEach(RunClock::hostsChanged);
      }
    }
    for (TimekeeperLink link : timekeepers.links()) {
      link.askIfDue(isAwaited(link));
    }
  }

  /** Whether no question is due before its usual second is up. */
  boolean isSettled() {
    List<TimekeeperLink> links = timekeepers.links();
    for (int i = 0; i < links.size(); i++) {
      if (!links.get(i).isSteady() || isAwaited(links.get(i))) {
        return false;
      }
    }
    return true;
  }

  /** Whether they include those that every host asks while no node is down. */
  boolean areTheUsualTimekeepers(Set<TimekeeperLink> links) {
    return timekeepers.links().stream().limit(TIMEKEEPERS).allMatch(links::contains);
  }

  private boolean isAwaited(TimekeeperLink link) {
    for (RunClock run : runs.values()) {
      if (!run.wasComparedBy(link)) {
        return true;
      }
    }
    return false;
  }

  private void dial(List<Address> stores) {
    if (hasFirstTimekeepersOf(stores)) {
      widenAtMillis = clock.millis() + WIDEN_MILLIS;
      return;
    }
    List<Address> wanted = new ArrayList<>();
    int up = 0;
    for (Address store : stores.subList(0, Math.min(dialled, stores.size()))) {
      if (up < TIMEKEEPERS) {
        wanted.add(store);
        TimekeeperLink link = timekeepers.upTo(store);
        up += link == null || link.isSilent() ? 0 : 1;
      }
    }
    dialled = Math.max(TIMEKEEPERS, wanted.size());
    if (up == TIMEKEEPERS || timekeepers.links().isEmpty()) {
      widenAtMillis = clock.millis() + WIDEN_MILLIS;
    } else if (clock.millis() >= widenAtMillis || (up == 0 && !links().isEmpty())) {
      widenAtMillis = clock.millis() + WIDEN_MILLIS;
      dialled += WIDENING;
    }
    int had = Math.min(timekeepers.links().size(), stores.size());
    if (wanted.size() >= had) {
      narrowAtMillis = clock.millis() + Router.KEEP_LINK_MILLIS;
    }
    boolean lingers = wanted.size() < had && clock.millis() < narrowAtMillis;
    timekeepers.keep(lingers ? stores.subList(0, had) : wanted);
  }

  private boolean hasFirstTimekeepersOf(List<Address> stores) {
    List<TimekeeperLink> links = timekeepers.links();
    boolean has = links.size() == Math.min(TIMEKEEPERS, stores.size());
    for (int i = 0; has && i < links.size(); i++) {
      TimekeeperLink link = links.get(i);
      has = link.address.equals(stores.get(i)) && link.isUp() && !link.isSilent();
    }
    return has;
  }

  void lookForJump() {
    if (latest == null) {
      return;
    }
    long wallMicros = clock.wallMicros();
    Provenance now = Objects.requireNonNull(source.get());
    Sighting before = lastLook;
    boolean wasSet = !now.sharesClock(latest);
    // The time may have been read before the clock was set.
    wallMicros = wasSet ? clock.wallMicros() : wallMicros;
    long uptimeMicros = Math.max(wallMicros - now.bootMicros(), before.uptimeMicros() + 1);
    lastLook = new Sighting(uptimeMicros, wallMicros, now.bootMicros(), false);
    // The spool root may be a new one. Steps that are too small to notice must add up.
    latest = wasSet ? now : new Provenance(now.machine(), now.spool(), latest.bootMicros());
    if (wasSet) {
      jumps = jumps.with(List.of(before, lastLook)).recent();
      timesSet++;
      probesFollowAtMillis = clock.millis() + ProgramClock.ERROR_MICROS / 1_000;
      released.clear();
      runs.values().forEach(run -> run.clockWasSet(before));
      timekeepers.links().forEach(TimekeeperLink::clockWasSet);
    }
  }

  Sighting lastLook() {
    return lastLook;
  }

  /** As of the last look. */
  Provenance provenance() {
    return Objects.requireNonNull(latest);
  }

  /** Those that are up. */
  List<TimekeeperLink> links() {
    return timekeepers.links().stream().filter(TimekeeperLink::isUp).toList();
  }

  /** The runs whose pages must wait for a comparison, or for the ledger to hear of one. */
  Set<String> heldRuns() {
    if (!runs.isEmpty()) {
      lookForJump();
    }
    Set<String> held = Set.of();
    for (RunClock run : runs.values()) {
      run.reportIfDue();
      if (run.holdsBackPages()) {
        held = held.isEmpty() ? new HashSet<>() : held;
        held.add(run.name);
      }
    }
    return held;
  }

  @Nullable ClockOffset offset() {
    return offsets().stream().findFirst().orElse(null);
  }

  List<ClockOffset> offsets() {
    return timekeepers.links().stream()
        .map(TimekeeperLink::offset)
        .filter(Objects::nonNull)
        .toList();
  }

  boolean isOwnCluster(String id) {
    return cluster.equals(id);
  }

  Message question(@Nullable ClockReading reading, List<String> runNames) {
    return new Message.ClockQuestion(host, provenance().host(), reading, runNames);
  }

  /** {@code owed} are released runs. */
  List<String> runsToCompare(TimekeeperLink link, List<String> owed) {
    Stream<String> watched =
        runs.values().stream()
            .sorted(
                Comparator.comparing((RunClock run) -> run.wasComparedBy(link))
                    .thenComparingLong(RunClock::coveredUntilMillis))
            .map(run -> run.name);
    return Stream.concat(watched, owed.stream().filter(released::contains))
        .distinct()
        .limit(Message.MAX_RUNS)
        .toList();
  }

  void compared(TimekeeperLink link, TimekeeperLink.Comparison by, ClockDifference difference) {
    RunClock run = runs.get(difference.run());
    if (run != null) {
      run.compared(link, by, difference);
    }
  }
}
