package io.cutwatch.benchmarks.checker;

import io.cutwatch.probe.Flag;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Records a run in which each process talks to 30 others, and has three flags like those of the
 * standard load's {@code ALL} watches. Arguments: directory, processes, messages a second from
 * each, seconds, seed.
 */
public final class Pulses {
  /** Up nearly always, and up by halves. Neither is ever up on all. */
  static final List<String> NEVER_HELD = List.of("idle", "flushing");

  /** As the first, until it is up on all this many shipments before the end. */
  static final String PLANTED = "planted";

  static final int SHIPMENTS_AFTER_PLANT = 30;

  private static final int PEERS = 30;
  private static final int PERIOD_TICKS = ticks(100_000);
  private static final int VETO_TICKS = ticks(25_000);
  private static final int NEVER = Integer.MAX_VALUE;

  private final World world;
  private final int processes;
  private final int[][] peers;
  private int tick;

  private Pulses(int processes, long seed) {
    this.processes = processes;
    world = new World(processes, seed);
    peers = new int[processes][];
    for (int process = 0; process < processes; process++) {
      int self = process;
      peers[self] = world.random.ints(0, processes).filter(p -> p != self).limit(PEERS).toArray();
    }
  }

  public static void main(String[] args) throws IOException {
    Path directory = Files.createDirectories(Path.of(args[0]));
    Pulses run = new Pulses(Integer.parseInt(args[1]), Long.parseLong(args[4]));
    run.play(Integer.parseInt(args[2]), ticks((long) (Double.parseDouble(args[3]) * 1e6)));
    run.world.finish(directory);
    Recording.simulated(run.processes, run.world.messages, Map.of(), run.world.lengths, List.of())
        .write(directory);
  }

  private static int ticks(long micros) {
    return (int) (micros / World.TICK_MICROS);
  }

  private void play(int rate, int ticks) {
    // In the last tick of a shipment, so that delay counts no waiting for the shipper.
    int plantTick = ticks - SHIPMENTS_AFTER_PLANT * ticks(Recording.SHIPMENT_MICROS) - 1;
    List<Pulse> pulses =
        List.of(
            new Pulse(NEVER_HELD.get(0), ticks(10_000), NEVER),
            new Pulse(NEVER_HELD.get(1), ticks(50_000), NEVER),
            new Pulse(PLANTED, ticks(10_000), plantTick));
    for (; tick < ticks; tick++) {
      for (long left = processes * (rate * World.TICK_MICROS) / 1_000_000; left > 0; left--) {
        int from = world.random.nextInt(processes);
        world.later(world.letter(from, peerOf(from)));
      }
      pulses.forEach(Pulse::tick);
      world.tick();
    }
  }

  private int peerOf(int process) {
    return peers[process][world.random.nextInt(PEERS)];
  }

  /** A wandering veto keeps the flag down. Its old holder is free once the new one has answered. */
  private final class Pulse {
    private final int downTicks;
    private final int plantTick;
    private final List<Flag> flags;
    private final int[] phases = world.random.ints(processes, 0, PERIOD_TICKS).toArray();
    private final int[] vetoes = new int[processes];
    private int holder;

    Pulse(String name, int downTicks, int plantTick) {
      this.downTicks = downTicks;
      this.plantTick = plantTick;
      flags = IntStream.range(0, processes).mapToObj(p -> world.probe(p).flag(name)).toList();
      vetoes[holder] = 1;
    }

    void tick() {
      if (tick == plantTick) {
        veto(holder, -1);
      } else if (tick % VETO_TICKS == 0 && !isPlanting()) {
        passVeto(holder, peerOf(holder));
      }
      IntStream.range(0, processes).forEach(this::show);
    }

    private boolean isPlanting() {
      return tick > plantTick - VETO_TICKS;
    }

    private void passVeto(int from, int to) {
      holder = to;
      world.send(
          from,
          to,
          () -> {
            veto(to, 1);
            world.send(to, from, () -> veto(from, -1));
          });
    }

    private void veto(int process, int change) {
      vetoes[process] += change;
      show(process);
    }

    private void show(int process) {
      boolean wantsUp = isPlanting() || (tick + phases[process]) % PERIOD_TICKS >= downTicks;
      world.probe(process);
      flags.get(process).set(wantsUp && vetoes[process] == 0);
    }
  }
}
