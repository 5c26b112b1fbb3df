package io.cutwatch.benchmarks.checker;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Each group of processes has a hub, whose last point in each shipment is a landmark. One sweep
 * back finds what precedes it, and one forward what follows it. An end before a landmark precedes a
 * start after it; any other question goes to a {@link BackwardSearch}.
 */
final class Landmarks implements Way {
  /** A rising function, as the points at which it rises. */
  private static final class Steps {
    private int[] pairs = {0, 0};
    private int size = 2;

    void raise(int from, int value) {
      if (value > pairs[size - 1]) {
        pairs = size == pairs.length ? Arrays.copyOf(pairs, 2 * size) : pairs;
        pairs[size++] = from;
        pairs[size++] = value;
      }
    }

    int at(int point) {
      int i = size - 2;
      while (pairs[i] > point) {
        i -= 2;
      }
      return pairs[i + 1];
    }
  }

  private final Receives receives;
  private final BackwardSearch search;
  private final int[] hubs;
  private final Map<Integer, Cut> sweeps = new HashMap<>();

  /** For each process: by its time, the last landmark that it follows. */
  private final Steps[] follows;

  /** For each process: by landmark, its latest time that precedes it. */
  private final Steps[] precedes;

  private final int[] latest;
  private int landmark;

  Landmarks(Receives receives) {
    this.receives = receives;
    search = new BackwardSearch(receives);
    hubs = new int[receives.processes];
    latest = new int[receives.processes];
    follows = new Steps[receives.processes];
    precedes = new Steps[receives.processes];
    Arrays.setAll(follows, process -> new Steps());
    Arrays.setAll(precedes, process -> new Steps());
  }

  @Override
  public void read(int[] lengths) {
    receives.read(lengths);
    if (landmark == 0) {
      chooseHubs();
    }
    receives.replay(this::sweepForward);
    landmark++;
    sweeps.forEach(
        (hub, past) -> {
          past.add(hub, receives.known(hub));
          follows[hub].raise(receives.known(hub), landmark);
          latest[hub] = landmark;
        });
    for (int process = 0; process < hubs.length; process++) {
      precedes[process].raise(landmark, sweeps.get(hubs[process]).reached(process));
    }
  }

  private void sweepForward(int process, int at, int sender, int sentAt) {
    if (latest[sender] > latest[process] && hubs[sender] == hubs[process]) {
      latest[process] = Math.max(latest[process], follows[sender].at(sentAt));
      follows[process].raise(at, latest[process]);
    }
  }

  /** The groups are those of the first shipment, and a hub is the lowest number in its group. */
  private void chooseHubs() {
    Arrays.setAll(hubs, process -> process);
    for (boolean changed = true; changed; ) {
      changed = false;
      for (int process = 0; process < hubs.length; process++) {
        for (int i = 0; i < receives.count(process); i++) {
          int sender = receives.sender(process, i);
          changed |= hubs[sender] != hubs[process];
          hubs[process] = Math.min(hubs[process], hubs[sender]);
          hubs[sender] = hubs[process];
        }
      }
    }
    Arrays.stream(hubs).distinct().forEach(hub -> sweeps.put(hub, new Cut(receives)));
  }

  @Override
  public boolean follows(int key, int process, int start, int target, int time) {
    return (hubs[process] == hubs[target]
            && precedes[target].at(follows[process].at(start)) >= time)
        || search.follows(key, process, start, target, time);
  }

  @Override
  public void addToCut(int process, int start) {
    throw new UnsupportedOperationException("a cut's questions are too recent for a landmark");
  }

  @Override
  public boolean cutFollows(int target, int time) {
    throw new UnsupportedOperationException("a cut's questions are too recent for a landmark");
  }
}
