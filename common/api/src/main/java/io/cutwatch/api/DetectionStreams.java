package io.cutwatch.api;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Follows a run on two nodes at once and takes each detection from whichever has it first. A node
 * that is dead, paused or cut off then costs no time at all, since no timeout has to notice.
 */
final class DetectionStreams {
  private static final int STREAMS = 2;

  /** Nodes send a sign of life every second. */
  private static final Duration SILENCE = Duration.ofSeconds(3);

  private static final Duration RECONNECT_PAUSE = Duration.ofMillis(100);
  private static final Duration LEARNING_PAUSE = Duration.ofSeconds(2);

  private final KnownNodes nodes;
  private final String run;
  private final OrderedDelivery delivery;

  /** No two streams depend on the same node. */
  private final Set<HttpNode> taken = ConcurrentHashMap.newKeySet();

  private final AtomicInteger turns = new AtomicInteger();
  private volatile @Nullable HttpNode lastHeard;

  DetectionStreams(KnownNodes nodes, String run, OrderedDelivery delivery) {
    this.nodes = nodes;
    this.run = run;
    this.delivery = delivery;
  }

  void start(Executor threads) {
    for (int i = 0; i < STREAMS; i++) {
      threads.execute(() -> repeat(this::readNextNode, RECONNECT_PAUSE));
    }
    threads.execute(() -> repeat(this::learnMembers, LEARNING_PAUSE));
  }

  private interface Try {
    void make() throws IOException;
  }

  private void repeat(Try each, Duration pause) {
    while (!delivery.ended().isDone()) {
      try {
        each.make();
      } catch (IOException | DebuggerException e) {
        // The other stream carries on meanwhile, and the next try goes to another node.
      } catch (RuntimeException e) {
        delivery.fail(e);
      }
      LockSupport.parkNanos(pause.toNanos());
    }
  }

  private void readNextNode() throws IOException {
    List<HttpNode> known = nodes.list();
    HttpNode node = known.get(Math.floorMod(turns.getAndIncrement(), known.size()));
    if (taken.add(node)) {
      try {
        read(node);
      } finally {
        taken.remove(node);
      }
    }
  }

  /** A subscription may outlast every node that it began with. */
  private void learnMembers() throws IOException {
    HttpNode node = lastHeard;
    if (node != null) {
      nodes.learnFrom(node);
    }
  }

  private List<Reported> page(HttpNode node, long after, int limit) throws IOException {
    return node.detections(
        HttpNode.target("/api/detections", "run", run, "after", after, "limit", limit), SILENCE);
  }

  private void read(HttpNode node) throws IOException {
    String target = HttpNode.target("/api/stream", "run", run, "after", delivery.lastSequence());
    try (InputStream body = node.stream(target, PackedDetections.MEDIA_TYPE, SILENCE)) {
      delivery.delivered().requireAllKept(run, (after, limit) -> page(node, after, limit));
      var reader = new PackedDetections.Reader(body);
      boolean more = true;
      while (more && !delivery.ended().isDone()) {
        more = reader.next(sequence -> sequence > delivery.lastSequence(), delivery::offer);
        lastHeard = node;
      }
    }
  }
}
