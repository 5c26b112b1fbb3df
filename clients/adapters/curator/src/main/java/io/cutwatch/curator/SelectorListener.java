package io.cutwatch.curator;

import io.cutwatch.probe.ownership.Handovers;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.CuratorEvent;
import org.apache.curator.framework.api.CuratorEventType;
import org.apache.curator.framework.api.CuratorListener;
import org.apache.curator.framework.listen.Listenable;
import org.apache.curator.framework.recipes.leader.LeaderSelectorListener;
import org.apache.curator.framework.state.ConnectionState;

/** Holds a resource throughout the application's {@code takeLeadership}. */
final class SelectorListener implements LeaderSelectorListener {
  private final LeaderSelectorListener application;
  private final Resource resource;
  private final Listenable<CuratorListener> clientEvents;

  SelectorListener(LeaderSelectorListener application, Resource resource, CuratorFramework client) {
    this.application = application;
    this.resource = resource;
    this.clientEvents = ClientEvents.of(client);
  }

  @Override
  public void takeLeadership(CuratorFramework leader) throws Exception {
    Resource.Hold hold = resource.acquired();
    Term term = new Term();
    clientEvents.addListener(term);
    try {
      application.takeLeadership(leader);
    } finally {
      term.returned = true;
      hold.release();
      term.stamped.countDown();
      clientEvents.removeListener(term);
    }
  }

  @Override
  public void stateChanged(CuratorFramework changed, ConnectionState state) {
    application.stateChanged(changed, state);
  }

  /**
   * An application can only say that its {@code takeLeadership} has ended from inside it, so its
   * close of the client races with the stamp. The close therefore lets a leader that is running
   * finish. One that sleeps or waits still leads, and that overlap must show.
   */
  private static final class Term implements CuratorListener {
    private final Thread leader = Thread.currentThread();
    private final CountDownLatch stamped = new CountDownLatch(1);
    private volatile boolean returned;

    @Override
    public void eventReceived(CuratorFramework client, CuratorEvent event) {
      if (event.getType() != CuratorEventType.CLOSING || leader.equals(Thread.currentThread())) {
        return;
      }
      long deadlineNs = System.nanoTime() + Handovers.patience().toNanos();
      boolean interrupted = false;
      while (stamped.getCount() > 0 && mayBeReturning() && deadlineNs - System.nanoTime() > 0) {
        try {
          stamped.await(1, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
          interrupted = true;
        }
      }
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }

    private boolean mayBeReturning() {
      Thread.State state = leader.getState();
      return state == Thread.State.RUNNABLE || state == Thread.State.BLOCKED || returned;
    }
  }
}
