package io.cutwatch.benchmarks.checker;

import java.util.PriorityQueue;

/** Searches back from the starts, newest first, never below the time in question. No summaries. */
final class BackwardSearch implements Way {
  /** The receives of a process after one time, up to another. */
  private record Stretch(int process, int after, int newest) {}

  private static final int RECORDS_PER_TURN = 32;

  private final Receives receives;
  private final int[] reached;
  private final int[] touched;
  private int touchedCount;
  private final PriorityQueue<Stretch> unscanned =
      new PriorityQueue<>((one, other) -> other.newest - one.newest);
  private int floor;

  BackwardSearch(Receives receives) {
    this.receives = receives;
    reached = new int[receives.processes];
    touched = new int[receives.processes];
  }

  @Override
  public void read(int[] lengths) {
    receives.read(lengths);
  }

  @Override
  public boolean follows(int key, int process, int start, int target, int time) {
    while (touchedCount > 0) {
      reached[touched[--touchedCount]] = 0;
    }
    unscanned.clear();
    floor = time;
    addToCut(process, start);
    return cutFollows(target, time);
  }

  @Override
  public void addToCut(int process, int start) {
    if (start > reached[process] && start >= floor) {
      if (reached[process] == 0) {
        touched[touchedCount++] = process;
      }
      unscanned.add(new Stretch(process, reached[process], start));
      reached[process] = start;
    }
  }

  @Override
  public boolean cutFollows(int target, int time) {
    while (reached[target] < time && !unscanned.isEmpty() && unscanned.peek().newest > time) {
      scan(unscanned.remove(), time);
    }
    return reached[target] >= time;
  }

  private void scan(Stretch stretch, int time) {
    int process = stretch.process;
    int left = RECORDS_PER_TURN;
    for (int i = receives.countThrough(process, stretch.newest) - 1; i >= 0; i--) {
      int at = receives.at(process, i);
      if (at <= stretch.after) {
        return;
      }
      if (left-- == 0 || at <= time) {
        unscanned.add(new Stretch(process, stretch.after, at));
        return;
      }
      addToCut(receives.sender(process, i), receives.sentAt(process, i));
    }
  }
}
