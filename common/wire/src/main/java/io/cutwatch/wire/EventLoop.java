package io.cutwatch.wire;

import io.cutwatch.os.Daemons;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One thread that serves channels, tasks and timers. It wakes once a tick with cold caches, so it
 * runs as little code as it can: see journal/plain-channels.md.
 */
final class EventLoop implements Loop {
  /** Owns a channel. */
  interface User {
    /** Takes {@link SelectionKey#readyOps}. */
    void ready(int operations);

    /** The loop is ending, so the channel must be closed. */
    void close();
  }

  /** What a channel is watched for. It is for the loop's thread. */
  final class Watch {
    private final SelectableChannel channel;
    private final SelectionKey always;
    private final SelectionKey inDoze;

    private Watch(SelectableChannel channel, User user) throws IOException {
      this.channel = channel;
      always = channel.configureBlocking(false).register(all, 0, user);
      inDoze = channel.register(urgent, 0, user);
    }

    /** Only the urgent ones among the operations wake the loop from a {@link #doze}. */
    void set(int operations, int urgentOperations) {
      always.interestOps(operations);
      urgentHasChanged |= inDoze.interestOps() != urgentOperations;
      inDoze.interestOps(urgentOperations);
    }

    void closeChannel() {
      urgentHasChanged = true;
      closeQuietly(channel);
    }
  }

  private record Timer(
      long dueNanos, long latestNanos, long number, Runnable task, boolean endsDoze)
      implements Comparable<Timer> {
    @Override
    public int compareTo(Timer other) {
      return latestNanos == other.latestNanos
          ? Long.compare(number, other.number)
          : Long.signum(latestNanos - other.latestNanos);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(EventLoop.class);
  private static final long NANOS_PER_MILLI = 1_000_000;

  /** Tasks that keep adding tasks must not keep the thread from its channels. */
  private static final int TASKS_PER_TURN = 64;

  private final Selector all;
  private final Selector urgent;
  private final Thread thread;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<Timer> timers = new PriorityQueue<>();
  private final Consumer<SelectionKey> serve = this::serve;
  private final Runnable serveAll;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private volatile @Nullable Selector sleepingOn;
  private volatile boolean closing;
  private long timersMade;
  private int dozes;

  /** A selector lets go of changes, and of a closed channel's socket, only when it selects. */
  private boolean urgentHasChanged;

  EventLoop(String name) {
    try {
      all = Selector.open();
      urgent = Selector.open();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    serveAll = () -> select(all, 0);
    thread = Daemons.named(name).newThread(this::run);
    thread.start();
  }

  /** Call it on the loop's thread. */
  Watch watch(SelectableChannel channel, User user) throws IOException {
    return new Watch(channel, user);
  }

  /** Drops the task once the loop is closing. */
  @Override
  public void execute(Runnable task) {
    if (!closing) {
      tasks.add(task);
      wake();
    }
  }

  private void wake() {
    Selector selector = sleepingOn;
    if (selector != null) {
      selector.wakeup();
    }
  }

  @Override
  public void after(long millis, Runnable task) {
    between(millis, millis, task);
  }

  /** As {@link #after}, with leave to wait for a time at which the thread is awake anyway. */
  void between(long leastMillis, long mostMillis, Runnable task) {
    long now = System.nanoTime();
    long due = now + leastMillis * NANOS_PER_MILLI;
    long latest = now + mostMillis * NANOS_PER_MILLI;
    if (Thread.currentThread().equals(thread)) {
      timers.add(new Timer(due, latest, timersMade++, task, false));
    } else {
      execute(() -> timers.add(new Timer(due, latest, timersMade++, task, false)));
    }
  }

  @Override
  public void doze(long millis, Runnable task) {
    dozes++;
    long due = System.nanoTime() + millis * NANOS_PER_MILLI;
    timers.add(new Timer(due, due, timersMade++, task, true));
  }

  private void run() {
    try {
      Runnable turn = this::turn;
      while (!closing) {
        runLogged(turn);
      }
      tasks.forEach(EventLoop::runLogged);
      List.copyOf(all.keys()).forEach(key -> runLogged(((User) key.attachment())::close));
      closeQuietly(all);
      closeQuietly(urgent);
    } finally {
      ended.complete(null);
    }
  }

  private void turn() {
    if (urgentHasChanged) {
      urgentHasChanged = false;
      select(urgent, 0);
    }
    Selector selector = dozes > 0 ? urgent : all;
    sleepingOn = selector;
    select(selector, tasks.isEmpty() && !closing && !urgentHasChanged ? millisToSleep() : 0);
    sleepingOn = null;
    long now = System.nanoTime();
    while (!timers.isEmpty() && timers.element().dueNanos - now <= 0) {
      Timer timer = timers.remove();
      if (timer.endsDoze) {
        dozes--;
        runLogged(serveAll); // Whatever happens there, the task must run.
      }
      timer.task.run();
    }
    for (int i = 0; i < TASKS_PER_TURN && !tasks.isEmpty(); i++) {
      tasks.remove().run();
    }
  }

  private long millisToSleep() {
    Timer next = timers.peek();
    return next == null
        ? Integer.MAX_VALUE
        : (next.latestNanos - System.nanoTime() + NANOS_PER_MILLI - 1) / NANOS_PER_MILLI;
  }

  private void select(Selector selector, long millis) {
    try {
      if (millis > 0) {
        selector.select(serve, millis);
      } else {
        selector.selectNow(serve);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void serve(SelectionKey key) {
    sleepingOn = null;
    if (key.isValid()) {
      ((User) key.attachment()).ready(key.readyOps());
    }
  }

  private static void runLogged(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      LOG.error("A task has failed", e);
    }
  }

  static void closeQuietly(AutoCloseable resource) {
    try {
      resource.close();
    } catch (Exception e) {
      LOG.debug("Cannot close {}", resource, e);
    }
  }

  /** Runs the tasks that it has, closes every channel, and returns once the thread is done. */
  void close() {
    closing = true;
    wake();
    if (!Thread.currentThread().equals(thread)) {
      ended.join();
    }
  }
}
