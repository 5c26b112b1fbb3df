package io.cutwatch.probe.spool;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/**
 * The one daemon thread of all the probes in a JVM. It spills backlogs and ends gaps. While
 * shippers keep up it never wakes.
 */
final class Housekeeper {
  private static final long RETRY_NANOS = 50_000_000;

  private static final Set<SpoolSink> SINKS = ConcurrentHashMap.newKeySet();
  private static final Thread THREAD = new Thread(Housekeeper::run, "cutwatch-spool");

  static {
    THREAD.setDaemon(true);
    THREAD.start();
  }

  private Housekeeper() {}

  static void adopt(SpoolSink sink) {
    SINKS.add(sink);
  }

  static void dismiss(SpoolSink sink) {
    SINKS.remove(sink);
  }

  static void wake() {
    LockSupport.unpark(THREAD);
  }

  private static void run() {
    while (true) {
      boolean retry = false;
      for (SpoolSink sink : SINKS) {
        retry |= sink.tend();
      }
      Thread.interrupted(); // Frameworks interrupt stray threads, after which parking would spin.
      if (retry) {
        LockSupport.parkNanos(RETRY_NANOS);
      } else {
        LockSupport.park();
      }
    }
  }
}
