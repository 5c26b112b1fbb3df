package io.cutwatch.server.raft.disk;

import io.cutwatch.os.Daemons;
import io.cutwatch.os.DamagedFileException;
import io.cutwatch.server.raft.log.Position;
import io.cutwatch.server.raft.log.RaftSnapshots;
import io.cutwatch.server.transport.DamageWatch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks a running voter's snapshot, and the closed segments after it. While the voter runs, a new
 * snapshot can replace what is damaged. At its next start that would be too late.
 */
public final class Scrubber implements DamageWatch, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final Duration ROUTINE = Duration.ofMinutes(10);
  private static final Duration LEAST_PAUSE = Duration.ofSeconds(1);

  /** Many nodes may ask for one snapshot, and each may ask again while it is being checked. */
  private static final Duration STAYS_SOUND = Duration.ofSeconds(30);

  private final Path log;
  private final RaftSnapshots snapshots;
  private @Nullable Thread running;
  private @Nullable Position sound;
  private long soundNanos;
  private volatile long endedNanos = System.nanoTime();
  private volatile boolean suspected;
  private volatile boolean beyondMending;

  /** The latest snapshot at the time when damage was found. */
  private volatile @Nullable Position damagedAt;

  public Scrubber(Path log, RaftSnapshots snapshots) {
    this.log = log;
    this.snapshots = snapshots;
  }

  /** Brings the next check forward. */
  @Override
  public void suspect() {
    suspected = true;
  }

  @Override
  public synchronized void requireSound(long term, long index) throws IOException {
    var snapshot = new Position(term, index);
    if (snapshot.equals(sound) && System.nanoTime() - soundNanos < STAYS_SOUND.toNanos()) {
      return;
    }
    try {
      snapshots.verify(snapshot);
    } catch (DamagedFileException e) {
      suspect();
      throw e;
    }
    sound = snapshot;
    soundNanos = System.nanoTime();
  }

  /** Call now and then, from one thread. Starts a check when one is due. */
  public void look() {
    Position damaged = damagedAt;
    boolean urgent = suspected || (damaged != null && !damaged.equals(snapshots.latestPosition()));
    boolean due = System.nanoTime() - endedNanos > (urgent ? LEAST_PAUSE : ROUTINE).toNanos();
    if (due && (running == null || !running.isAlive())) {
      suspected = false;
      running = Daemons.start("ledger-scrub", this::check);
    }
  }

  public boolean wantsSnapshot() {
    return !beyondMending && snapshots.latestPosition().equals(damagedAt);
  }

  /** A new snapshot was damaged too, as when it shares a damaged file with the table. */
  @Override
  public boolean isBeyondMending() {
    return beyondMending;
  }

  private void check() {
    Position snapshot = snapshots.latestPosition();
    try {
      snapshots.verify(snapshot);
      for (Path file : Segment.list(log)) {
        if (Segment.namedEnd(file) > snapshot.index() && !Segment.isOpen(file)) {
          verify(file);
        }
      }
      damagedAt = null;
      beyondMending = false;
    } catch (DamagedFileException e) {
      found(snapshot, e);
    } catch (IOException | RuntimeException e) {
      LOG.debug("The check was cut short", e); // Ratis may have deleted a file meanwhile.
    }
    endedNanos = System.nanoTime();
  }

  private static void verify(Path file) throws IOException {
    Segment segment = Segment.read(file);
    if (segment.isShort() && !segment.exact()) {
      throw new DamagedFileException(file + " is damaged");
    }
  }

  private void found(Position snapshot, DamagedFileException damage) {
    Position before = damagedAt;
    if (snapshot.equals(snapshots.latestPosition()) && !snapshot.equals(before)) {
      LOG.warn("The ledger has found damage, which it will replace: {}", damage.getMessage());
      beyondMending = before != null;
      damagedAt = snapshot;
    }
  }

  @Override
  public void close() {
    try {
      if (running != null) {
        running.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
