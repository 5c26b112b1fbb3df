package io.cutwatch.store;

import io.cutwatch.os.Headroom;
import io.cutwatch.store.bytes.Copy;
import io.cutwatch.store.bytes.GrowthListener;
import io.cutwatch.store.bytes.Read;
import io.cutwatch.store.disk.Disk;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.store.disk.Worker;
import io.cutwatch.store.mirror.Mirror;
import io.cutwatch.store.partitions.DamagedFile;
import io.cutwatch.store.partitions.FetchedBytes;
import io.cutwatch.store.partitions.MirrorCache;
import io.cutwatch.store.partitions.Partition;
import io.cutwatch.store.partitions.RunStorage;
import io.cutwatch.wire.Clock;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.HostControl;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Loop;
import io.cutwatch.wire.MalformedException;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Placement;
import io.cutwatch.wire.Stretch;
import io.cutwatch.wire.Undecided;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the pages that shippers send, and learns from its peers which are confirmed. It does no I/O
 * of its own and starts no thread. All calls come from one thread, except where noted.
 */
public final class Store {
  /** How often to call {@link #tick}. New pages never wait for a tick. */
  public static final long TICK_MILLIS = 100;

  /**
   * The world, as a store sees it.
   *
   * @param workers makes a worker, given a name for it
   * @param thread runs a task on the store's thread, later
   */
  public record Environment(
      Clock clock, Disk disk, Link.Dialer dialer, Function<String, Worker> workers, Loop thread) {}

  /** The name of the worker that new pages wait for. */
  static final String LOG_WORKER = "log";

  private static final int TICKS_PER_HOLDINGS = 5;

  final String member;
  final Clock clock;
  final Loop thread;
  final HostControl control;
  public final StoreCatalog catalog;
  final FileKeeper files;
  final Worker reader;
  final Repairer repairer;
  final Shippers shippers;
  final List<FollowerSession> followers = new ArrayList<>();
  private final StoreLimits limits;
  private final Disk disk;
  private final GrowthListener growth;
  private final WriteAheadLog log;
  private final Worker transposer;
  private final Surplus surplus;
  private final Timekeeper timekeeper;
  private final FetchedBytes fetched;
  private final StoreAccount account;
  private final List<String> unknownRuns = new ArrayList<>();
  private @Nullable ClusterView view;
  private Set<String> runsInView = Set.of();
  private boolean transposing;
  private long rounds;
  private boolean unwritable;
  private long writableAtMillis;

  /** Recovers what the disk holds. */
  public Store(
      String member,
      Environment world,
      StoreLimits limits,
      GrowthListener growth,
      HostControl control)
      throws IOException {
    this.member = member;
    this.limits = limits;
    this.growth = growth;
    this.control = control;
    clock = world.clock();
    thread = world.thread();
    timekeeper = new Timekeeper(member, clock);
    disk = world.disk();
    writableAtMillis = clock.millis();
    catalog = new StoreCatalog(member, disk, limits);
    log = new WriteAheadLog(disk, world.workers().apply(LOG_WORKER), clock, catalog, this::synced);
    files =
        new FileKeeper(
            disk, world.workers().apply("files"), clock, catalog, log, limits, this::flush);
    reader = world.workers().apply("reads");
    transposer = world.workers().apply("transposer");
    repairer = new Repairer(this, world.dialer(), disk, limits);
    shippers = new Shippers(this);
    surplus = new Surplus(this, limits.surplusMillis());
    fetched = new FetchedBytes(disk, world.workers().apply("fetched"), clock, limits.blockBytes());
    account = new StoreAccount(catalog, files, clock);
    Recovery.load(disk, catalog, log);
  }

  /** Takes a link that a shipper or another store has dialled. */
  public Link.Handler accept(Link link) {
    return new Undecided(first -> open(link, first));
  }

  /** Deals with the first message. Null if it has closed the link. */
  private Link.@Nullable Handler open(Link link, Message first) {
    if (view == null) {
      link.close();
      return null;
    }
    link.send(new Message.Welcome(view.cluster(), member));
    if (first instanceof Message.Ship ship) {
      return shippers.open(link, ship);
    }
    if (first instanceof Message.ClockQuestion) {
      return timekeeper.open(link, first);
    }
    if (first instanceof Message.Follow) {
      FollowerSession session = new FollowerSession(this, link);
      followers.add(session);
      session.received(first);
      return session;
    }
    throw new MalformedException("a link cannot start with " + first.getClass().getSimpleName());
  }

  /**
   * Sets aside the runs that a restored ledger has lost, whose histories would pass for those of a
   * new run of that name. Repeat it, before the first view, until it returns true.
   *
   * @param known every run that the ledger has
   * @param deleted every run that it has deleted, whose room may be needed for this
   * @param had the runs that this store had heard of, of which an unreadable log may have pages
   */
  public boolean setAsideAllBut(Set<String> known, Set<String> deleted, Set<String> had) {
    if (view != null) {
      return true; // By now it may have heard of a run before its own ledger has.
    }
    Set<String> names = new LinkedHashSet<>(catalog.runNames());
    names.addAll(log.unreadable().isEmpty() ? Set.of() : had);
    for (String name : names) {
      if (deleted.contains(name)) {
        deleteRun(name);
      } else if (!known.contains(name) && catalog.delete(name)) {
        files.setRunAside(name);
        unknownRuns.add(name);
      }
    }
    if (!unknownRuns.isEmpty() && !files.isDeletingRuns()) {
      catalog.freeNames(unknownRuns);
      unknownRuns.clear();
    }
    return unknownRuns.isEmpty();
  }

  /**
   * Takes back the trims that a restored ledger has lost. Their bytes are holes from now on, which
   * peers may fill. It counts only before the first view.
   *
   * @param offsets where the ledger says that each history starts
   */
  public void untrimBeyond(String name, Map<Long, Long> offsets) {
    RunStorage run = catalog.run(name);
    if (run == null || view != null) {
      return;
    }
    Map<Long, Long> starts = new HashMap<>(run.starts);
    starts.replaceAll((history, start) -> Math.min(start, offsets.getOrDefault(history, 0L)));
    if (!starts.equals(run.starts)) {
      run.starts = starts;
      run.partitions.values().forEach(Partition::recount);
      files.untrimmed(run);
    }
  }

  /** Takes the ledger's view, unless it is older than the last. */
  public void viewChanged(ClusterView next) {
    ClusterView last = view;
    if (last != null && last.cluster().equals(next.cluster()) && last.version() > next.version()) {
      return;
    }
    view = next;
    timekeeper.viewChanged(next);
    runsInView = next.runs().stream().map(ClusterView.Run::name).collect(Collectors.toSet());
    shippers.viewChanged(next);
    for (ClusterView.Run run : next.runs()) {
      if (run.state() == ClusterView.RunState.DELETED) {
        deleteRun(run.name());
      }
    }
    if (last == null || !last.members().equals(next.members())) {
      catalog.setMembers(next.members());
      repairer.followAgain();
      surplus.startOver();
      repairer.connect();
      for (Stream stream : catalog.streams()) {
        // Pages that it held only for its mirror may now need its word.
        stream.kept = stream.partition.belongsHere ? stream.next() : stream.kept;
        log.offer(stream, 0);
        stream.recount();
      }
    }
    if (last != null && last.epoch() != next.epoch()) {
      catalog.partitions().forEach(partition -> partition.readBack.startOver());
    }
    publishStanding();
  }

  private void publishStanding() {
    if (view != null) {
      account.publish(
          new StoreAccount.Standing(
              view.epoch(),
              catalog.ownGroups(),
              isStaying() || accountsForAll(),
              repairer.silentMillis(view.members()),
              unwritableMillis()));
    }
  }

  private long unwritableMillis() {
    long now = clock.millis();
    // The next job on segments says nothing: a trim succeeds on a full disk, and none may come.
    unwritable =
        log.problem() != null || ((unwritable || files.problem() != null) && isNearlyFull());
    writableAtMillis = unwritable ? writableAtMillis : now;
    return now - writableAtMillis;
  }

  private boolean isNearlyFull() {
    return disk.freeBytes() < Headroom.BYTES + limits.fetchBytes();
  }

  /** Whether its account shows every byte that it has helped to confirm, or yet may. */
  private boolean accountsForAll() {
    return log.unreadable().isEmpty()
        && catalog.setAside.files().stream().allMatch(file -> file.isGone() || file.run() != null)
        && catalog.streams().stream().noneMatch(stream -> stream.kept > stream.handed());
  }

  /** A store that leaves keeps no new page, since nothing may be confirmed on its word. */
  boolean isStaying() {
    return catalog.placement().stays(member);
  }

  /** That of its view. */
  long epoch() {
    return view == null ? 0 : view.epoch();
  }

  public StoreAccount account() {
    return account;
  }

  private void deleteRun(String name) {
    if (catalog.delete(name)) {
      files.deleteRun(name);
      repairer.mirror(name, false);
    }
  }

  /** Whether the ledger has marked this node as slow or far. */
  public void setSlow(boolean slow) {
    shippers.setSlow(slow);
  }

  /**
   * Whether this node reads a run as it comes. If so, the listener hears of all its confirmed
   * bytes, wherever they belong.
   */
  public void mirror(String name, boolean wanted) {
    if (catalog.isDeleted(name) || !repairer.mirror(name, wanted)) {
      return;
    }
    shippers.hintsChanged();
    RunStorage run = catalog.findOrMakeRun(name);
    Mirror mirror = wanted ? new Mirror(name, growth) : null;
    if (mirror != null) {
      mirror.coverage.forget(run.forgotten);
      kept(name, (same, history, length, alive) -> mirror.coverage.add(history, 0, length, alive));
    }
    run.cache = wanted ? new MirrorCache(run, catalog.pool, fetched, limits) : null;
    run.mirror = mirror;
    run.partitions.values().forEach(Partition::retellMirror);
    if (mirror != null) {
      mirror.coverage.report(name, growth);
    }
  }

  /** Gives up, for good, each history's bytes before an offset. They must have been confirmed. */
  public void trim(String run, Map<Long, Long> offsets) {
    if (!catalog.isDeleted(run)) {
      files.trim(run, offsets);
    }
  }

  /**
   * Gives up all trace of these histories, which have been trimmed to their ends, and ignores any
   * copy that turns up. Each call replaces the last.
   */
  public void forget(String name, LongPredicate histories) {
    if (!catalog.isDeleted(name)) {
      RunStorage run = catalog.findOrMakeRun(name);
      run.forgotten = histories;
      run.partitions.values().forEach(Partition::forget);
      Mirror mirror = run.mirror;
      if (mirror != null) {
        mirror.coverage.forget(histories);
      }
      repairer.peers().forEach(peer -> peer.offers.forget(run));
    }
  }

  /** Keeps nothing of these histories behind a hole, given its first byte, while that lasts. */
  public void trimBehind(String name, Map<Long, Long> holes) {
    RunStorage run = catalog.run(name);
    if (run != null && !holes.equals(run.lastingHoles)) {
      run.lastingHoles = holes;
      run.partitions.values().forEach(partition -> partition.trimmed = true);
    }
  }

  public void tick() {
    shippers.tick();
    repairer.connect();
    surplus.surveyIfDue();
    followers.forEach(FollowerSession::tellPositions);
    ageStreams();
    catalog.streams().forEach(stream -> stream.arrivals.tellOfLull(stream, clock.millis()));
    catalog.recountUnfiled();
    transpose();
    files.step();
    fetched.tick();
    publishStanding();
    flush();
  }

  private void ageStreams() {
    long mirrored = catalog.streams().stream().filter(this::servesMirrors).count();
    long bytesEach = limits.maxLogBytes() / Math.max(1, mirrored);
    catalog.streams().removeIf(stream -> !stream.tick(servesMirrors(stream) ? bytesEach : 0));
  }

  private boolean servesMirrors(Stream stream) {
    for (int i = 0; stream.synced > 0 && i < followers.size(); i++) {
      if (followers.get(i).onlyMirrors(stream.partition)) {
        return true;
      }
    }
    return false;
  }

  /** Has the pages of the last tick transposed, and then compares what it has with its peers. */
  private void transpose() {
    if (transposing) {
      return;
    }
    List<Partition> grown =
        catalog.partitions().stream().filter(each -> each.recent.hasQueue()).toList();
    List<MirrorCache> caches = new ArrayList<>();
    for (String name : repairer.mirroredRuns()) {
      MirrorCache cache = catalog.findOrMakeRun(name).cache;
      if (cache != null && cache.bytes() > 0) {
        caches.add(cache);
        cache.tick(clock.millis());
      }
    }
    if (grown.isEmpty() && caches.isEmpty()) {
      compare();
      return;
    }
    transposing = true;
    transposer.submit(
        () -> {
          grown.forEach(partition -> partition.recent.transpose());
          caches.forEach(MirrorCache::transpose);
          return true;
        },
        done -> compare(),
        failure -> compare());
  }

  private void compare() {
    transposing = false;
    if (++rounds % TICKS_PER_HOLDINGS == 0) {
      followers.forEach(FollowerSession::tellHoldingsIfDue);
      catalog.partitions().forEach(Partition::tellMirror);
      log.closeFile();
    }
    repairer.review();
  }

  /** Takes pages. If {@code keep}, they go to the disk, and not only to the mirror. */
  void accept(Stream stream, Stretch stretch, long sendersEpoch, boolean keep) {
    stream.epoch = Math.max(stream.epoch, sendersEpoch);
    for (int i = 0; i < stretch.pages().size(); i++) {
      stretch.pages().get(i).check(stream.id.group());
    }
    if (stretch.first() > stream.next()) {
      repairer.pagesWereMissed();
    }
    log.offer(stream, stream.accept(stretch, keep));
    if (keep && !stream.partition.belongsHere) {
      surplus.standingIn(stream.id.group());
    }
  }

  private void synced(List<Stream> streams) {
    // The peers first, since they need this word, and the pages' readers may need theirs.
    for (int i = 0; i < followers.size(); i++) {
      if (shippers.isReading()) {
        followers.get(i).synced(streams);
      } else {
        // The peer is likely full of the same pages, and would wait for the next tick.
        followers.get(i).tellPositions();
      }
    }
    for (int i = 0; i < streams.size(); i++) {
      streams.get(i).recount();
    }
    shippers.synced();
    flush();
  }

  /** Starts a sync if one is needed, and stops or resumes reading from shippers. */
  void flush() {
    if (catalog.unfiledBytes >= limits.maxUnfiledBytes()) {
      files.step();
    }
    if (!shippers.isGathering()) {
      log.flush();
    }
    // Pages from peers are still taken when many are unconfirmed, since that is what confirms them.
    shippers.setReading(hasRoom() && catalog.unconfirmedBytes < limits.maxLogBytes());
  }

  /** Call once the store's thread and its workers have ended. */
  void close() {
    log.close();
  }

  /** One that cannot write takes none, so that their shippers turn to it and find a stand-in. */
  boolean takesRelayedPages() {
    return hasRoom() && log.problem() == null;
  }

  boolean hasRoom() {
    return log.unsyncedBytes() < limits.maxUnsyncedBytes()
        && catalog.unfiledBytes < limits.maxUnfiledBytes();
  }

  /**
   * Nothing of another run is fetched, since nothing on this disk would tell it from a namesake.
   */
  boolean hasHeardOf(String run) {
    return runsInView.contains(run);
  }

  boolean isInCluster(String cluster) {
    return view != null && view.cluster().equals(cluster);
  }

  /**
   * Tells a listener how much of each of a run's histories can be read. Any thread may call this.
   */
  public void histories(String name, GrowthListener into) {
    RunStorage run = catalog.run(name);
    Mirror mirror = run == null ? null : run.mirror;
    if (mirror == null) {
      kept(name, into);
    } else {
      mirror.coverage.report(name, into);
    }
  }

  /** As {@link #histories}, but only for the bytes that this store keeps itself. */
  public void kept(String name, GrowthListener into) {
    RunStorage run = catalog.run(name);
    for (Partition partition : run == null ? List.<Partition>of() : run.partitions.values()) {
      partition.recent.transpose();
      partition.coverage.report(name, into);
    }
  }

  /** How far this store's own copies of a run's histories go. Any thread may call this. */
  public List<Copy> copies(String name) {
    RunStorage run = catalog.run(name);
    List<Copy> copies = new ArrayList<>();
    for (Partition partition : run == null ? List.<Partition>of() : run.partitions.values()) {
      copies.addAll(partition.recovered.addedTo(partition::copies));
    }
    return copies;
  }

  /**
   * Reads confirmed bytes that are on this node. Any thread may call this.
   *
   * @throws UncheckedIOException if they are not here or are damaged
   */
  public void read(String name, long history, long offset, byte[] into, int length) {
    RunStorage run = catalog.run(name);
    try {
      if (run == null) {
        throw new IOException("nothing of run " + name + " is here");
      }
      run.read(new Read(history, offset, into, 0, length));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Gets up to {@link Message#MAX_FETCH_BYTES} of a mirrored run from another store. They can also
   * be read here for a while. Any thread may call this.
   *
   * @return null if no store has said that it has them, or the run is not mirrored
   */
  public @Nullable CompletableFuture<byte[]> fetch(
      String name, long history, long offset, int length) {
    RunStorage run = catalog.run(name);
    Mirror mirror = run == null ? null : run.mirror;
    if (run == null
        || mirror == null
        || offset < run.start(history)
        || offset + length > mirror.coverage.firstMissing(history, 0)) {
      return null;
    }
    return CompletableFuture.completedFuture(Placement.groupOf(history))
        .thenComposeAsync(
            group ->
                run.deleted
                    ? CompletableFuture.failedFuture(
                        new IOException("run " + name + " has been deleted"))
                    : new JoinedRead(this, catalog.partition(name, group), mirror, history)
                        .read(offset, offset + length),
            thread);
  }

  public StoreStatus status() {
    long diskBytes =
        log.diskBytes()
            + fetched.diskBytes()
            + catalog.partitions().stream().mapToLong(Partition::diskBytes).sum();
    int histories = catalog.partitions().stream().mapToInt(each -> each.coverage.size()).sum();
    Repairer.Missing missing = repairer.missing();
    String problem = log.problem() != null ? log.problem() : files.problem();
    List<String> unreadable = new ArrayList<>(log.unreadable());
    catalog.setAside.files().stream()
        .filter(DamagedFile::isUnreadable)
        .forEach(file -> unreadable.add(file.name));
    var blindSpots = new StoreStatus.BlindSpots(repairer.unheard(), unreadable);
    return new StoreStatus(
        diskBytes,
        histories,
        missing.histories(),
        new StoreStatus.Share(catalog.ownGroups(), missing.lacks(), catalog.storedGroups()),
        problem,
        blindSpots,
        shippers.status());
  }
}
