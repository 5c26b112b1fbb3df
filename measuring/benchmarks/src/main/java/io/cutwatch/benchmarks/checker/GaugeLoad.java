package io.cutwatch.benchmarks.checker;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** The changes of a {@link TokenRun} whose watch compares gauges. No gauge has a value twice. */
final class GaugeLoad {
  private static final int KEYS = 6_000;

  private final World world;
  private final TokenRun.Form form;
  private final int processes;

  /** The positions of which the collector has heard. Position n is one of feed n modulo KEYS. */
  private final BitSet reported = new BitSet();

  private int firstUnreported;
  private int next;

  GaugeLoad(World world, TokenRun.Form form, int processes) {
    this.world = world;
    this.form = form;
    this.processes = processes;
  }

  /** Makes two changes, the second once a message has come. */
  void advance() {
    int position = next++;
    int key = position % KEYS;
    int owner = 1 + key % (processes - 1);
    switch (form) {
      case LIMIT -> {
        set(owner, "quota", key, position);
        world.send(owner - 1, owner, () -> set(owner, "used", key, position));
      }
      case SHARDS -> {
        set(owner, "stored", key, position);
        world.send(owner, owner - 1, () -> set(owner - 1, "committed", key, position));
      }
      default -> {
        set(owner, "checkpoint", key, position);
        world.send(owner, 0, () -> collect(position));
      }
    }
  }

  private void collect(int position) {
    reported.set(position);
    while (reported.get(firstUnreported)) {
      world.probe(0).gauge("safepoint").set(++firstUnreported - (long) KEYS);
    }
  }

  /** Gives the numbers of the match's intervals. A feed that fell behind would match for ever. */
  Optional<List<Integer>> plant(int process, int peer, long key) {
    if (form == TokenRun.Form.FEEDS) {
      return Optional.empty();
    }
    boolean local = form == TokenRun.Form.LIMIT;
    set(process, local ? "quota" : "stored", key, 1);
    set(local ? process : peer, local ? "used" : "committed", key, 2);
    return Optional.of(local ? List.of(1) : List.of(1, 1));
  }

  private void set(int process, String gauge, long key, long value) {
    world.probe(process).keyedGauge(gauge).set(key, value);
  }
}
