package io.cutwatch.benchmarks.checker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Replays every receive with a column for each process, since each has flags. A send leaves no
 * record, so any clock may be asked for later; those of the last two shipments are kept.
 */
final class ForwardReplay implements Way {
  /** A process's clock from this time on. Its own column is not kept up. */
  private record Clock(int from, int[] columns) {}

  private final Receives receives;
  private final List<List<Clock>> recent = new ArrayList<>();
  private final List<ArrayDeque<Clock>> expected = new ArrayList<>();
  private final ArrayDeque<int[]> spare = new ArrayDeque<>();
  private final int[] stale;
  private final int[] cut;

  ForwardReplay(Receives receives) {
    this.receives = receives;
    stale = new int[receives.processes];
    cut = new int[receives.processes];
    for (int process = 0; process < receives.processes; process++) {
      recent.add(new ArrayList<>(List.of(new Clock(0, new int[receives.processes]))));
      expected.add(new ArrayDeque<>());
    }
  }

  @Override
  public void read(int[] lengths) {
    for (int process = 0; process < receives.processes; process++) {
      List<Clock> dropped = recent.get(process).subList(0, stale[process]);
      dropped.forEach(clock -> spare.push(clock.columns));
      dropped.clear();
      stale[process] = recent.get(process).size() - 1;
    }
    receives.read(lengths);
    receives.replay(this::receive);
  }

  private void receive(int process, int at, int sender, int sentAt) {
    int[] own = clockAt(process, at);
    // A very late message is nearly always old news, and then its clock is not needed.
    if (own[sender] >= sentAt) {
      return;
    }
    int[] heard = clockAt(sender, sentAt);
    int[] merged = spare.isEmpty() ? new int[own.length] : spare.pop();
    for (int i = 0; i < own.length; i++) {
      merged[i] = Math.max(own[i], heard[i]);
    }
    merged[sender] = sentAt;
    recent.get(process).add(new Clock(at, merged));
  }

  private int[] clockAt(int process, int time) {
    List<Clock> clocks = recent.get(process);
    for (int i = clocks.size() - 1; i >= 0; i--) {
      if (clocks.get(i).from <= time) {
        return clocks.get(i).columns;
      }
    }
    throw new IllegalStateException("needs a clock that was dropped");
  }

  @Override
  public boolean follows(int key, int process, int start, int target, int time) {
    return clockAt(process, start)[target] >= time;
  }

  @Override
  public void expect(int process, int start) {
    expected.get(process).add(new Clock(start, clockAt(process, start).clone()));
  }

  @Override
  public void addToCut(int process, int start) {
    Clock next = expected.get(process).peek();
    boolean wasExpected = next != null && next.from == start;
    int[] clock = wasExpected ? expected.get(process).remove().columns : clockAt(process, start);
    for (int i = 0; i < cut.length; i++) {
      cut[i] = Math.max(cut[i], clock[i]);
    }
    cut[process] = Math.max(cut[process], start);
  }

  @Override
  public boolean cutFollows(int target, int time) {
    return cut[target] >= time;
  }
}
