package io.cutwatch.probe.spool;

import io.cutwatch.probe.internal.Warnings;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/**
 * The one daemon thread of all the probes in a JVM. It spills backlogs and ends gaps. While
 * shippers keep up it wakes only to retake locks for a shipper in another container.
 */
final class Housekeeper {
  private static final long RETRY_NANOS = 50_000_000;
  private static final long RETAKE_NANOS = 500_000_000;

  private static final Set<SpoolSink> SINKS = ConcurrentHashMap.newKeySet();

  /** The sinks whose last turn threw, each of which has been reported once. */
  private static final Set<SpoolSink> FAILING = ConcurrentHashMap.newKeySet();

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
    FAILING.remove(sink);
  }

  static void wake() {
    LockSupport.unpark(THREAD);
  }

  private static void run() {
    while (true) {
      boolean retry;
      boolean retake = false;
      try {
        retry = tendAll();
        retake = WriterLock.retakeMissed();
      } catch (IOException | RuntimeException | Error cannotReport) {
        retry = true; // The heap is full, or the application's logging throws.
      }
      Thread.interrupted(); // Frameworks interrupt stray threads, after which parking would spin.
      if (retry || retake) {
        LockSupport.parkNanos(retry ? RETRY_NANOS : RETAKE_NANOS);
      } else {
        LockSupport.park();
      }
    }
  }

  private static boolean tendAll() {
    boolean retry = false;
    for (SpoolSink sink : SINKS) {
      try {
        retry |= sink.tend();
        FAILING.remove(sink);
      } catch (RuntimeException | Error e) {
        retry = true;
        if (FAILING.add(sink)) {
          Warnings.warn("cannot look after the spool of " + sink.process() + " just now: " + e);
        }
      }
    }
    return retry;
  }
}
