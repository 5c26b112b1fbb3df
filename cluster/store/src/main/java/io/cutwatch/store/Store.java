package io.cutwatch.store;

import io.cutwatch.model.HistoryIds;
import io.cutwatch.wire.Clock;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.HostControl;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Loop;
import io.cutwatch.wire.MalformedException;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Undecided;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps copies of histories, and learns from its peers which bytes are confirmed. It does no I/O of
 * its own and starts no thread. All calls come from one thread, except where noted.
 */
public final class Store {
  /** How often to call {@link #tick}. New bytes never wait for a tick. */
  public static final long TICK_MILLIS = 100;

  /**
   * The world, as a store sees it.
   *
   * @param workers makes a worker, given a name for it
   * @param thread runs a task on the store's thread, later
   */
  public record Environment(
      Clock clock, Disk disk, Link.Dialer dialer, Function<String, Worker> workers, Loop thread) {}

  private static final int MANY_SHIPPERS = 50;
  private static final int TICKS_PER_RARE_NEWS = 20;

  final String member;
  final Clock clock;
  final Loop thread;
  final HostControl control;
  final Catalog catalog;
  final WriteAheadLog log;
  final FileKeeper files;
  final Worker reader;
  final Repairer repairer;
  final Pacer pacer = new Pacer(this);
  final List<ShipperSession> shippers = new ArrayList<>();
  final List<FollowerSession> followers = new ArrayList<>();

  private final Surplus surplus;
  private @Nullable HostViews views;
  private boolean viewShown;
  private boolean flushScheduled;
  private boolean reading = true;
  private long ticks;

  /** Recovers what the disk holds. */
  public Store(
      String member,
      Environment world,
      StoreLimits limits,
      GrowthListener growth,
      HostControl control)
      throws IOException {
    this.member = member;
    this.control = control;
    clock = world.clock();
    thread = world.thread();
    Disk disk = world.disk();
    catalog = new Catalog(member, disk, limits.blockBytes(), growth);
    log =
        new WriteAheadLog(
            disk, world.workers().apply("log"), clock, catalog, limits, this::afterSync);
    files = new FileKeeper(disk, world.workers().apply("files"), clock, catalog, log, limits);
    reader = world.workers().apply("reads");
    repairer = new Repairer(this, world.dialer());
    surplus = new Surplus(this, limits.surplusMillis());
    Recovery.load(disk, catalog, log);
  }

  /** Takes a link that a shipper or another store has dialled. */
  public Link.Handler accept(Link link) {
    return new Undecided(first -> open(link, first));
  }

  /** Deals with the first message. Null if it has closed the link. */
  private Link.@Nullable Handler open(Link link, Message first) {
    HostViews current = views;
    if (current == null) {
      link.close();
      return null;
    }
    link.send(new Message.Welcome(current.whole.cluster(), member));
    if (first instanceof Message.Ship ship) {
      ShipperSession session = new ShipperSession(this, link, ship.host());
      shippers.add(session);
      viewShown &= session.show(current, repairer.mirroredRuns());
      session.setReading(reading);
      return session;
    }
    if (first instanceof Message.Follow) {
      FollowerSession session = new FollowerSession(this, link);
      followers.add(session);
      session.received(first);
      return session;
    }
    throw new MalformedException("a link cannot start with " + first.getClass().getSimpleName());
  }

  /** Takes the ledger's view, unless it is older than the last. */
  public void viewChanged(ClusterView next) {
    ClusterView last = views == null ? null : views.whole;
    if (last != null && last.cluster().equals(next.cluster()) && last.version() > next.version()) {
      return;
    }
    views = new HostViews(next);
    viewShown = false;
    // Soon, but once for a burst of changes.
    thread.after(1, this::showView);
    boolean deleted = false;
    for (ClusterView.Run run : next.runs()) {
      catalog.claimFiles(run.name());
      if (run.state() == ClusterView.RunState.DELETED && catalog.delete(run.name())) {
        files.deleteRun(run.name());
        repairer.mirror(run.name(), false);
        deleted = true;
      }
    }
    if (deleted) {
      log.recountUnfiled();
      followers.forEach(FollowerSession::reconsider);
      shippers.forEach(ShipperSession::runsDeleted);
    }
    if (last == null || !last.members().equals(next.members())) {
      catalog.setMembers(next.members());
      repairer.followAgain();
      surplus.startOver();
      repairer.connect();
      followers.forEach(FollowerSession::reconsider);
    }
  }

  /** Whether to keep every history of a run here, and not only those that belong here. */
  public void mirror(String run, boolean wanted) {
    if (repairer.mirror(run, wanted)) {
      viewShown = false;
      surplus.startOver();
    }
  }

  /** Gives up, for good, each history's bytes before an offset. They must have been confirmed. */
  public void trim(String run, Map<Long, Long> offsets) {
    files.trim(run, offsets);
  }

  public void tick() {
    showView();
    repairer.connect();
    repairer.sweep();
    pacer.update();
    surplus.surveyIfDue();
    ticks++;
    followers.forEach(follower -> follower.markStale(ticks % TICKS_PER_RARE_NEWS == 0));
    // Shippers need to hear only in order to free their spools, so many of them hear less often.
    if (shippers.size() < MANY_SHIPPERS || ticks % 2 == 0) {
      shippers.forEach(ShipperSession::acknowledge);
    }
    afterSync();
  }

  private void showView() {
    if (!viewShown && views != null) {
      viewShown = true;
      List<String> mirrored = repairer.mirroredRuns();
      for (ShipperSession shipper : shippers) {
        viewShown &= shipper.show(views, mirrored);
      }
    }
  }

  private void afterSync() {
    followers.forEach(FollowerSession::announce);
    files.step();
    repairer.fetch();
    afterAppend();
  }

  void afterAppend() {
    long waitMillis = log.flush();
    if (waitMillis > 0 && !flushScheduled) {
      flushScheduled = true;
      thread.after(
          waitMillis,
          () -> {
            flushScheduled = false;
            afterAppend();
          });
    }
    if (reading != hasRoom()) {
      reading = !reading;
      // A link that starts to read may deliver at once, so go by the latest state.
      List.copyOf(shippers).forEach(shipper -> shipper.setReading(reading));
    }
  }

  boolean hasRoom() {
    return log.hasRoom();
  }

  boolean isInCluster(String cluster) {
    return views != null && views.whole.cluster().equals(cluster);
  }

  /** Any thread may call this. */
  void suspect(Copy copy, long offset) {
    thread.execute(() -> files.suspect(copy, offset));
  }

  /**
   * Tells a listener how much of each of a run's histories can be read. Any thread may call this.
   */
  public void histories(String run, GrowthListener into) {
    StoredRun stored = catalog.run(run);
    if (stored != null) {
      stored.copies.values().forEach(copy -> copy.report(into));
    }
  }

  /**
   * Reads confirmed bytes. Any thread may call this.
   *
   * @throws UncheckedIOException if they are not here or are damaged
   */
  public void read(String run, long history, long offset, byte[] into, int length) {
    StoredRun stored = catalog.run(run);
    Copy copy = stored == null ? null : stored.copies.get(history);
    if (copy == null || offset < 0 || offset + length > copy.readable()) {
      throw new UncheckedIOException(
          new IOException(
              "history "
                  + HistoryIds.format(history)
                  + " is not here to byte "
                  + (offset + length)));
    }
    if (offset < copy.contents.file.start()) {
      throw new UncheckedIOException(
          new IOException("history " + HistoryIds.format(history) + " has been trimmed"));
    }
    try {
      copy.contents.read(offset, into, length);
    } catch (IOException e) {
      suspect(copy, offset);
      throw new UncheckedIOException(e);
    }
  }

  public StoreStatus status() {
    long diskBytes = log.diskBytes();
    int histories = 0;
    int missingCopies = 0;
    long missingBytes = 0;
    for (Copy copy : catalog.copies()) {
      diskBytes += copy.contents.file.diskBytes(copy.contents.filed());
      histories += copy.synced > 0 ? 1 : 0;
      if (repairer.isMissing(copy)) {
        missingCopies++;
        missingBytes += Math.max(0, copy.confirmed - copy.held());
      }
    }
    String problem = log.problem() != null ? log.problem() : files.problem();
    List<StoreStatus.Host> hosts = shippers.stream().map(ShipperSession::status).toList();
    return new StoreStatus(diskBytes, histories, missingCopies, missingBytes, problem, hosts);
  }
}
