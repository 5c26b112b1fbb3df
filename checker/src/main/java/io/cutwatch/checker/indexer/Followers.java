package io.cutwatch.checker.indexer;

import io.cutwatch.checker.index.LocalIndex;
import io.cutwatch.checker.index.Timeline;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/** The requests for events that are waiting, by history. */
final class Followers {
  /** After this long the lane asks another node, in case this one's copy has stopped growing. */
  private static final long PATIENCE_NANOS = 2_000_000_000;

  private static final long EXPIRY_NANOS = 200_000_000;

  /** A history that others have heard more of is late once it has missed a shipment. */
  private static final long LATE_NANOS = 14_000_000;

  private static final long WARNING_NANOS = 3_000_000;

  private static final class Queue {
    final List<Follower> followers = new ArrayList<>();
    long grewNanos;
    boolean warned;
  }

  private final LocalIndex run;
  private final Int2ObjectHashMap<Queue> waiting = new Int2ObjectHashMap<>();
  private long expiredNanos;
  private long warnedNanos;

  Followers(LocalIndex run) {
    this.run = run;
  }

  void add(Follower follower, long nowNanos) {
    if (!follower.begin()) {
      follower.waitUntil(nowNanos + PATIENCE_NANOS);
      int timeline = follower.timeline().number();
      waiting.computeIfAbsent(timeline, any -> new Queue()).followers.add(follower);
    }
  }

  void wake(Timeline timeline, long nowNanos) {
    Queue queue = waiting.get(timeline.number());
    if (queue != null) {
      queue.grewNanos = nowNanos;
      queue.warned = false;
      queue.followers.removeIf(Follower::wake);
    }
  }

  void wakeAll() {
    waiting.values().forEach(queue -> queue.followers.removeIf(Follower::wake));
  }

  void review(long nowNanos) {
    if (Math.abs(nowNanos - warnedNanos) >= WARNING_NANOS) {
      warnedNanos = nowNanos;
      waiting.forEachInt((timeline, queue) -> warnIfLate(timeline, queue, nowNanos));
    }
    if (Math.abs(nowNanos - expiredNanos) >= EXPIRY_NANOS) {
      expiredNanos = nowNanos;
      waiting.values().forEach(queue -> queue.followers.removeIf(each -> each.expire(nowNanos)));
    }
  }

  private void warnIfLate(int timeline, Queue queue, long nowNanos) {
    if (!queue.warned
        && nowNanos - queue.grewNanos >= LATE_NANOS
        && run.frontier().isBehind(timeline)) {
      queue.warned = true;
      queue.followers.removeIf(Follower::warn);
    }
  }
}
