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
   * @param wake asks for a call of {@link #tick} before its time
   * @param streamNumbers random, since no two streams may share a number
   * @param windowBytes the most memory for pages that are not yet confirmed
   * @param endedKept so many ended histories of a run stay open, so that a quick restart is seen at
   *     once
   */
  public record Environment(
      Clock clock,
      Spools spools,
      Link.Dialer dialer,
      Runnable wake,
      LongSupplier streamNumbers,
      int windowBytes,
      int endedKept) {}

  private static final long REPORT_MILLIS = 1_000;
  private static final long MIN_PROCESS_CHECK_MILLIS = 100;
  private static final int PROCESS_CHECKS_PER_MILLI = 4;

  final String host;
  final String project;
  final Clock clock;
  final Runnable wake;
  final Requests requests;
  final Views views;
  final Registration registration;
  final Streams streams;
  final ClockWatch clockWatch;

  private final Timetable timetable;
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
  private boolean hasShipped;
  private boolean verdictWaits;
  private boolean expectsSpools;

  /**
   * A majority has confirmed the view since the host registered. Any leave is then in that view, or
   * waits for this host. Until then the stores may be ones that have left, and do not know it.
   */
  private boolean mayShip;

  private long reportAtMillis;
  private long processCheckAtMillis;

  /** The arguments are as in {@link ShipperConfig}. */
  public Dispatcher(
      String host,
      String project,
      List<Address> stores,
      @Nullable String onlyRun,
      Environment world) {
    this.host = host;
    this.project = project;
    clock = world.clock();
    wake = world.wake();
    timetable = new Timetable(clock);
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
   * Sends one frame, or more if it is behind or some store fails, and does whatever else is due. It
   * runs with cold caches, and costs by the methods that it enters. So while all is calm, most
   * calls do nothing but ship: see journal/counters.md.
   *
   * @return the milliseconds until it should be called again
   */
  public long tick() {
    long now = clock.millis();
    if (timetable.isRoundDue(now) || !requests.isEmpty() || stopping) {
      return round(now);
    }
    if (expectsSpools) {
      discover();
    }
    if (timetable.takeTick()) {
      ship(false, now);
    }
    if (now + Timetable.EARLY_MILLIS >= processCheckAtMillis) {
      tendRuns(now);
    }
    return isHurried() ? round(now) : timetable.millisUntilNextCall(false);
  }

  private long round(long now) {
    boolean upkeep = timetable.takeUpkeep(now);
    if (upkeep || !viewHandled || intake.hasNewDirectory()) {
      findRuns(!viewHandled ? Depth.FRESH : now >= reportAtMillis ? Depth.REVIEW : Depth.GLANCE);
      viewHandled = true;
      answerRollCalls();
    }
    clockWatch.tick(views.current(), placement.stores());
    verdictWaits = discover();
    boolean awaited = verdictWaits || stopping;
    if (timetable.takeTick() || awaited || streams.haveBacklog() || !hasShipped) {
      ship(awaited, now);
    }
    boolean ending = tendRuns(now) || stopping;
    if (upkeep) {
      upkeep(now);
    }
    if (!mayShip && views.current() != null && registration.isKnown()) {
      views.confirm();
    }
    views.sendRequests(router.links());
    boolean hurried = ending || isHurried();
    if (hurried) {
      stir();
    }
    router.listen(hurried, now);
    expectsSpools = intake.expectsSpools(now);
    timetable.roundEnded(now, hasShipped && clockWatch.isSettled());
    return timetable.millisUntilNextCall(hurried);
  }

  private boolean isHurried() {
    return views.current() == null
        || !requests.isEmpty()
        || views.isConfirming()
        || streams.haveBacklog();
  }

  /** Has rounds and upkeep come often for a while. */
  void stir() {
    timetable.stir(clock.millis());
  }

  /** Opens new spools, and returns whether a verdict waits for bytes to be confirmed. */
  private boolean discover() {
    boolean awaited = false;
    for (RunShipping run : intake.runs()) {
      awaited |= run.awaitsConfirmation();
      try {
        run.discover(false);
      } catch (IOException e) {
        noteTrouble(e);
      }
    }
    return awaited;
  }

  private void ship(boolean awaited, long now) {
    if (!routed || router.isOutdated(streams.all(), now)) {
      routed = true;
      router.route(placement, streams.all());
    }
    hasShipped = mayShip;
    if (mayShip) {
      streams.write(clock);
    }
    // Only now, since the clock may have been set while it wrote.
    Set<String> held = clockWatch.heldRuns();
    for (StreamWriter stream : streams.all()) {
      if (!held.contains(stream.id.run())) {
        stream.send(awaited, now);
      }
    }
    for (StoreLink link : router.links()) {
      link.flush();
    }
  }

  /** Follows processes to their end, and returns whether some run is finishing. */
  private boolean tendRuns(long now) {
    boolean checks = now + Timetable.EARLY_MILLIS >= processCheckAtMillis;
    boolean finishing = false;
    int histories = 0;
    for (RunShipping run : intake.runs()) {
      histories += run.shipments().size();
      try {
        run.tend(checks);
      } catch (IOException e) {
        noteTrouble(e);
      }
      finishing |= run.isFinishing();
    }
    if (checks) {
      processCheckAtMillis =
          now + Math.max(MIN_PROCESS_CHECK_MILLIS, histories / PROCESS_CHECKS_PER_MILLI);
    }
    return finishing;
  }

  private void upkeep(long now) {
    ClusterView view = views.current();
    if (view != null) {
      lengthReports.advance(view);
    }
    router.connect();
    if (streams.removeDone() || router.hasForgiven(now)) {
      routeSoon();
    }
    timetable.follow(clockWatch.offset());
    if (now >= reportAtMillis) {
      reportAtMillis = now + REPORT_MILLIS;
      reportSpoolUse();
      if (view != null && registration.isWrongIn(view)) {
        views.confirm();
      }
    }
    departure.advance(false);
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
      timetable.aimAt(intake.delayBudgetMillis());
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
      stir();
      for (ClusterView.Run run : calling) {
        try {
          rollAnswers.answer(run, view, through);
        } catch (IOException e) {
          noteTrouble(e);
        }
      }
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
      stir();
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
    stir();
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
    for (Message.Position position : positions) {
      StreamWriter stream = streams.find(position.stream());
      if (stream != null) {
        stream.note(from, position, placement, now);
      }
    }
    if (verdictWaits) {
      wake.run();
    }
  }

  void noteLull(StoreLink from, Message.Position position) {
    note(from, List.of(position));
    StreamWriter stream = streams.find(position.stream());
    if (stream != null && stream.noteLull(from, position.held(), clock.millis())) {
      routeSoon();
      wake.run();
    }
  }

  /** What has had to wait need not wait for the next tick too. */
  void shipSoon() {
    if (hasShipped) {
      hasShipped = false;
      timetable.roundSoon();
      wake.run();
    }
  }

  void routeSoon() {
    routed = false;
    timetable.roundSoon();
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

  /** Trouble with one spool must not stop the others. What has failed is tried again later. */
  void noteTrouble(IOException e) {
    stir();
    spoolTrouble.warn(
        e instanceof AccessDeniedException
            ? "Cannot use " + e.getMessage() + ": run the shipper as the user of the application"
            : "Trouble with a spool: " + e);
  }
}
