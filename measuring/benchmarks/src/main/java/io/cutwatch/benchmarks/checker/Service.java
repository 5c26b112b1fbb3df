package io.cutwatch.benchmarks.checker;

import io.cutwatch.probe.Flag;
import io.cutwatch.probe.KeyedFlag;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A made-up service with the standard load's rates: chatter, locks that change hands through a
 * third process, planted double locks, and a flag on every process that is never up on all.
 */
final class Service {
  static final Map<String, String> WATCHES =
      new TreeMap<>(Map.of("double-lock", "lock[$k]@$a AND lock[$k]@$b", "all", "ALL idle@*"));

  private static final double TICK_SECONDS = World.TICK_MICROS / 1e6;
  private static final int MESSAGES_PER_PROCESS_S = 2500;
  private static final int LOCKS_PER_PROCESS_S = 84;
  private static final int IDLE_CHANGES_S = 20;
  private static final int KEYS = 200_000;
  private static final int GROUP_SIZE = 30;
  private static final int KEYS_PER_SILENT_PROCESS = 100;
  private static final int TICKS_PER_PLANT = 100;

  final List<String> expected = new ArrayList<>();

  private final World world;
  private final Shape shape;
  private final List<KeyedFlag> locks;
  private final List<Flag> idle;
  private final int talking;
  private final int[] holders = new int[KEYS];
  private final BitSet busyKeys = new BitSet();
  private final BitSet wantsIdle = new BitSet();
  private final int[] vetoes;
  private final List<Runnable> atTheEnd = new ArrayList<>();
  private long nextKey = KEYS;

  Service(World world, Shape shape) {
    this.world = world;
    this.shape = shape;
    int count = shape.processes;
    locks = IntStream.range(0, count).mapToObj(i -> world.probe(i).keyedFlag("lock")).toList();
    idle = IntStream.range(0, count).mapToObj(i -> world.probe(i).flag("idle")).toList();
    talking = shape == Shape.SILENT ? count - count / 6 : count;
    Arrays.setAll(holders, key -> key % talking);
    vetoes = new int[count];
    vetoes[0] = 1;
    passVeto(0);
    IntStream.range(talking, count).forEach(this::fallSilent);
  }

  void run(double seconds) {
    int ticks = (int) (seconds / TICK_SECONDS);
    for (int tick = 0; tick < ticks; tick++) {
      repeat(MESSAGES_PER_PROCESS_S, this::chat);
      repeat(LOCKS_PER_PROCESS_S, this::handOver);
      repeat(IDLE_CHANGES_S, this::changeIdle);
      if (tick % TICKS_PER_PLANT == 0) {
        plant();
      }
      if (tick == ticks - TICKS_PER_PLANT) {
        atTheEnd.forEach(Runnable::run);
      }
      world.tick();
    }
  }

  private void repeat(int perProcessSecond, Runnable action) {
    double times = perProcessSecond * TICK_SECONDS * talking + world.random.nextDouble();
    for (; times >= 1; times--) {
      action.run();
    }
  }

  private int anyone() {
    return world.random.nextInt(talking);
  }

  private int peerOf(int process) {
    int size = shape == Shape.GROUPS ? GROUP_SIZE : talking;
    return process - process % size + (process + 1 + world.random.nextInt(size - 1)) % size;
  }

  private void chat() {
    int from = anyone();
    Runnable delivery = world.letter(from, peerOf(from));
    if (shape == Shape.LATE && world.random.nextInt(100) == 0) {
      atTheEnd.add(delivery);
    } else {
      world.later(delivery);
    }
  }

  private void handOver() {
    if (shape == Shape.KEYS) {
      long key = nextKey++;
      int first = anyone();
      hold(first, key, () -> pass(first, peerOf(first), key, () -> {}));
      return;
    }
    int key = (int) Math.exp(world.random.nextDouble() * Math.log(KEYS)) - 1;
    if (!busyKeys.get(key)) {
      busyKeys.set(key);
      int from = holders[key];
      holders[key] = peerOf(from);
      pass(from, holders[key], key, () -> busyKeys.clear(key));
    }
  }

  private void pass(int from, int to, long key, Runnable done) {
    int relay = peerOf(from);
    world.send(from, relay, () -> world.send(relay, to, () -> hold(to, key, done)));
  }

  private void hold(int process, long key, Runnable done) {
    locks.get(process).set(key, true);
    world.later(
        () -> {
          locks.get(process).set(key, false);
          done.run();
        });
  }

  private void plant() {
    int first = anyone();
    int second = peerOf(first);
    long key = nextKey++;
    hold(first, key, () -> {});
    hold(second, key, () -> {});
    expected.add("double-lock " + key + " [1, 1]");
  }

  private void fallSilent(int process) {
    List<Long> keys = new ArrayList<>();
    while (keys.size() < KEYS_PER_SILENT_PROCESS) {
      keys.add(nextKey);
      locks.get(process).set(nextKey, true);
      locks.get(process).set(nextKey++, false);
    }
    idle.get(process).set(true);
    int heir = anyone();
    world.send(process, heir, () -> {});
    keys.forEach(key -> atTheEnd.add(() -> pass(heir, peerOf(heir), key, () -> {})));
  }

  private void changeIdle() {
    int process = anyone();
    wantsIdle.flip(process);
    showIdle(process);
  }

  private void showIdle(int process) {
    idle.get(process).set(wantsIdle.get(process) && vetoes[process] == 0);
  }

  /** The old holder is free only once the new one has answered, so every cut has a veto. */
  private void passVeto(int from) {
    int to = peerOf(from);
    world.send(
        from,
        to,
        () -> {
          vetoes[to]++;
          showIdle(to);
          world.send(
              to,
              from,
              () -> {
                vetoes[from]--;
                showIdle(from);
              });
          passVeto(to);
        });
  }
}
