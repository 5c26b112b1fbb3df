package io.cutwatch.shipper;

import io.cutwatch.shipper.RunIntake.Depth;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Clock;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Placement;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The logic of a shipper. It does no I/O of its own, starts no thread, and keeps nothing that a
 * successor cannot learn from the spools and the stores. All calls come from one thread.
 */
public final class Dispatcher {
  /**
   * The world, as a shipper sees it.
   *
   * @param streamNumbers random, since no two streams may share a number
   * @param windowBytes the most memory for pages that are not yet confirmed
   * @param endedKept so many ended histories of a run stay open, so that a quick restart is seen at
   *     once
   */
  public record Environment(
      Clock clock,
      Spools spools,
      Link.Dialer dialer,
      LongSupplier streamNumbers,
      int windowBytes,
      int endedKept) {}

  private interface SpoolWork {
    void run() throws IOException;
  }

  private static final long IDLE_TICK_MILLIS = 50;
  private static final long UPKEEP_MILLIS = 100;

  /** The longest time between calls while somebody waits for more than the next page. */
  private static final long HURRIED_MILLIS = 10;

  private static final long REPORT_MILLIS = 1_000;
  private static final long MIN_PROCESS_CHECK_MILLIS = 100;
  private static final int PROCESS_CHECKS_PER_MILLI = 4;

  final String host;
  final String project;
  final Clock clock;
  final Requests requests;
  final Views views;
  final Registration registration;
  final Streams streams;
  final ClockWatch clockWatch;

  private final long tickMillis;
  private final Spools spools;
  private final Warnings warnings;
  private final Warnings spoolTrouble;
  private final Router router;
  private final RunIntake intake;
  private final Departure departure;
  private final LengthReports lengthReports;
  private final RollAnswers rollAnswers;
  private @Nullable String cluster;
  private Placement placement = new Placement(List.of());
  private boolean routed;
  private boolean viewHandled;
  private boolean stopping;

  /**
   * A majority has confirmed the view since the host registered. Any leave is then in that view, or
   * waits for this host. Until then the stores may be ones that have left, and do not know it.
   */
  private boolean mayShip;

  private long lagMicros;
  private long lastTickAtMillis;
  private long lastLazyTurn;
  private long upkeepAtMillis;

  private long reportAtMillis;
  private long processCheckAtMillis;

  /** The arguments are as in {@link ShipperConfig}. */
  public Dispatcher(
      String host,
      String project,
      List<Address> stores,
      @Nullable String onlyRun,
      DelayBudget budget,
      Environment world) {
    tickMillis = budget.tickMillis();
    this.host = host;
    this.project = project;
    clock = world.clock();
    spools = world.spools();
    spoolTrouble = new Warnings(clock);
    requests = new Requests(clock, Requests.Lane.CHANGES);
    views = new Views(new ViewListener(), requests, clock);
    registration =
        new Registration(host, project, onlyRun == null, spools, requests, clock, this::greet);
    clockWatch =
        new ClockWatch(
            host,
            () -> registration.id().spool(),
            clock,
            spools::clock,
            world.dialer(),
            requests::add);
    intake = new RunIntake(this, spools, onlyRun, world.endedKept());
    departure = new Departure(this, intake);
    lengthReports = new LengthReports(this, intake);
    rollAnswers = new RollAnswers(this, intake);
    warnings = new Warnings(clock);
    streams = new Streams(world.streamNumbers(), world.windowBytes(), spoolTrouble);
    router = new Router(this, world.dialer(), stores);
  }

  /**
   * Sends each store one frame, or more if it is behind, and does whatever else is due. Ticks fall
   * on round times of a store's clock, so that stores and checkers get those of all hosts together.
   *
   * @return the milliseconds until it should be called again
   */
  public long tick() {
    long now = clock.millis();
    boolean upkeep = now >= upkeepAtMillis;
    if (upkeep || !viewHandled) {
      findRuns(!viewHandled ? Depth.FRESH : now >= reportAtMillis ? Depth.REVIEW : Depth.GLANCE);
      viewHandled = true;
      answerRollCalls();
    }
    clockWatch.tick(views.current(), placement.stores());
    intake.runs().forEach(run -> attempt(() -> run.discover(false)));
    long wallMillis = Math.floorDiv(arrivalMillis() + HURRIED_MILLIS / 2, tickMillis) * tickMillis;
    if (wallMillis != lastTickAtMillis || streams.haveBacklog() || owesPages()) {
      lastTickAtMillis = mayShip ? wallMillis : 0;
      ship(wallMillis);
    }
    boolean checked = now >= processCheckAtMillis;
    if (checked) {
      checkProcesses(now);
    }
    for (RunShipping run : intake.runs()) {
      attempt(run.directory.isFinished() ? () -> run.finish(checked) : () -> run.archive(checked));
    }
    if (upkeep) {
      upkeep(now);
    }
    if (!mayShip && views.current() != null && registration.isKnown()) {
      views.confirm();
    }
    views.sendRequests(router.links());
    long untilNextMillis =
        Math.max(1, Math.min(2 * tickMillis, wallMillis + tickMillis - arrivalMillis()));
    if (awaitsAnswer() || streams.haveBacklog() || isEnding()) {
      return untilNextMillis < HURRIED_MILLIS * 3 / 2 ? untilNextMillis : HURRIED_MILLIS;
    }
    return isIdle() ? IDLE_TICK_MILLIS : untilNextMillis;
  }

  private boolean awaitsAnswer() {
    return views.current() == null || !requests.isEmpty() || views.isConfirming();
  }

  /** Whether a verdict, or the shipper's exit, waits for what it has yet to do. */
  private boolean isEnding() {
    boolean ending = stopping;
    for (RunShipping run : intake.runs()) {
      ending |= run.isFinishing();
    }
    return ending;
  }

  /** Whether that includes bytes that are in no page yet. */
  private boolean owesPages() {
    boolean owes = stopping;
    for (RunShipping run : intake.runs()) {
      owes |= run.owesPages();
    }
    return owes;
  }

  private boolean isIdle() {
    boolean idle = true;
    for (RunShipping run : intake.runs()) {
      idle &= run.isDone();
    }
    return idle;
  }

  /** The time by a store's wall clock at which a page sent now would reach it. */
  private long arrivalMillis() {
    return Math.floorDiv(clock.wallMicros() + lagMicros + 500, 1_000);
  }

  private void ship(long wallMillis) {
    if (!routed || router.isOutdated(streams.all())) {
      routed = true;
      router.route(placement, streams.all());
    }
    if (mayShip) {
      streams.write(clock, clockWatch.heldRuns());
    }
    Set<String> held = clockWatch.heldRuns(); // The clock may have been set while it wrote.
    long lazyTurn = wallMillis / Message.Hints.LAZY_MILLIS;
    long now = clock.millis();
    for (StreamWriter stream : streams.all()) {
      if (!held.contains(stream.id.run())) {
        stream.send(lazyTurn != lastLazyTurn, now);
      }
    }
    lastLazyTurn = lazyTurn;
    router.links().forEach(StoreLink::flush);
  }

  private void upkeep(long now) {
    upkeepAtMillis = now + UPKEEP_MILLIS - tickMillis / 2;
    ClusterView view = views.current();
    if (view != null) {
      lengthReports.advance(view);
    }
    router.connect();
    if (streams.removeDone()) {
      routeSoon();
    }
    lagMicros = router.lagMicros(placement);
    if (now >= reportAtMillis) {
      reportAtMillis = now + REPORT_MILLIS;
      reportSpoolUse();
      if (view != null && registration.isWrongIn(view)) {
        views.confirm();
      }
    }
    departure.advance(false);
  }

  private void checkProcesses(long now) {
    List<Shipment> shipments = shipments();
    processCheckAtMillis =
        now
            + Math.max(MIN_PROCESS_CHECK_MILLIS, shipments.size() / PROCESS_CHECKS_PER_MILLI)
            - HURRIED_MILLIS / 2;
    for (Shipment shipment : shipments) {
      if (!shipment.isOver()) {
        attempt(() -> shipment.checkProcessIfQuiet(clock.wallMicros()));
      }
    }
  }

  private void reportSpoolUse() {
    List<Shipment> shipments = shipments();
    Message use =
        new Message.SpoolUse(
            shipments.size(),
            shipments.stream().mapToLong(s -> Math.max(0, s.length - s.released())).sum(),
            shipments.stream().mapToLong(s -> Math.max(0, s.length - s.confirmed())).sum(),
            Stream.of(intake.problem(), spoolTrouble.recent(), intake.strayProblem())
                .filter(problem -> !problem.isEmpty())
                .findFirst()
                .orElse(""),
            clockWatch.offset());
    router.links().stream().filter(StoreLink::isWritable).forEach(link -> link.send(use));
  }

  private void findRuns(Depth depth) {
    ClusterView view = views.current();
    if (view != null) {
      registration.isRootIntact();
      intake.look(view, depth);
    }
  }

  private void answerRollCalls() {
    ClusterView view = views.current();
    if (view == null) {
      return;
    }
    List<ClusterView.Run> calling = rollAnswers.calling(view);
    if (!calling.isEmpty()) {
      var through = new RollAnswers.Moment(clock.wallMicros(), clock.micros());
      clockWatch.lookForJump();
      findRuns(Depth.FRESH);
      calling.forEach(run -> attempt(() -> rollAnswers.answer(run, view, through)));
    }
  }

  private final class ViewListener implements Views.Listener {
    @Override
    public void viewChanged(ClusterView view, boolean setBack) {
      if (setBack) {
        warnings.warn("The cluster has gone back to an earlier state, as after a restore");
        startOver();
      }
      placement = new Placement(view.members());
      viewHandled = false;
      routeSoon();
    }

    @Override
    public void viewConfirmed(ClusterView view) {
      mayShip |= registration.isKnown();
      registration.mend(view);
      findRuns(Depth.CONFIRMED);
      departure.advance(true);
    }
  }

  /** Whether to use a store. One of another cluster is taken only when the old cluster is gone. */
  boolean admits(String storesCluster, Address store) {
    if (!storesCluster.equals(cluster)) {
      if (router.isConnected()) {
        warnings.warn("Ignoring " + store + ", which belongs to another cluster");
        return false;
      }
      cluster = storesCluster;
      views.forget();
      startOver();
    }
    routeSoon();
    return true;
  }

  /** Drops all that rested on what the cluster had said. */
  private void startOver() {
    mayShip = false;
    intake.close();
    requests.clear();
    lengthReports.startOver();
    rollAnswers.startOver();
    departure.startOver();
  }

  void refused(String cause) {
    warnings.warn("Spools wait on disk, since the cluster refuses this shipper: " + cause);
  }

  private void greet() {
    router.links().forEach(link -> link.send(registration.greeting()));
  }

  void note(StoreLink from, List<Message.Position> positions) {
    long now = clock.millis();
    positions.forEach(position -> streams.note(from, position, placement, now));
  }

  void routeSoon() {
    routed = false;
  }

  /** Whether a majority has answered and, unless it ships only one run, knows this host. */
  public boolean isReady() {
    return mayShip;
  }

  /** Asks it to take the host off the cluster's list, once everything is shipped and listed. */
  public void retire() {
    stopping = true;
    departure.aimAt(Departure.Goal.RETIRE);
  }

  public boolean isRetired() {
    return departure.hasReached(Departure.Goal.RETIRE);
  }

  /** Asks it to hand over all that it has. The host stays in its runs. */
  public void drain() {
    stopping = true;
    departure.aimAt(Departure.Goal.DRAIN);
  }

  public boolean isDrained() {
    return departure.hasReached(Departure.Goal.DRAIN);
  }

  /** What keeps it from draining or retiring. */
  String obstacle() {
    return Stream.of(intake.problem(), spoolTrouble.recent())
        .filter(problem -> !problem.isEmpty())
        .findFirst()
        .or(
            () ->
                shipments().stream()
                    .filter(shipment -> !shipment.isOver())
                    .map(shipment -> "process " + shipment.spool.process() + " is still running")
                    .findFirst())
        .orElse("the cluster has not yet taken all that it has");
  }

  boolean isStopping() {
    return stopping;
  }

  /**
   * Whether some history may be unshipped: a process lives, bytes are unconfirmed, spools are held
   * back, or it cannot tell. It is for a shipper that is about to stop.
   */
  public boolean hasUnshipped() {
    stopping = true;
    try {
      if (views.current() == null) {
        return !spools.runNames(true, this::noteTrouble).isEmpty();
      }
      findRuns(Depth.FRESH);
      for (RunShipping run : intake.runs()) {
        run.checkAll();
      }
      return !intake.coversEverything()
          || intake.runs().stream().anyMatch(RunShipping::isBehind)
          || !spoolTrouble.recent().isEmpty()
          || !shipments().stream().allMatch(Shipment::isDelivered);
    } catch (IOException e) {
      return true;
    }
  }

  /** Lets go of the spools. */
  public void close() {
    intake.close();
  }

  private List<Shipment> shipments() {
    List<Shipment> all = new ArrayList<>();
    for (RunShipping run : intake.runs()) {
      all.addAll(run.shipments());
    }
    return all;
  }

  /** Trouble with one spool must not stop the others. Everything here is tried again later. */
  private void attempt(SpoolWork work) {
    try {
      work.run();
    } catch (IOException e) {
      noteTrouble(e);
    }
  }

  void noteTrouble(IOException e) {
    spoolTrouble.warn(
        e instanceof AccessDeniedException
            ? "Cannot use " + e.getMessage() + ": run the shipper as the user of the application"
            : "Trouble with a spool: " + e);
  }
}
