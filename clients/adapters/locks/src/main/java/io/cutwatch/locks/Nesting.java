package io.cutwatch.locks;

import io.cutwatch.probe.Hold;
import io.cutwatch.probe.ownership.OwnedFlag;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The open acquires that one thread has made of one lock, which share one hold. A further one may
 * be a re-entry, or a new grant after a lease ran out. It passes for a re-entry if that thread ends
 * it, the latest first. Any other end fits both, so it is a gap. So is the process's end.
 */
final class Nesting {
  private record Taker(Thread thread, OwnedFlag flag) {}

  private static final System.Logger LOG = System.getLogger("io.cutwatch.locks");
  private static final AtomicBoolean HAS_WARNED = new AtomicBoolean();

  /** Shared, or a thread that takes its lock again through another wrapper would hold it twice. */
  private static final Map<Taker, Nesting> OPEN = new ConcurrentHashMap<>();

  private final Taker taker;
  private final Turn turn;
  private final Hold hold;
  private final Deque<Acquire> latestFirst = new ArrayDeque<>();
  private boolean hasGap;

  private Nesting(Taker taker, Turn turn) {
    this.taker = taker;
    this.turn = turn;
    this.hold = taker.flag().addOwner(null);
  }

  /** A scoped acquire is sure to be ended by this thread. */
  static Acquire enter(OwnedFlag flag, boolean isScoped, Supplier<Turn> beginTurn) {
    var taker = new Taker(Thread.currentThread(), flag);
    Nesting outer = OPEN.get(taker);
    Acquire inner = outer == null ? null : outer.enterAgain(isScoped);
    return inner == null ? new Nesting(taker, beginTurn.get()).enterFirst() : inner;
  }

  private synchronized Acquire enterFirst() {
    latestFirst.push(new Acquire(() -> {}));
    OPEN.put(taker, this);
    return latestFirst.getFirst();
  }

  /** Returns null if another thread has just ended the last acquire. */
  private synchronized @Nullable Acquire enterAgain(boolean isScoped) {
    if (!latestFirst.isEmpty()) {
      latestFirst.push(new Acquire(isScoped ? () -> {} : turn.probe().leaveGapUnlessSettled()));
    }
    return latestFirst.peekFirst();
  }

  /** Returns whether it was the last. */
  private synchronized boolean remove(Acquire ended) {
    boolean endsAsReentry =
        ended.equals(latestFirst.getFirst()) && Thread.currentThread().equals(taker.thread());
    latestFirst.remove(ended);
    if (latestFirst.isEmpty()) {
      OPEN.remove(taker, this);
    } else if (!endsAsReentry && !hasGap) {
      hasGap = true;
      recordGap();
    }
    return latestFirst.isEmpty();
  }

  private void recordGap() {
    turn.probe().recordGap();
    if (!HAS_WARNED.getAndSet(true)) {
      LOG.log(
          System.Logger.Level.WARNING,
          "cutwatch: a thread took a lock twice, and did not itself release the second first."
              + " That may be one holder or two, so it is a gap. The key is "
              + taker.flag().key());
    }
  }

  /** One acquire, which any thread may end, once. */
  final class Acquire {
    private final Runnable settle;

    private Acquire(Runnable settle) {
      this.settle = settle;
    }

    void leave(@Nullable String note) {
      boolean wasLast = remove(this);
      settle.run();
      if (wasLast) {
        hold.close(note);
        turn.end();
      }
    }
  }
}
