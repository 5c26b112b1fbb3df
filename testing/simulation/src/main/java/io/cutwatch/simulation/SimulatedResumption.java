package io.cutwatch.simulation;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.PageFile;
import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.KeptBases;
import io.cutwatch.checker.base.Needs;
import io.cutwatch.checker.base.TrimmedUnreadException;
import io.cutwatch.checker.base.UnknownBaseException;
import io.cutwatch.checker.match.NeedsSurvey;
import io.cutwatch.ledger.Run;
import io.cutwatch.node.checking.Resumption;
import io.cutwatch.node.histories.Histories;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.snapshots.LedgerMark;
import io.cutwatch.node.snapshots.Manifest;
import io.cutwatch.node.snapshots.SnapshotWriter;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The node's real snapshot writer on a fake disk, and the bases of {@link SimulatedTrimming}. */
final class SimulatedResumption implements Resumption {
  private static final int SUSPECT_UNREADABLE_TRIES = 50;

  /** Longer than the second racer holds its input back at each of two steps. */
  private static final long FEED_MILLIS = 60;

  /** What a checker leaves on its node's disk. */
  static final class Workspace implements PageFile {
    final Map<Integer, FakeFile> parts = new TreeMap<>();
    @Nullable Manifest manifest;

    @Override
    public void read(long offset, ByteBuffer into) {
      into.put(partAt(offset).visible, inPart(offset), into.remaining());
    }

    @Override
    public void write(long offset, ByteBuffer from) {
      byte[] bytes = new byte[from.remaining()];
      from.get(bytes);
      partAt(offset).write(inPart(offset), bytes);
    }

    @Override
    public void sync() {
      parts.values().forEach(FakeFile::sync);
    }

    @Override
    public void keepOnly(IntPredicate kept) {
      parts.keySet().removeIf(part -> !kept.test(part));
    }

    private FakeFile partAt(long offset) {
      return parts.computeIfAbsent(PageFile.partOf(offset), part -> new FakeFile());
    }

    private static int inPart(long offset) {
      return Math.toIntExact(offset - PageFile.startOf(PageFile.partOf(offset)));
    }
  }

  private record Open(Supplies supplies, Checker checker, SnapshotWriter writer) {}

  private record Draft(BooleanSupplier findingsCommitted, Runnable commit) {}

  private final World world;
  private final SimulatedNode node;

  private final Job job;
  private final Workspace workspace;
  private final Histories histories;
  private final Runnable wake;
  private @Nullable Open open;
  private @Nullable NeedsSurvey survey;
  private @Nullable Draft draft;
  private KeptBases surveyed = KeptBases.of(Base.START);
  private boolean lastBegun;
  private boolean distrustsSnapshots;
  private int unreadableTries;
  private int looksSinceDeclared;
  private long nextLookMillis;

  SimulatedResumption(
      World world, SimulatedNode node, Job job, Histories histories, Runnable wake) {
    this.job = job;
    this.world = world;
    this.node = node;
    this.histories = histories;
    this.wake = wake;
    workspace = node.workspace(job);
  }

  @Override
  public Checker open(Supplies supplies, long nowNanos) {
    var resources =
        new Checker.Resources(
            supplies.source(), workspace, supplies.memoryBytes(), supplies.runner());
    if (workspace.manifest == null && !distrustsSnapshots) {
      world.spreading.findSnapshot(node, job);
    }
    Manifest saved = workspace.manifest;
    Checker checker;
    if (saved == null) {
      checker = Checker.at(bases(), resources, supplies.outbox());
    } else {
      checker = Checker.restore(saved.state(), bases(), resources, supplies.outbox());
      saved.watchIds().forEach(supplies.outbox()::open);
    }
    var writer = new SnapshotWriter(this::store, workspace, this::onDisk, wake);
    open = new Open(supplies, checker, writer);
    return checker;
  }

  private void onDisk(Runnable task) {
    Open owner = open;
    node.life.after(
        world.random.nextInt(10),
        () -> {
          if (open != null && open.equals(owner)) {
            task.run();
          }
        });
  }

  /** The worst moment to die is with a new snapshot, and later findings still on their way. */
  private void store(Manifest manifest) {
    workspace.manifest = manifest;
    if (world.faulty && world.random.nextInt(20) == 0) {
      node.life.execute(
          () -> {
            throw new Life.Death();
          });
    }
  }

  @Override
  public KeptBases bases() {
    return new KeptBases(
        world.trimming.bases.get(node.trimmed), world.trimming.bases.get(node.base));
  }

  @Override
  public boolean step(Run run, boolean busy, long nowNanos) {
    Open current = Objects.requireNonNull(open);
    if (world.random.nextInt(20) == 0) {
      // Far less than a node would grant, so that small runs overflow their memory and outbox.
      long memoryBytes = 1L << (10 + world.random.nextInt(11));
      current.checker().resize(memoryBytes);
      current.supplies().outbox().fitInto(memoryBytes);
    }
    unreadableTries = busy ? unreadableTries : 0;
    makeBase(current, run, busy);
    if (current.writer().isIdle() && world.random.nextInt(world.ticksPerCheckpoint) == 0) {
      beginSnapshot(current);
    }
    return current.writer().step();
  }

  /** The base goes to the ledger behind the findings that it rests on. */
  @SuppressWarnings("FutureReturnValueIgnored") // A base that is not committed is no loss.
  private void makeBase(Open current, Run run, boolean busy) {
    if (draft != null && draft.findingsCommitted().getAsBoolean()) {
      world.ledger.commit(node, draft.commit());
      draft = null;
    }
    KeptBases bases = current.checker().bases();
    if (bases.isLaterThan(surveyed)) {
      survey = null;
    }
    surveyed = bases;
    if (survey == null
        && draft == null
        && !busy
        && world.trimming.isDue(run, this::hasReadAllFlags)) {
      survey = current.checker().survey(Long.MAX_VALUE);
    }
    Needs needs = survey == null ? null : survey.step();
    if (needs != null) {
      survey = null;
      Supplies supplies = current.supplies();
      draft =
          new Draft(
              supplies.outbox().mark(),
              world.trimming.make(run, job, bases.newest(), supplies.source(), lengths(), needs));
    }
  }

  /** The store has a declaration some steps before a checker that trails is given it. */
  private boolean hasReadAllFlags() {
    if (world.time.millis() >= nextLookMillis && world.trimming.haveAllDeclared(lengths())) {
      looksSinceDeclared++;
      nextLookMillis = world.time.millis() + FEED_MILLIS;
    }
    return looksSinceDeclared > 2;
  }

  private Map<Long, Long> lengths() {
    Map<Long, Long> lengths = new HashMap<>();
    histories.list(World.RUN, (run, history, length, alive) -> lengths.put(history, length));
    return lengths;
  }

  private static void beginSnapshot(Open current) {
    current
        .writer()
        .begin(
            new SnapshotWriter.Order(
                () -> LedgerMark.NONE,
                0,
                current.supplies().outbox().watchIds(),
                current.checker().snapshot(),
                current.supplies().outbox().mark(),
                current.checker()::releaseOlderSnapshots));
  }

  @Override
  public boolean isSaved() {
    return workspace.manifest != null;
  }

  /** Here another node's snapshot is copied all at once. */
  @Override
  public boolean isBorrowing() {
    return false;
  }

  @Override
  public boolean isIdle() {
    return true;
  }

  @Override
  public boolean leave(long nowNanos) {
    Open current = Objects.requireNonNull(open);
    if (!lastBegun && current.writer().isIdle()) {
      lastBegun = true;
      beginSnapshot(current);
    }
    current.writer().step();
    return lastBegun && current.writer().isIdle();
  }

  @Override
  public void close() {
    open = null;
    survey = null;
    draft = null;
    lastBegun = false;
    looksSinceDeclared = 0;
  }

  /** Only a store or a ledger that lacks something may make a checker fail. */
  @Override
  public void failed(Throwable cause) {
    // As on a node, though sooner: a snapshot may have read bytes that are gone since.
    boolean suspect =
        cause instanceof UncheckedIOException && ++unreadableTries % SUSPECT_UNREADABLE_TRIES == 0;
    if (cause instanceof TrimmedUnreadException || suspect) {
      distrustsSnapshots = true;
      workspace.manifest = null;
      workspace.parts.clear();
    } else if (!(cause instanceof UncheckedIOException || cause instanceof UnknownBaseException)) {
      throw new AssertionError("a checker failed: " + cause, cause);
    }
  }
}
