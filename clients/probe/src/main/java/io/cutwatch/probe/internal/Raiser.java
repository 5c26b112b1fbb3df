package io.cutwatch.probe.internal;

/**
 * The word that says which thread made a flag true. A raise by a second thread is no change, so no
 * watch can see it, and the history counts it instead. It does so once for each interval, which
 * keeps it small when a pool of threads repeats a value all the time.
 */
final class Raiser {
  /** A second thread has been counted in this interval. */
  static final long COUNTED = -1;

  private Raiser() {}

  static long current() {
    return Thread.currentThread().getId();
  }

  /** Whether it counts that this thread raises a true flag which has this word. */
  static boolean isAnother(long raiser) {
    return raiser != COUNTED && raiser != current();
  }
}
