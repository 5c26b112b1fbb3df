package io.cutwatch.store;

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
  /** Each bound that the hosts pass doubles the waits below. */
  private static final int[] CROWDS = {16, 192};

  private static final int SYNC_PATIENCE_MILLIS = 2;

  /** Frames that come within this time belong to one tick. */
  private static final int ROUND_MILLIS = 5;

  private final Store store;
  private final List<ShipperSession> sessions = new ArrayList<>();
  private @Nullable HostViews views;
  private Message.Hints hints = Message.Hints.FIRST;
  private int doublings;
  private boolean shown;
  private boolean reading = true;
  private long roundAtMillis;
  private int frames;
  private int framesExpected = Integer.MAX_VALUE;

  Shippers(Store store) {
    this.store = store;
  }

  /** Call only after the first view. */
  ShipperSession open(Link link, Message.Ship greeting) {
    ShipperSession session = new ShipperSession(store, link, greeting);
    sessions.add(session);
    shown &= session.show(Objects.requireNonNull(views), hints);
    session.setReading(reading);
    return session;
  }

  ClusterView viewFor(String host, String project) {
    return Objects.requireNonNull(views).forHost(host, project);
  }

  int count() {
    return sessions.size();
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
    doublings = (int) Arrays.stream(CROWDS).filter(bound -> sessions.size() > bound).count();
    int acknowledgementMillis = Message.Hints.FIRST.acknowledgementMillis() << doublings;
    var next = new Message.Hints(store.repairer.someMirroredRuns(), acknowledgementMillis);
    shown &= next.equals(hints);
    hints = next;
  }

  void tick() {
    hintsChanged();
    show();
    // Many shippers take turns, since answering all at once would keep their next pages waiting.
    long turns = hints.acknowledgementMillis() / Store.TICK_MILLIS;
    long turn = store.clock.wallMicros() / 1_000 / Store.TICK_MILLIS;
    for (ShipperSession session : sessions) {
      session.acknowledgeInTurn(turn, turns);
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

  /**
   * Starts the sync once as many frames have come as at the last ticks, or the rest have had a
   * moment to. Going by the number of shippers would always wait for those that have nothing to
   * send.
   */
  void pagesCame() {
    long now = store.clock.millis();
    if (now >= roundAtMillis) {
      roundAtMillis = now + (ROUND_MILLIS << doublings);
      // One round that was split by a delay says little of the next.
      framesExpected = Math.min(sessions.size(), Math.max(frames, framesExpected - 1));
      frames = 0;
    }
    boolean complete = ++frames >= framesExpected;
    store.flushAfter(complete ? 0 : SYNC_PATIENCE_MILLIS << doublings);
  }

  void synced() {
    // Telling a crowd would hold up the store for longer than the third copy takes to come.
    boolean watchful = doublings < CROWDS.length;
    for (int i = 0; i < sessions.size(); i++) {
      sessions.get(i).synced(watchful);
    }
  }

  boolean isReading() {
    return reading;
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
