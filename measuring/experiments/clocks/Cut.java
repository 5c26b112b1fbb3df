package io.cutwatch.benchmarks.checker;

/** The join of some points' clocks, kept complete: each record in its past is read exactly once. */
final class Cut {
  private final Receives receives;
  private final int[] reached;
  private final int[] scanned;
  private final int[] queue;
  private final boolean[] queued;
  private int head;
  private int size;

  Cut(Receives receives) {
    this.receives = receives;
    reached = new int[receives.processes];
    scanned = new int[receives.processes];
    queue = new int[receives.processes];
    queued = new boolean[receives.processes];
  }

  void add(int process, int time) {
    if (time > reached[process]) {
      reached[process] = time;
      if (!queued[process]) {
        queued[process] = true;
        queue[(head + size++) % queue.length] = process;
      }
    }
  }

  int reached(int target) {
    while (size > 0) {
      int process = queue[head];
      head = (head + 1) % queue.length;
      size--;
      queued[process] = false;
      int i = scanned[process];
      for (; i < receives.count(process) && receives.at(process, i) <= reached[process]; i++) {
        add(receives.sender(process, i), receives.sentAt(process, i));
      }
      scanned[process] = i;
    }
    return reached[target];
  }
}
