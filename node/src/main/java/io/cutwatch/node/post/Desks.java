package io.cutwatch.node.post;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The desks of this node's indexers, by run. It is the route to them in memory. Thread-safe. */
public final class Desks implements Route {
  private final Map<String, Desk> byRun = new HashMap<>();
  private final AtomicLong queuedBytes;
  private long lastAsker;
  private volatile Runnable whenAsked = () -> {};

  Desks(AtomicLong queuedBytes) {
    this.queuedBytes = queuedBytes;
  }

  /** The action must not block. It is called whenever a run gets its first asker. */
  public void whenAsked(Runnable action) {
    whenAsked = action;
  }

  /** The runs that some lane is asking about. */
  public synchronized List<String> askedRuns() {
    byRun.values().removeIf(Desk::closeIfDeserted);
    return byRun.keySet().stream().filter(run -> desk(run).hasAskers()).toList();
  }

  /** For the run's indexer, until it calls {@link Desk#leave}. */
  public synchronized Desk attend(String run, Runnable bell) {
    Desk desk = desk(run);
    desk.attend(bell);
    return desk;
  }

  private Desk desk(String run) {
    return byRun.computeIfAbsent(run, name -> new Desk(new Tray<>(queuedBytes)));
  }

  @Override
  public Line open(String run, Consumer<byte[]> replies) {
    Desk desk;
    long asker;
    boolean first;
    synchronized (this) {
      desk = desk(run);
      asker = ++lastAsker;
      first = !desk.hasAskers();
      desk.admit(asker, replies);
    }
    if (first) {
      whenAsked.run();
    }
    return new Line() {
      @Override
      public void send(byte[] letter) {
        desk.put(asker, letter);
      }

      @Override
      public boolean isBroken() {
        return false;
      }

      @Override
      public void close() {
        desk.dismiss(asker);
      }
    };
  }
}
