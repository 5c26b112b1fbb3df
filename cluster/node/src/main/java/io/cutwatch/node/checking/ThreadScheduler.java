package io.cutwatch.node.checking;

import io.cutwatch.checker.TaskRunner;
import io.cutwatch.node.checking.ThreadedRunner.Urgency;
import io.cutwatch.os.Daemons;
import io.cutwatch.wire.Clock;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives each agent a thread while it has anything to wait for, so that one which is slow holds up
 * no other. All checkers share one pool for their tasks.
 */
public final class ThreadScheduler implements Scheduler, AutoCloseable {
  /** A step has too few long tasks for more, and code that is still being profiled gets slower. */
  private static final int MAX_THREADS = 12;

  private final int threads = Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors());

  /** It wakes the thread that went idle last, whose caches are warmest. */
  private final ForkJoinPool pool = new ForkJoinPool(threads);

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public long wallMicros() {
    return Clock.SYSTEM.wallMicros();
  }

  @Override
  public Runnable wakerOf(String name, Agent agent) {
    return new AgentThread(name, agent)::wake;
  }

  @Override
  public TaskRunner newRunner(Supplier<Urgency> urgency, StageTimes times) {
    return new ThreadedRunner(pool, threads, urgency, times);
  }

  @Override
  public void close() {
    pool.shutdown();
  }

  private static final class AgentThread {
    private final String name;
    private final Agent agent;
    private final AtomicBoolean woken = new AtomicBoolean();
    private @Nullable Thread thread;

    AgentThread(String name, Agent agent) {
      this.name = name;
      this.agent = agent;
    }

    void wake() {
      if (!woken.get() && !woken.getAndSet(true)) {
        rouse();
      }
    }

    private synchronized void rouse() {
      if (thread == null) {
        thread = Daemons.named(name).newThread(this::run);
        thread.start();
      } else {
        LockSupport.unpark(thread);
      }
    }

    private void run() {
      long waitNanos;
      do {
        woken.set(false);
        waitNanos = step();
        if (waitNanos != Agent.UNTIL_WOKEN) {
          sleep(waitNanos);
        }
      } while (waitNanos != Agent.UNTIL_WOKEN || !retire());
    }

    private long step() {
      try {
        return agent.step(System.nanoTime());
      } catch (RuntimeException | Error e) {
        agent.failed(e, System.nanoTime());
        return 0;
      }
    }

    private void sleep(long nanos) {
      long endNanos = System.nanoTime() + nanos;
      for (long left = nanos; left > 0 && !woken.get(); left = endNanos - System.nanoTime()) {
        LockSupport.parkNanos(this, left);
      }
    }

    private synchronized boolean retire() {
      thread = woken.get() ? thread : null;
      return thread == null;
    }
  }
}
