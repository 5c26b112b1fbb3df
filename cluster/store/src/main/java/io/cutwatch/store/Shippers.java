package io.cutwatch.store;

import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Stretch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The shippers that are connected to a store, and what they are all told. */
final class Shippers {
  /** Each bound that the hosts pass doubles the store's waits. */
  private static final int[] CROWDS = {16, 192};

  /** A node that has just started checks nothing, but runs cold code and has to catch up. */
  private static final long COLD_MILLIS = 20_000;

  private static final int BURDEN_WHILE_UNFIT = 1 << 20;

  private final Store store;
  private final long warmAtMillis;
  private final List<ShipperSession> sessions = new ArrayList<>();
  private final Gathering fromShippers;
  private final Gathering fromPeers;
  private final List<Stretch> toRelay = new ArrayList<>();
  private @Nullable HostViews views;
  private Message.Hints hints = Message.Hints.FIRST;
  private int doublings;
  private boolean slow;
  private boolean shown;
  private boolean reading = true;

  Shippers(Store store) {
    this.store = store;
    warmAtMillis = store.clock.millis() + COLD_MILLIS;
    fromShippers = new Gathering(store.thread, store.clock, this::relay);
    fromPeers = new Gathering(store.thread, store.clock, store::flush);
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

  void closed(ShipperSession session) {
    sessions.remove(session);
  }

  void viewChanged(ClusterView view) {
    views = new HostViews(view);
    shown = false;
    // Soon, but once for a burst of changes.
    store.thread.after(1, this::show);
  }

  Message.Hints hints() {
    return hints;
  }

  /** Racers leave a slow node, which would otherwise make it every host's relay. */
  void setSlow(boolean isSlow) {
    slow = isSlow;
  }

  void hintsChanged() {
    doublings = (int) Arrays.stream(CROWDS).filter(bound -> sessions.size() > bound).count();
    int acknowledgementMillis = Message.Hints.FIRST.acknowledgementMillis() << doublings;
    int unfitness = slow || store.clock.millis() < warmAtMillis ? BURDEN_WHILE_UNFIT : 0;
    var next =
        new Message.Hints(store.repairer.mirroredRuns().size() + unfitness, acknowledgementMillis);
    shown &= next.equals(hints);
    hints = next;
  }

  void tick() {
    hintsChanged();
    show();
    // Many shippers take turns, since answering all at once would keep their next pages waiting.
    long turns = hints.acknowledgementMillis() / Store.TICK_MILLIS;
    for (ShipperSession session : sessions) {
      session.acknowledgeInTurn(turns);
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

  /** Call {@link #pagesCame} next. */
  void relaySoon(Stretch stretch) {
    toRelay.add(stretch);
  }

  void pagesCame() {
    fromShippers.frameCame(sessions.size(), doublings);
    store.flush();
  }

  void relayedPagesCame() {
    fromPeers.frameCame(store.followers.size(), doublings);
    store.flush();
  }

  /** Whether more of this tick's pages are about to come, and should share a sync. */
  boolean isGathering() {
    return fromShippers.isOpen() || fromPeers.isOpen();
  }

  private void relay() {
    for (int i = 0; i < store.followers.size() && !toRelay.isEmpty(); i++) {
      store.followers.get(i).relay(toRelay);
    }
    toRelay.clear();
    store.flush();
  }

  void synced() {
    for (int i = 0; i < sessions.size(); i++) {
      sessions.get(i).synced();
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
