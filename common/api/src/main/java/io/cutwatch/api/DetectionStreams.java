package io.cutwatch.api;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * Follows a run on two nodes at once and takes each detection from whichever has it first. A node
 * that is dead, paused or cut off then costs no time at all, since no timeout has to notice.
 */
final class DetectionStreams {
  private static final int MAX_STREAMS = 2;

  /** Nodes send a sign of life every second. */
  private static final Duration SILENCE = Duration.ofSeconds(3);

  private static final Duration RECONNECT_PAUSE = Duration.ofMillis(100);

  private final List<HttpNode> nodes;
  private final String run;
  private final OrderedDelivery delivery;

  DetectionStreams(List<HttpNode> nodes, String run, OrderedDelivery delivery) {
    this.nodes = nodes;
    this.run = run;
    this.delivery = delivery;
  }

  void start(Executor threads) {
    int streams = Math.min(MAX_STREAMS, nodes.size());
    for (int i = 0; i < streams; i++) {
      int first = i;
      threads.execute(() -> rotate(first, streams));
    }
  }

  /** Each stream has its own share of the nodes, so that no two depend on the same one. */
  private void rotate(int first, int stride) {
    int next = first;
    while (!delivery.ended().isDone()) {
      try {
        read(nodes.get(next));
      } catch (IOException | DebuggerException e) {
        // The other stream carries on meanwhile, and this one tries its next node.
      } catch (RuntimeException e) {
        delivery.fail(e);
      }
      LockSupport.parkNanos(RECONNECT_PAUSE.toNanos());
      next = next + stride < nodes.size() ? next + stride : first;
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
      }
    }
  }
}
