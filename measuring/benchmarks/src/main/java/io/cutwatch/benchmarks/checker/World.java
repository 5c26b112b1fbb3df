package io.cutwatch.benchmarks.checker;

import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Real probes on a simulated network, whose messages take up to a millisecond. */
final class World {
  static final long TICK_MICROS = 250;
  private static final int MAX_DELAY_TICKS = 4;

  final SplittableRandom random;
  final List<int[]> lengths = new ArrayList<>();
  long messages;

  private final List<ScriptedProbe> probes;
  private final List<Queue<Runnable>> arrivals = new ArrayList<>();
  private long tick;

  World(int processes, long seed) {
    this(processes, seed, false);
  }

  /** Unless it is {@code live}, a match under AT LEAST waits for the end, as in a trace. */
  World(int processes, long seed, boolean live) {
    random = new SplittableRandom(seed);
    probes =
        IntStream.range(0, processes)
            .mapToObj(
                i ->
                    live
                        ? ScriptedProbe.openLive(
                            "bench", Recording.name(i), "host", i + 1, StampKind.DIRECT, 0)
                        : ScriptedProbe.open(
                            "bench", Recording.name(i), i + 1, StampKind.DIRECT, 0))
            .toList();
    while (arrivals.size() <= MAX_DELAY_TICKS) {
      arrivals.add(new ArrayDeque<>());
    }
  }

  Probe probe(int process) {
    probes.get(process).setWall(tick * TICK_MICROS);
    return probes.get(process).probe();
  }

  /** Stamps a message now. Running the result delivers it. */
  Runnable letter(int from, int to) {
    byte[] stamp = probe(from).stamp();
    messages++;
    return () -> probe(to).accept(stamp);
  }

  void send(int from, int to, Runnable onArrival) {
    Runnable delivery = letter(from, to);
    later(
        () -> {
          delivery.run();
          onArrival.run();
        });
  }

  void later(Runnable action) {
    long due = tick + 1 + random.nextInt(MAX_DELAY_TICKS);
    arrivals.get((int) (due % arrivals.size())).add(action);
  }

  void tick() {
    Queue<Runnable> due = arrivals.get((int) (++tick % arrivals.size()));
    while (!due.isEmpty()) {
      due.remove().run();
    }
    if (tick * TICK_MICROS % Recording.SHIPMENT_MICROS == 0) {
      ship();
    }
  }

  private void ship() {
    lengths.add(probes.stream().mapToInt(probe -> (int) probe.length()).toArray());
  }

  void finish(Path directory) throws IOException {
    for (int process = 0; process < probes.size(); process++) {
      probe(process).close();
      Files.write(Recording.history(directory, process), probes.get(process).bytes());
    }
    ship();
  }
}
