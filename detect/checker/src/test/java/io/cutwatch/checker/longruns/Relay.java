package io.cutwatch.checker.longruns;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.probe.StampKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * A correct lock service under steady chatter. In each round every process sends one message. A
 * key's next holder hears of the release only through some queues, each of which takes a while.
 */
final class Relay {
  static final String TWO_HOLDERS = "lock[$k]@$a AND lock[$k]@$b";

  /**
   * @param hubs if above 0, so many processes have all the queues, and get half of the chatter
   * @param queuedRounds the longest that a message waits in a queue; at a hub, what all wait
   */
  record Shape(int processes, int keys, int hops, int hubs, int queuedRounds) {}

  final List<Actor> actors = new ArrayList<>();
  long handoffs;

  private final Shape shape;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Integer, List<Runnable>> due = new HashMap<>();
  private int round;

  Relay(Shape shape) {
    this.shape = shape;
    while (actors.size() < shape.processes) {
      add();
    }
    for (int key = 0; key < shape.keys; key++) {
      byte[] name = Integer.toString(key).getBytes(UTF_8);
      after(1 + random.nextInt(shape.hops * shape.queuedRounds), () -> hold(worker(), name));
    }
  }

  /** A process that takes no part unless the caller makes it. */
  Actor add() {
    actors.add(new Actor(actors.size(), StampKind.DIRECT, 0));
    return actors.get(actors.size() - 1);
  }

  void play(int rounds) {
    for (int left = rounds; left > 0; left--) {
      for (Actor actor : actors.subList(0, shape.processes)) {
        boolean toHub = shape.hubs > 0 && random.nextBoolean();
        Actor to = toHub ? hub() : worker();
        Actor.Stamp stamp = actor.stamp();
        after(toHub ? shape.queuedRounds : 1, () -> to.accept(stamp));
      }
      due.remove(++round).forEach(Runnable::run);
    }
  }

  private void hold(Actor holder, byte[] key) {
    handoffs++;
    holder.set("lock", key, true, null);
    after(
        1,
        () -> {
          holder.set("lock", key, false, null);
          pass(holder.stamp(), key, shape.hops);
        });
  }

  private void pass(Actor.Stamp stamp, byte[] key, int hopsLeft) {
    boolean toHub = shape.hubs > 0 && hopsLeft % 2 == 0;
    Actor to = toHub ? hub() : worker();
    int wait = shape.hubs > 0 ? 1 : 1 + random.nextInt(shape.queuedRounds);
    after(
        toHub ? shape.queuedRounds : wait,
        () -> {
          to.accept(stamp);
          if (hopsLeft == 1) {
            hold(to, key);
          } else {
            pass(to.stamp(), key, hopsLeft - 1);
          }
        });
  }

  private Actor hub() {
    return actors.get(random.nextInt(shape.hubs));
  }

  private Actor worker() {
    return actors.get(random.nextInt(shape.hubs, shape.processes));
  }

  private void after(int rounds, Runnable action) {
    due.computeIfAbsent(round + rounds, any -> new ArrayList<>()).add(action);
  }
}
