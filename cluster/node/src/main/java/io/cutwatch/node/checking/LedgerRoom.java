package io.cutwatch.node.checking;

import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.os.Daemons;
import io.cutwatch.wire.Address;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Whether a majority of the voters has disk space for more detections. The rest of their space is
 * for deleting a run. It asks them only while detections come, and never waits. Thread-safe.
 */
public final class LedgerRoom {
  private static final long LOOK_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int MOST_LOOKS_SKIPPED = 10;
  private static final long CLOSE_LOOK_NANOS = Duration.ofMillis(20).toNanos();

  /** No flood takes this much in {@link #LOOK_NANOS}. */
  private static final long AMPLE_BYTES = 512 << 20;

  private final Peers peers;
  private final Supplier<List<Address>> voters;
  private final long keptBytes;
  private final AtomicBoolean looking = new AtomicBoolean();
  private volatile long dueNanos = System.nanoTime();
  private volatile boolean hasRoom = true;

  public LedgerRoom(Peers peers, Supplier<List<Address>> voters, long keptBytes) {
    this.peers = peers;
    this.voters = voters;
    this.keptBytes = keptBytes;
  }

  /** As of the last look. It starts another if that is due. */
  public boolean hasRoom() {
    if (System.nanoTime() - dueNanos >= 0 && looking.compareAndSet(false, true)) {
      Daemons.start("ledger-room", this::look);
    }
    return hasRoom;
  }

  private void look() {
    try {
      List<Address> all = voters.get();
      List<Long> free =
          peers.ask(all, Peer::health).values().stream().map(NodeHealth::diskFreeBytes).toList();
      hasRoom = !isMostlyBelow(keptBytes, free, all.size());
      boolean close = isMostlyBelow(AMPLE_BYTES, free, all.size());
      long ample = free.stream().mapToLong(bytes -> bytes / AMPLE_BYTES).min().orElse(0);
      long looks = Math.max(1, Math.min(MOST_LOOKS_SKIPPED, ample));
      dueNanos = System.nanoTime() + (close ? CLOSE_LOOK_NANOS : looks * LOOK_NANOS);
    } catch (RejectedExecutionException nodeIsStopping) {
      hasRoom = true;
    } finally {
      looking.set(false);
    }
  }

  /** Whether the others are no majority. A silent voter counts as one with room. */
  private static boolean isMostlyBelow(long bytes, List<Long> free, int voters) {
    long below = free.stream().filter(each -> each < bytes).count();
    return below > 0 && 2 * (voters - below) <= voters;
  }
}
