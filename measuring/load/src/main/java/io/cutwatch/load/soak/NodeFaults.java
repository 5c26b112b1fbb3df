package io.cutwatch.load.soak;

import io.cutwatch.api.DebuggerException;
import io.cutwatch.load.rig.Saboteur;
import io.cutwatch.load.rig.Saboteur.Fault;
import io.cutwatch.load.tidewater.Mark;
import io.cutwatch.os.Daemons;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Kills, pauses and wipes nodes on a thread of its own: one at a time, each healed before the next.
 * Every round has each kind of fault once and hits no node twice, in an order that the seed picks.
 */
final class NodeFaults {
  private static final Duration OUTAGE = Duration.ofSeconds(3);
  private static final Duration CALM = Duration.ofSeconds(1);

  /** From a fault until the cluster was whole again. */
  private record Spell(long fromMicros, long toMicros) {}

  private final Saboteur saboteur;
  private final int nodes;
  private final Random random;
  private final Consumer<String> log;
  private final List<Spell> spells = new CopyOnWriteArrayList<>();
  private final CountDownLatch stopping = new CountDownLatch(1);
  private final FutureTask<List<Spell>> task = new FutureTask<>(this::inflictUntilStopped);

  NodeFaults(Saboteur saboteur, int nodes, long seed, Consumer<String> log) {
    this.saboteur = saboteur;
    this.nodes = nodes;
    this.log = log;
    random = new Random(seed);
  }

  void start() {
    Daemons.start("faults", task);
  }

  /** Returns once the last fault has healed. */
  void stop() throws InterruptedException {
    stopping.countDown();
    try {
      task.get();
    } catch (ExecutionException e) {
      throw new DebuggerException("a node did not survive its fault: " + e.getCause(), e);
    }
  }

  int count() {
    return spells.size();
  }

  /** The delays of which any part fell in a fault. */
  List<Delay> during(List<Delay> delays) {
    return delays.stream()
        .filter(
            delay ->
                spells.stream()
                    .anyMatch(
                        s ->
                            delay.setMicros() <= s.toMicros
                                && delay.reportedMicros() >= s.fromMicros))
        .toList();
  }

  private List<Spell> inflictUntilStopped() throws IOException, InterruptedException {
    List<Fault> faults = new ArrayList<>(List.of(Fault.values()));
    List<Integer> victims = new ArrayList<>(IntStream.range(0, nodes).boxed().toList());
    // At least one, even if a busy machine lets the window close before it is due.
    Thread.sleep(CALM.toMillis());
    do {
      int turn = spells.size() % faults.size();
      if (turn == 0) {
        Collections.shuffle(faults, random);
        Collections.shuffle(victims, random);
      }
      long from = Mark.nowMicros();
      saboteur.inflict(faults.get(turn), victims.get(turn), OUTAGE);
      long to = Mark.nowMicros();
      spells.add(new Spell(from, to));
      log.accept(
          String.format(
              Locale.ROOT,
              "%s of node %d: whole again after %.1f s",
              faults.get(turn).name().toLowerCase(Locale.ROOT),
              victims.get(turn) + 1,
              (to - from) / 1e6));
    } while (!stopping.await(CALM.toMillis(), TimeUnit.MILLISECONDS));
    return spells;
  }
}
