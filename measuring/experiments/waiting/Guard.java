import io.cutwatch.probe.internal.Backoff;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.function.IntConsumer;

/** A way to let one thread at a time make a call. */
interface Guard {
  void run(Runnable call);

  static Guard sleeping() {
    return spinLock(Backoff::pause);
  }

  static Guard yielding() {
    return spinLock(
        failures -> {
          if (failures < 1000) {
            Thread.onSpinWait();
          } else {
            Thread.yield();
          }
        });
  }

  static Guard monitor() {
    Object monitor = new Object();
    return call -> {
      synchronized (monitor) {
        call.run();
      }
    };
  }

  static Guard of(Lock lock) {
    return call -> {
      lock.lock();
      try {
        call.run();
      } finally {
        lock.unlock();
      }
    };
  }

  /**
   * A caller that finds the lock taken leaves its call for the holder, and waits only if the queue
   * is full. This flatters the design: a real one would need the queue in the spool, and a way to
   * give a stamp the time that the queued calls will lead to.
   */
  static Guard deferring(int capacity) {
    Queue<Runnable> queue = new ConcurrentLinkedQueue<>();
    AtomicInteger size = new AtomicInteger();
    AtomicBoolean taken = new AtomicBoolean();
    return call -> {
      for (int failures = 0; taken.get() || taken.getAndSet(true); failures++) {
        if (size.get() < capacity) {
          size.incrementAndGet();
          queue.add(call);
          return;
        }
        Backoff.pause(failures);
      }
      for (Runnable left; (left = queue.poll()) != null; ) {
        size.decrementAndGet();
        left.run();
      }
      call.run();
      taken.set(false);
    };
  }

  private static Guard spinLock(IntConsumer pause) {
    AtomicBoolean taken = new AtomicBoolean();
    return call -> {
      for (int failures = 0; taken.get() || taken.getAndSet(true); failures++) {
        pause.accept(failures);
      }
      call.run();
      taken.set(false);
    };
  }
}
