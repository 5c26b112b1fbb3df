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

  /** Each host's tick has a fixed cost, there and here, so each bound passed doubles the tick. */
  private static final int[] HOSTS_PER_TICK = {16, 192};

  /** A checker pays for each history at each tick, so these bounds double it too. */
  private static final int[] SPOOLS_PER_CORE = {640, 1_600, 4_000};

  private static final int CORES = Runtime.getRuntime().availableProcessors();

  private static final int MAX_SYNC_PATIENCE_MILLIS = 4;

  private final Store store;
  private final List<ShipperSession> sessions = new ArrayList<>();
  private @Nullable HostViews views;
  private Message.Hints hints = new Message.Hints(List.of(), SHORTEST_TICK_MILLIS);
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
    long spools = sessions.stream().mapToLong(ShipperSession::spools).sum();
    int tickMillis = tickMillis(sessions.size(), spools / CORES);
    var next = new Message.Hints(store.repairer.someMirroredRuns(), tickMillis);
    shown &= next.equals(hints);
    hints = next;
  }

  static int tickMillis(int hosts, long spoolsPerCore) {
    return SHORTEST_TICK_MILLIS
        << Math.max(passed(HOSTS_PER_TICK, hosts), passed(SPOOLS_PER_CORE, spoolsPerCore));
  }

  private static long passed(int[] bounds, long count) {
    return Arrays.stream(bounds).filter(bound -> count > bound).count();
  }

  void tick() {
    hintsChanged();
    show();
    // Many shippers take turns, since answering all at once would keep their next pages waiting.
    long turns =
        (long) hints.tickMillis() * Message.Hints.TICKS_PER_ACKNOWLEDGEMENT / Store.TICK_MILLIS;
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
      roundAtMillis = now + hints.tickMillis() / 2;
      // One round that was split by a delay says little of the next.
      framesExpected = Math.min(sessions.size(), Math.max(frames, framesExpected - 1));
      frames = 0;
    }
    boolean complete = ++frames >= framesExpected;
    store.flushAfter(complete ? 0 : Math.min(MAX_SYNC_PATIENCE_MILLIS, hints.tickMillis() / 5));
  }

  void synced() {
    // At longer ticks, the third copy is due by the time that a shipper could be told.
    boolean watchful = 2 * hints.tickMillis() < Message.Hints.LAZY_MILLIS;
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
