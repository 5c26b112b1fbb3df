package io.cutwatch.node.checking;

import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.SnapshotSource;
import io.cutwatch.node.snapshots.Workspace;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** The snapshots that this node keeps of jobs that others do. Thread-safe. */
final class Keepers {
  private static final System.Logger LOG = System.getLogger(Keepers.class.getName());

  /** A copy outlasts its keeper by this, so that the next keeper has had time for its own. */
  private static final long LINGER_NANOS = Duration.ofMinutes(1).toNanos();

  private record Running(Address source, Keeper keeper) {}

  private final Function<Job, Workspace> workspaces;
  private final Scheduler scheduler;
  private final Map<Job, Running> running = new ConcurrentHashMap<>();
  private final Map<Job, Long> wantedNanos = new HashMap<>();

  /** Their workspaces are their checkers'. */
  private final Set<Job> checked = new HashSet<>();

  private boolean closed;

  Keepers(Function<Job, Workspace> workspaces, Scheduler scheduler) {
    this.workspaces = workspaces;
    this.scheduler = scheduler;
  }

  synchronized void keep(Map<Job, Address> wanted, Function<Address, SnapshotSource> sources) {
    long nowNanos = scheduler.nanoTime();
    running.forEach(
        (job, each) -> {
          if (!each.source().equals(wanted.get(job))) {
            stop(job);
          }
        });
    wanted.forEach(
        (job, source) -> {
          if (!checked.contains(job) && !closed) {
            wantedNanos.put(job, nowNanos);
            running.computeIfAbsent(
                job, same -> new Running(source, start(job, sources.apply(source))));
          }
        });
    wantedNanos
        .entrySet()
        .removeIf(last -> nowNanos - last.getValue() > LINGER_NANOS && erase(last.getKey()));
  }

  private Keeper start(Job job, SnapshotSource source) {
    var keeper = new Keeper(job, workspaces.apply(job), source, scheduler);
    scheduler.wakerOf("keeper", keeper).run();
    return keeper;
  }

  private void stop(Job job) {
    Running stopped = running.remove(job);
    if (stopped != null) {
      stopped.keeper().stop();
    }
  }

  private boolean erase(Job job) {
    try {
      workspaces.apply(job).erase();
      return true;
    } catch (IOException e) {
      LOG.log(Level.DEBUG, () -> "Cannot erase a snapshot of " + job.describe(), e);
      return false;
    }
  }

  /** Leaves the job's workspace, with any copy, to a checker on this node. */
  synchronized void yieldTo(Job job) {
    stop(job);
    wantedNanos.remove(job);
    checked.add(job);
  }

  synchronized void checkerEnded(Job job) {
    checked.remove(job);
  }

  synchronized void stopAllOf(String run) {
    running.keySet().stream().filter(job -> job.run().equals(run)).forEach(this::stop);
  }

  synchronized void close() {
    closed = true;
    running.keySet().forEach(this::stop);
  }

  List<NodeHealth.Kept> kept() {
    List<NodeHealth.Kept> kept = new ArrayList<>();
    for (Job job : running.keySet()) {
      long storedMicros = workspaces.apply(job).storedMicros();
      if (storedMicros > 0) {
        kept.add(
            new NodeHealth.Kept(job, Math.max(0, scheduler.wallMicros() - storedMicros) / 1_000));
      }
    }
    return kept;
  }
}
