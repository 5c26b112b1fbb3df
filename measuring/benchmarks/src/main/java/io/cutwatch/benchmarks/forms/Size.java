package io.cutwatch.benchmarks.forms;

/**
 * How large a program is, and how its news travels.
 *
 * @param rate how often in a second the program begins what it does, such as taking a lock
 * @param chatter messages a second from each process to random others, beside the program's own
 * @param lagMillis if above 0, the first third of the processes is a region of its own. Only the
 *     program's messages cross to the other region, and each takes so long
 * @param pauseMillis a process waits up to so long before it acts on a message
 * @param pageMillis the checker is given so much of the run at once
 * @param restarts how often in a second some process restarts
 */
record Size(
    int processes,
    int keys,
    int rate,
    int chatter,
    int lagMillis,
    int pauseMillis,
    int pageMillis,
    int restarts) {
  static final Size SMALL = new Size(60, 1_000, 2_000, 100, 0, 0, 20, 0);

  Size withProcesses(int count) {
    return new Size(count, keys, rate, chatter, lagMillis, pauseMillis, pageMillis, restarts);
  }

  Size withKeys(int count) {
    return new Size(processes, count, rate, chatter, lagMillis, pauseMillis, pageMillis, restarts);
  }

  Size withRate(int perSecond) {
    return new Size(
        processes, keys, perSecond, chatter, lagMillis, pauseMillis, pageMillis, restarts);
  }

  Size withChatter(int perSecond) {
    return new Size(processes, keys, rate, perSecond, lagMillis, pauseMillis, pageMillis, restarts);
  }

  Size withLag(int millis) {
    return new Size(processes, keys, rate, chatter, millis, pauseMillis, pageMillis, restarts);
  }

  Size withPauses(int millis) {
    return new Size(processes, keys, rate, chatter, lagMillis, millis, pageMillis, restarts);
  }

  Size withRestarts(int perSecond) {
    return new Size(processes, keys, rate, chatter, lagMillis, pauseMillis, pageMillis, perSecond);
  }

  Size withPages(int millis) {
    return new Size(processes, keys, rate, chatter, lagMillis, pauseMillis, millis, restarts);
  }
}
