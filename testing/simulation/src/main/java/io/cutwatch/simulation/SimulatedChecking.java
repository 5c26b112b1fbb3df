package io.cutwatch.simulation;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Findings;
import io.cutwatch.checker.HistorySource;
import io.cutwatch.checker.PageFile;
import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.Needs;
import io.cutwatch.checker.match.Assignment;
import io.cutwatch.checker.match.NeedsSurvey;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.properties.ShuffledRunner;
import io.cutwatch.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One life of the real checker on a node: its input, its checkpoints, and its way to the ledger.
 */
final class SimulatedChecking implements Findings {
  /** What a checker leaves on its node's disk. */
  static final class Workspace implements PageFile {
    FakeFile pages = new FakeFile();
    byte @Nullable [] checkpoint;
    Base base = Base.START;

    @Override
    public void read(long offset, ByteBuffer into) {
      into.put(pages.visible, (int) offset, into.remaining());
    }

    @Override
    public void write(long offset, ByteBuffer from) {
      byte[] bytes = new byte[from.remaining()];
      from.get(bytes);
      pages.write((int) offset, bytes);
    }

    @Override
    public void sync() {
      pages.sync();
    }
  }

  private static final int MAX_STEPS_PER_TICK = 20;

  private final World world;
  private final SimulatedNode node;
  private final Base base;
  private final HistorySource source;
  private final Checker checker;
  private final Map<Long, Long> lengths = new HashMap<>();
  private final Map<String, Long> watchIds = new HashMap<>();
  private final Queue<Runnable> outbox = new ArrayDeque<>();
  private final int outboxLimit;
  private @Nullable CompletableFuture<Void> inFlight;
  private byte @Nullable [] unstoredCheckpoint;
  private int findingsBeforeCheckpoint;
  private @Nullable NeedsSurvey survey;
  private int sent;
  private long factsVersion = -1;

  SimulatedChecking(World world, SimulatedNode node, Store store, Base base) {
    this.base = base;
    this.world = world;
    this.node = node;
    outboxLimit = 1 << world.random.nextInt(8);
    source =
        (history, offset, into, length) -> store.read(World.RUN, history, offset, into, length);
    Workspace workspace = node.workspace;
    if (workspace.base != base) {
      workspace.base = base;
      workspace.checkpoint = null;
    }
    var runner = new ShuffledRunner(world.random.nextLong());
    var resources = new Checker.Resources(source, workspace, 1L << 20, runner);
    checker =
        workspace.checkpoint == null
            ? Checker.at(base, resources, this)
            : Checker.restore(workspace.checkpoint, base, resources, this);
    store.histories(
        World.RUN, (run, history, length, alive) -> historyGrew(history, length, alive));
  }

  void historyGrew(long history, long length, long aliveMicros) {
    lengths.put(history, length);
    checker.historyGrew(history, length, aliveMicros);
  }

  void tick(Run run) {
    if (run.facts().version() != factsVersion) {
      factsVersion = run.facts().version();
      checker.factsChanged(run.facts());
    }
    for (var watch : run.watches()) {
      if (watchIds.put(watch.name(), watch.id()) == null) {
        checker.addWatch(new Assignment(watch.spec(), watch.id(), 0, 1));
      }
    }
    int steps = 1 + world.random.nextInt(MAX_STEPS_PER_TICK);
    while (steps > 0 && checker.step(world.time.millis() * 1_000_000)) {
      steps--;
    }
    survey(run, steps > 0);
    commit();
    checkpoint();
  }

  /** The base goes to the ledger behind the findings that it rests on. */
  private void survey(Run run, boolean caughtUp) {
    if (survey == null && caughtUp && world.trimming.isDue(run, lengths)) {
      survey = checker.survey(Long.MIN_VALUE);
    }
    Needs needs = survey == null ? null : survey.step();
    if (needs != null) {
      survey = null;
      outbox.add(world.trimming.make(run, base, source, lengths, needs));
    }
  }

  private void commit() {
    if (inFlight != null && inFlight.isDone()) {
      for (int i = 0; i < sent && !inFlight.isCompletedExceptionally(); i++) {
        outbox.remove();
        findingsBeforeCheckpoint--;
      }
      inFlight = null;
    }
    if (inFlight == null && !outbox.isEmpty()) {
      var batch = List.copyOf(outbox);
      sent = batch.size();
      inFlight = world.ledger.commit(node, () -> batch.forEach(Runnable::run));
    }
  }

  private void checkpoint() {
    int odds = outbox.isEmpty() ? world.ticksPerCheckpoint : 2;
    if (unstoredCheckpoint == null && world.random.nextInt(odds) == 0) {
      unstoredCheckpoint = checker.checkpoint();
      findingsBeforeCheckpoint =
          world.bug == PlantedBug.CHECKPOINT_AHEAD_OF_DETECTION ? 0 : outbox.size();
    } else if (unstoredCheckpoint != null && findingsBeforeCheckpoint <= 0) {
      node.workspace.checkpoint = unstoredCheckpoint;
      unstoredCheckpoint = null;
      if (world.faulty && world.random.nextInt(100) < (outbox.isEmpty() ? 1 : 25)) {
        // The worst moment to die is with a new checkpoint and findings still on their way.
        throw new Life.Death();
      }
      checker.checkpointStored();
    }
  }

  @Override
  public boolean hasRoom() {
    return outbox.size() < outboxLimit;
  }

  @Override
  public boolean isCommitted(String watch, String instance) {
    return world.ledger.detections().stream()
        .anyMatch(found -> found.watch().equals(watch) && found.instance().equals(instance));
  }

  @Override
  public void detected(Detection detection) {
    // After a base, an instance that was detected before it may be found again, with a later match.
    if (base.isEmpty() || !isCommitted(detection.watch(), detection.instance())) {
      world.promises.checkDetection(detection);
    }
    long watchId = Objects.requireNonNull(watchIds.get(detection.watch()));
    outbox.add(() -> world.ledger.record(watchId, detection));
  }

  @Override
  public void concluded(Conclusion conclusion) {
    long watchId = Objects.requireNonNull(watchIds.get(conclusion.watch()));
    outbox.add(() -> world.ledger.apply(new Command.Conclude(World.RUN, watchId, conclusion)));
  }
}
