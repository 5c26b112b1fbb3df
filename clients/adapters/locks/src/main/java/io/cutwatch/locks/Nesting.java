package io.cutwatch.locks;

import io.cutwatch.probe.Hold;
import io.cutwatch.probe.ownership.OwnedFlag;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The open acquires that one thread has made of one lock. A further one may be a re-entry, or a new
 * grant after a lease ran out, and only the releases tell which. Re-entries end on their thread,
 * the latest first, and share one hold. Any other end shows that each acquire is a holder.
 */
final class Nesting {
  private record Taker(Thread thread, OwnedFlag flag) {}

  /** Shared, or a thread that takes its lock again through another wrapper would hold it twice. */
  private static final Map<Taker, Nesting> OPEN = new ConcurrentHashMap<>();

  private final Taker taker;
  private final Turn turn;
  private final Deque<Acquire> latestFirst = new ArrayDeque<>();

  private Nesting(Taker taker, Turn turn) {
    this.taker = taker;
    this.turn = turn;
  }

  static Acquire enter(OwnedFlag flag, Supplier<Turn> beginTurn) {
    var taker = new Taker(Thread.currentThread(), flag);
    Nesting outer = OPEN.get(taker);
    Acquire inner = outer == null ? null : outer.enterAgain();
    return inner == null ? new Nesting(taker, beginTurn.get()).enterFirst() : inner;
  }

  private synchronized Acquire enterFirst() {
    latestFirst.push(new Acquire(taker.flag().addOwner(null)));
    OPEN.put(taker, this);
    return latestFirst.getFirst();
  }

  /** Returns null if another thread has just ended the last acquire. */
  private synchronized @Nullable Acquire enterAgain() {
    if (!latestFirst.isEmpty()) {
      latestFirst.push(new Acquire(null));
    }
    return latestFirst.peekFirst();
  }

  /** Returns whether it was the last. */
  private synchronized boolean remove(Acquire ended, @Nullable String note) {
    if (!ended.equals(latestFirst.getFirst()) || !Thread.currentThread().equals(taker.thread())) {
      latestFirst.forEach(Acquire::countAsHolder);
    }
    latestFirst.remove(ended);
    if (ended.hold != null) {
      ended.hold.close(note);
    }
    if (latestFirst.isEmpty()) {
      OPEN.remove(taker, this);
    }
    return latestFirst.isEmpty();
  }

  /** One acquire, which any thread may end, once. */
  final class Acquire {
    private @Nullable Hold hold;

    private Acquire(@Nullable Hold hold) {
      this.hold = hold;
    }

    private void countAsHolder() {
      if (hold == null) {
        hold = taker.flag().addOwner("acquired earlier, by a thread that had the lock already");
      }
    }

    void leave(@Nullable String note) {
      if (remove(this, note)) {
        turn.end();
      }
    }
  }
}
