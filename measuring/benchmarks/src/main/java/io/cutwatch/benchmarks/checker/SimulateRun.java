package io.cutwatch.benchmarks.checker;

import io.cutwatch.probe.Flag;
import io.cutwatch.probe.KeyedFlag;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/**
 * Simulates and records a run for {@link ReplayRun}. Arguments: directory, shape, seconds, seed.
 */
public final class SimulateRun {
  private static final int PILE_INTERVALS_PER_TICK = 250;

  private SimulateRun() {}

  public static void main(String[] args) throws IOException {
    Path directory = Files.createDirectories(Path.of(args[0]));
    Shape shape = Shape.valueOf(args[1].toUpperCase(Locale.ROOT));
    double seconds = Double.parseDouble(args[2]);
    World world = new World(shape.processes, Long.parseLong(args[3]));
    if (shape == Shape.PILE) {
      pile(world, seconds, directory);
      return;
    }
    if (shape == Shape.HOARD) {
      hoard(world, seconds, directory);
      return;
    }
    Service service = new Service(world, shape);
    service.run(seconds);
    world.finish(directory);
    Recording.simulated(
            shape.processes, world.messages, Service.WATCHES, world.lengths, service.expected)
        .write(directory);
  }

  /** A million intervals a second wait. The sleeper wakes to a message from the middle of them. */
  private static void pile(World world, double seconds, Path directory) throws IOException {
    Flag busy = world.probe(0).flag("busy");
    Flag awake = world.probe(1).flag("awake");
    Piled piled =
        pileUp(
            world,
            seconds,
            interval -> {
              busy.set(true);
              busy.set(false);
            });
    awake.set(true);
    world.finish(directory);
    Map<String, String> watches =
        new TreeMap<>(Map.of("named", "busy@p0 AND awake@p1", "any", "busy@$a AND awake@$b"));
    String cut = " null [" + (piled.heardOf + 1) + ", 1]";
    List<String> expected = List.of("named" + cut, "any" + cut);
    Recording.simulated(2, 1, watches, world.lengths, expected).write(directory);
  }

  /** A million keys a second. The sleeper takes one that it knows to be free, and the next. */
  private static void hoard(World world, double seconds, Path directory) throws IOException {
    KeyedFlag busy = world.probe(0).keyedFlag("lock");
    KeyedFlag sleepy = world.probe(1).keyedFlag("lock");
    Piled piled =
        pileUp(
            world,
            seconds,
            key -> {
              busy.set(key, true);
              busy.set(key, false);
            });
    sleepy.set(piled.heardOf - 1, true);
    sleepy.set(piled.heardOf, true);
    world.finish(directory);
    Map<String, String> watches = Map.of("double-lock", "lock[$k]@$a AND lock[$k]@$b");
    List<String> expected = List.of("double-lock " + piled.heardOf + " [1, 1]");
    Recording.simulated(2, 1, watches, world.lengths, expected).write(directory);
  }

  private record Piled(long intervals, long heardOf) {}

  /** Process 0 makes intervals, numbered from 0. Process 1 then gets a message sent halfway. */
  private static Piled pileUp(World world, double seconds, LongConsumer interval) {
    long ticks = (long) (seconds * 1e6 / World.TICK_MICROS);
    long intervals = 0;
    long heardOf = 0;
    Runnable letter = () -> {};
    for (long tick = 0; tick < ticks; tick++) {
      for (int i = 0; i < PILE_INTERVALS_PER_TICK; i++) {
        interval.accept(intervals++);
      }
      if (tick == ticks / 2) {
        letter = world.letter(0, 1);
        heardOf = intervals;
      }
      world.tick();
    }
    letter.run();
    return new Piled(intervals, heardOf);
  }
}
