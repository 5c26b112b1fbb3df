package io.cutwatch.checker.longruns;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.probe.StampKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A long random run. Each key's {@code lock} goes round with a token, which is now and then taken
 * without its stamp. {@code blip} goes up and down at random, and stays up towards the end. The
 * seed also picks the hubs, the delays, the silences, and whether clocks jump.
 */
final class Traffic {
  private static final int NO_KEY = -1;

  /** A token goes by way of so many more relays. */
  private record Message(int due, int serial, int to, Actor.Stamp stamp, int key, int relays) {}

  final List<Actor> actors;

  /** At each tick, the length of every history. */
  final List<int[]> ticks = new ArrayList<>();

  private final SplittableRandom random;
  private final Queue<Message> underWay =
      new PriorityQueue<>(Comparator.comparingInt(Message::due).thenComparingInt(Message::serial));
  private final List<Set<Integer>> held = new ArrayList<>();
  private final boolean[] blips;
  private final int[] silentUntil;
  private final int steps;
  private final int hubs;
  private final int neighbours;
  private final int delay;
  private final int hubLag;
  private final int oneBlipIn;
  private final int jumpBits;
  private int now;
  private int serial;

  Traffic(long seed, StampKind kind, int processes, int steps, int tickCount) {
    this(seed, kind, processes, steps, tickCount, 0);
  }

  /** About so many times, a process drops the records of a few receives, and one has a doubt. */
  Traffic(long seed, StampKind kind, int processes, int steps, int tickCount, int gaps) {
    this.steps = steps;
    random = new SplittableRandom(seed);
    actors = IntStream.range(0, processes).mapToObj(i -> new Actor(i, kind, processes)).toList();
    actors.forEach(actor -> held.add(new HashSet<>()));
    blips = new boolean[processes];
    silentUntil = new int[processes];
    hubs = pick(0, 1, 3);
    neighbours = pick(2, 5, processes);
    delay = pick(1, processes, 10 * processes);
    hubLag = pick(0, 0, steps / 20);
    oneBlipIn = pick(5, 20, 200);
    jumpBits = pick(0, 0, 25, 42);
    for (int key = pick(5, 15, 40) - 1; key >= 0; key--) {
      send(random.nextInt(processes), key, 0);
    }
    for (; now < steps; now++) {
      step();
      if (gaps > 0 && oneIn(steps / gaps)) {
        anyone().acceptInGap(List.of(anyone().stamp(), anyone().stamp()));
        anyone().doubt();
      }
      if (now % (steps / tickCount) == 0) {
        tick();
      }
    }
    actors.stream().filter(actor -> !blips[actor.number]).forEach(a -> a.set("blip", true, null));
    actors.forEach(Actor::close);
    tick();
  }

  private int pick(int... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private boolean oneIn(int odds) {
    return random.nextInt(odds) == 0;
  }

  private Actor anyone() {
    return actors.get(random.nextInt(actors.size()));
  }

  private void tick() {
    ticks.add(actors.stream().mapToInt(Actor::length).toArray());
  }

  private void step() {
    while (!underWay.isEmpty() && underWay.peek().due <= now) {
      deliver(underWay.remove());
    }
    int from = hubs > 0 && oneIn(3) ? random.nextInt(hubs) : random.nextInt(actors.size());
    Actor actor = actors.get(from);
    if (silentUntil[from] > now) {
      return;
    }
    send(from, NO_KEY, 0);
    if (blips[from] ? now < steps * 0.9 : oneIn(oneBlipIn)) {
      blips[from] = !blips[from];
      actor.set("blip", blips[from], note());
    }
    if (oneIn(2 * steps / actors.size())) {
      silentUntil[from] = now + random.nextInt(steps / pick(1, 10));
    } else if (oneIn(steps / 10)) {
      actor.restart();
      blips[from] = false;
      held.get(from).clear();
    } else if (jumpBits > 0 && oneIn(steps / 5)) {
      Actor other = actors.get((from + 1) % actors.size());
      actor.jump(1L << jumpBits >> random.nextInt(4), other);
    }
  }

  private void send(int from, int key, int relays) {
    int to =
        from >= hubs && hubs > 0 && oneIn(2)
            ? random.nextInt(hubs)
            : (from + 1 + random.nextInt(from < hubs ? actors.size() : neighbours)) % actors.size();
    int wait = 1 + random.nextInt(oneIn(500) ? steps / 8 : delay);
    int due = now + wait + (to < hubs && (key == NO_KEY || oneIn(20)) ? hubLag : 0);
    underWay.add(new Message(due, serial++, to, actors.get(from).stamp(), key, relays));
  }

  /** A message with no stamp is a holder's own reminder to let go. */
  private void deliver(Message message) {
    Actor actor = actors.get(message.to);
    int key = message.key;
    if (message.stamp == null) {
      if (held.get(message.to).remove(key)) {
        actor.set("lock", spelling(key), false, note());
      }
      send(message.to, key, pick(0, 0, 1, 5));
    } else if (key == NO_KEY) {
      if (silentUntil[message.to] <= now) {
        actor.accept(message.stamp);
      }
    } else if (silentUntil[message.to] > now) {
      int next = (message.to + 1) % actors.size();
      underWay.add(new Message(now + 1, serial++, next, message.stamp, key, message.relays));
    } else {
      takeToken(actor, message);
    }
  }

  private void takeToken(Actor actor, Message message) {
    if (!oneIn(100)) {
      actor.accept(message.stamp);
    }
    if (message.relays > 0) {
      send(message.to, message.key, message.relays - 1);
      return;
    }
    held.get(message.to).add(message.key);
    actor.set("lock", spelling(message.key), true, note());
    int due = now + 1 + random.nextInt(3 * actors.size());
    underWay.add(new Message(due, serial++, message.to, null, message.key, 0));
  }

  private String note() {
    return oneIn(4) ? "step " + now : null;
  }

  /** Bytes that are no UTF-8 are shown alike, and so are one key. */
  private byte[] spelling(int key) {
    return switch (key % 5) {
      case 0 -> Integer.toString(key).getBytes(UTF_8);
      case 1 -> ("k" + key).getBytes(UTF_8);
      case 2 -> ("ключ-" + key).getBytes(UTF_8);
      case 3 -> (key + "/a-long-name".repeat(key % 20)).getBytes(UTF_8);
      default -> ("bad" + (char) pick(0xfe, 0xff) + key).getBytes(ISO_8859_1);
    };
  }
}
