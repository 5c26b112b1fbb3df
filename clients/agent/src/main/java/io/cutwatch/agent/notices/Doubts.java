package io.cutwatch.agent.notices;

import io.cutwatch.probe.Probe;
import java.net.InetSocketAddress;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Records the signals that came with no stamp. That may be put off until a flag changes or a peer
 * is told something, so one doubt can stand for many reads, and an opening can await its notice.
 */
final class Doubts {
  /** A doubt that is put off has a later time, and so leaves more matches undecided. */
  private static final int AT_ONCE_PER_SECOND = 100;

  private static final int NONE = 0;
  private static final int DUE = 1;
  private static final int BEING_RECORDED = 2;

  private final Probe probe;
  private final News news;
  private final LongSupplier nanos;
  private final Budget atOnce;
  private final AtomicInteger state = new AtomicInteger(NONE);
  private final Queue<Connection> unheardOpenings = new ConcurrentLinkedQueue<>();
  private volatile boolean hasPutOff;

  Doubts(Probe probe, News news, LongSupplier nanos) {
    this.probe = probe;
    this.news = news;
    this.nanos = nanos;
    atOnce = new Budget(AT_ONCE_PER_SECOND, nanos.getAsLong());
  }

  void add() {
    if (state.get() == DUE && hasPutOff) {
      return;
    }
    state.set(DUE);
    if (atOnce.spend(nanos.getAsLong())) {
      record();
    } else {
      putOff();
    }
  }

  private void putOff() {
    if (!hasPutOff) {
      probe.doubtAtRestart(); // A kill may come first.
      hasPutOff = true;
    }
  }

  void record() {
    if (state.get() != NONE) {
      synchronized (this) {
        if (state.compareAndSet(DUE, BEING_RECORDED)) {
          probe.acceptLost();
          news.countDoubt();
          state.compareAndSet(BEING_RECORDED, NONE);
        }
      }
    }
  }

  void awaitOpening(Connection connection) {
    putOff();
    unheardOpenings.add(connection);
  }

  void openingIsSettled(Connection connection) {
    unheardOpenings.remove(connection);
  }

  /**
   * Hears each opening, or else doubts it.
   *
   * @param audience the one who is about to be told, who needs no word of its own openings
   */
  void settleOpenings(@Nullable InetSocketAddress audience) {
    if (!unheardOpenings.isEmpty()) {
      for (Connection each : unheardOpenings) {
        if (!each.remote.equals(audience)) {
          each.in.hearOpening(/* mustSettle= */ true);
        }
      }
    }
  }

  void catchUp() {
    long now = nanos.getAsLong();
    unheardOpenings.forEach(each -> each.in.hearOpening(now - each.since > Network.OPENING_NANOS));
    record();
  }
}
