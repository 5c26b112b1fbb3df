package io.cutwatch.store;

import static io.cutwatch.wire.Message.Hints.SHORTEST_TICK_MILLIS;

import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The shippers that are connected to a store, and what they are all told. */
final class Shippers {

  // Each host's page and each history's piece has a fixed cost, so each bound passed doubles it.
  private static final int[] HOSTS_PER_TICK = {48, 192};
  private static final int[] SPOOLS_PER_TICK = {3_000, 6_000};

  private static final int SYNC_PATIENCE_MILLIS = 2;

  private final Store store;
  private final List<ShipperSession> sessions = new ArrayList<>();
  private @Nullable HostViews views;
  private Message.Hints hints = new Message.Hints(List.of(), SHORTEST_TICK_MILLIS);
  private boolean shown;
  private boolean reading = true;
  private long syncsStarted;
  private int heard;
  private long ticks;

  Shippers(Store store) {
    this.store = store;
  }

  /** Call only after the first view. */
  ShipperSession open(Link link, String host) {
    ShipperSession session = new ShipperSession(store, link, host);
    sessions.add(session);
    shown &= session.show(Objects.requireNonNull(views), hints);
    session.setReading(reading);
    return session;
  }

  void closed(ShipperSession session) {
    sessions.remove(session);
  }

  void viewChanged(ClusterView view) {
    views = new HostViews(view);
    shown = false;
    // Soon, but once for a burst of changes.
    store.thread.after(1, this::show);
  }

  void hintsChanged() {
    long spools = sessions.stream().mapToLong(ShipperSession::spools).sum();
    long doublings =
        Math.max(
            Arrays.stream(HOSTS_PER_TICK).filter(most -> sessions.size() > most).count(),
            Arrays.stream(SPOOLS_PER_TICK).filter(most -> spools > most).count());
    var next = new Message.Hints(store.repairer.mirroredRuns(), SHORTEST_TICK_MILLIS << doublings);
    shown &= next.equals(hints);
    hints = next;
  }

  void tick() {
    hintsChanged();
    show();
    // Shippers need to hear only in order to free their spools, so many of them hear less often.
    if (hints.tickMillis() == SHORTEST_TICK_MILLIS || ++ticks % 2 == 0) {
      sessions.forEach(ShipperSession::acknowledge);
    }
  }

  private void show() {
    if (!shown && views != null) {
      shown = true;
      for (ShipperSession session : sessions) {
        shown &= session.show(views, hints);
      }
    }
  }

  /** Starts the sync once every shipper has sent its pages, or the others have had a moment to. */
  void pagesCame() {
    heard = syncsStarted == store.syncsStarted() ? heard + 1 : 1;
    syncsStarted = store.syncsStarted();
    store.flushAfter(heard >= sessions.size() ? 0 : SYNC_PATIENCE_MILLIS);
  }

  void synced() {
    sessions.forEach(ShipperSession::synced);
  }

  void setReading(boolean wanted) {
    if (reading != wanted) {
      reading = wanted;
      // A link that starts to read may deliver at once, so go by the latest state.
      List.copyOf(sessions).forEach(session -> session.setReading(reading));
    }
  }

  List<StoreStatus.Host> status() {
    return sessions.stream().map(ShipperSession::status).toList();
  }
}
