package io.cutwatch.curator;

import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.CuratorEvent;
import org.apache.curator.framework.api.CuratorEventType;
import org.apache.curator.framework.api.CuratorListener;
import org.apache.curator.framework.listen.Listenable;
import org.apache.curator.utils.ThreadUtils;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;

/**
 * One stamp on its way to ZooKeeper. The client's close waits for it, since a successor cannot tell
 * a lost stamp from a holder that outlived its session. Thread-safe.
 */
final class StampWrite implements CuratorListener {
  private static final System.Logger LOG = System.getLogger("io.cutwatch.curator");

  /** A stamp has no data. Its parent says who may list or delete it. */
  private static final List<ACL> ACCESS = ZooDefs.Ids.READ_ACL_UNSAFE;

  private static final Executor SHARED_THREAD =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          ThreadUtils.newGenericThreadFactory("cutwatch-curator-latches"));

  private final ZooKeeper session;
  private final Listenable<CuratorListener> clientEvents;
  private final String node;
  private final String stamp;
  private final List<String> covered;
  private final long deadlineNs;
  private final CountDownLatch settled = new CountDownLatch(1);
  private final AtomicBoolean bypassing = new AtomicBoolean();

  StampWrite(
      ZooKeeper session,
      Listenable<CuratorListener> clientEvents,
      String node,
      String stamp,
      List<String> covered) {
    this.session = session;
    this.clientEvents = clientEvents;
    this.node = node;
    this.stamp = stamp;
    this.covered = covered;
    this.deadlineNs =
        System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(session.getSessionTimeout());
  }

  void start() {
    clientEvents.addListener(this);
    queue();
  }

  /** Shares one thread with all others, since a process may close thousands of latches. */
  void bypassEventThreadInTurn() {
    SHARED_THREAD.execute(this::writeDirectly);
  }

  /** Takes a thread until the stamp is settled, so it is only for a caller who waits too. */
  void bypassEventThread() {
    if (settled.getCount() > 0 && !bypassing.getAndSet(true)) {
      StampRead.THREADS.execute(this::writeDirectly);
    }
  }

  /**
   * Goes ahead of the recipe's delete, without waiting. A delete in the background first hears of a
   * lost connection on the event thread too, so this is queued again before it.
   */
  private void queue() {
    session.create(
        ZKPaths.makePath(node, stamp),
        new byte[0],
        ACCESS,
        CreateMode.PERSISTENT,
        (result, child, unused, name) -> {
          if (needsRetryAfter(Code.get(result))) {
            queue();
          }
        },
        null);
    for (String older : covered) {
      if (!older.equals(stamp)) {
        session.delete(ZKPaths.makePath(node, older), -1, (result, child, unused) -> {}, null);
      }
    }
  }

  @Override
  public void eventReceived(CuratorFramework client, CuratorEvent event) {
    if (event.getType() == CuratorEventType.CLOSING) {
      finish();
    }
  }

  /** Waits until the stamp is written, or a session's length after the release. */
  void finish() {
    bypassEventThread();
    boolean interrupted = false;
    while (settled.getCount() > 0) {
      try {
        if (!settled.await(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS)) {
          settle(Code.OPERATIONTIMEOUT);
        }
      } catch (InterruptedException e) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Needs no callback, for which the application may keep the event thread too busy. A delete in
   * the foreground needs none either, so this must hear of a lost connection as soon as that does.
   */
  private void writeDirectly() {
    boolean needed = settled.getCount() > 0;
    while (needed) {
      try {
        session.create(ZKPaths.makePath(node, stamp), new byte[0], ACCESS, CreateMode.PERSISTENT);
        needed = needsRetryAfter(Code.OK);
      } catch (KeeperException e) {
        needed = needsRetryAfter(e.code());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return;
      }
    }
  }

  private boolean needsRetryAfter(Code code) {
    boolean unanswered = code == Code.CONNECTIONLOSS || code == Code.REQUESTTIMEOUT;
    if (!unanswered || !session.getState().isAlive()) {
      settle(code);
    }
    return settled.getCount() > 0;
  }

  private synchronized void settle(Code code) {
    if (settled.getCount() == 0) {
      return;
    }
    if (code != Code.OK && code != Code.NODEEXISTS && code != Code.SESSIONEXPIRED) {
      LOG.log(
          System.Logger.Level.WARNING,
          "cutwatch: could not leave a stamp in {0} ({1}), so this handover may look like an"
              + " overlap",
          node,
          code);
    }
    settled.countDown();
    clientEvents.removeListener(this);
  }
}
