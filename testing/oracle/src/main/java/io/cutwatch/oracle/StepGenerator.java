package io.cutwatch.oracle;

import static io.cutwatch.oracle.Vocabulary.pick;
import static io.cutwatch.oracle.Vocabulary.pickRate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Makes up an execution. Flags set at random would overlap at once, so some behave like locks: a
 * process raises one only after news of its last release, except for rare slips. That puts the
 * earliest match deep in a history, behind many near misses.
 */
final class StepGenerator {
  private static final long START_MICROS = 1_000_000;

  private static final class Actor {
    final String name;
    final int index;
    final List<FlagId> raised = new ArrayList<>();
    int[] heardUpTo;
    int group;
    boolean hasFlags;
    boolean ended;
    int silentUntil;
    long skewMicros;

    Actor(String name, int index, int processes) {
      this.name = name;
      this.index = index;
      heardUpTo = new int[processes];
    }
  }

  private record Delivery(int due, int order, Actor to, String message, int[] heardUpTo) {}

  private record Release(Actor by, int step) {}

  private final Random random;
  private final Vocabulary vocabulary;
  private final List<Actor> actors = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();
  private final PriorityQueue<Delivery> inFlight =
      new PriorityQueue<>(Comparator.comparingInt(Delivery::due).thenComparingInt(Delivery::order));
  private final Map<FlagId, Release> lastRelease = new HashMap<>();
  private final Map<String, Double> slipRates = new HashMap<>();
  private final int length;
  private final boolean timed;
  private final double sendRate;
  private final double keyedRate;
  private final double mishapRate;
  private final double restartRate;
  private final double silenceRate;
  private final double unfinishedRate;
  private final double lowerRate;

  /** Until this step, all flags of all processes share one lock. */
  private final int oneLockUntil;

  private @Nullable Release latestRelease;
  private int tick;
  private int deliveries;
  private long nowMicros = START_MICROS;

  StepGenerator(Random random, Vocabulary vocabulary, Shape shape) {
    this.random = random;
    this.vocabulary = vocabulary;
    length = random.nextInt(shape.steps() / 3, shape.steps() + 1);
    timed = random.nextInt(5) > 0;
    sendRate = pickRate(random, 0.05, 0.2, 0.4, 0.7);
    keyedRate = pickRate(random, 0.1, 0.5, 0.9);
    mishapRate = pickRate(random, 0, 0.02, 0.25);
    restartRate = pickRate(random, 0, 1, 4) / length;
    silenceRate = pickRate(random, 0, 1, 4) / length;
    unfinishedRate = pickRate(random, 0, 0, 0.3, 1);
    lowerRate = pickRate(random, 0.2, 0.6, 0.8);
    oneLockUntil = random.nextBoolean() ? 0 : random.nextInt(length);
    int groups = random.nextInt(4) == 0 ? 2 : 1;
    for (String name : vocabulary.processes()) {
      Actor actor = new Actor(name, actors.size(), vocabulary.processes().size());
      actor.group = random.nextInt(groups);
      actor.hasFlags = actors.size() < 2 || random.nextInt(4) > 0;
      actor.skewMicros = random.nextBoolean() ? 0 : 10 * random.nextInt(-5, 6);
      actors.add(actor);
    }
  }

  List<Step> generate() {
    // Ticks pass without steps while processes are silent or find a lock taken.
    for (tick = 0; steps.size() < length && tick < 20 * length; tick++) {
      Delivery delivery = inFlight.peek();
      if (delivery != null && delivery.due() <= tick) {
        deliver(inFlight.remove());
      } else {
        act(pick(random, actors));
      }
    }
    for (Actor actor : actors) {
      if (!actor.ended && (steps.isEmpty() || !chance(unfinishedRate))) {
        add(actor, new Step.End());
      }
    }
    return steps;
  }

  private void act(Actor actor) {
    if (actor.ended || tick < actor.silentUntil) {
      return;
    }
    if (chance(restartRate)) {
      add(actor, new Step.Restart());
      List.copyOf(actor.raised).forEach(flag -> release(actor, flag));
    } else if (chance(silenceRate)) {
      actor.silentUntil = tick + random.nextInt(length);
    } else if (chance(silenceRate / 3)) {
      add(actor, new Step.End());
      actor.ended = true;
    } else if (!actor.hasFlags || chance(sendRate)) {
      send(actor);
    } else {
      setFlag(actor);
    }
  }

  private void setFlag(Actor actor) {
    if (!actor.raised.isEmpty() && chance(lowerRate)) {
      FlagId flag = pick(random, actor.raised);
      add(actor, new Step.SetFlag(flag, false));
      release(actor, flag);
      if (chance(0.5)) {
        send(actor);
      }
      return;
    }
    FlagId flag = vocabulary.flag(random, chance(keyedRate));
    if (chance(0.03)) {
      add(actor, new Step.SetFlag(flag, actor.raised.contains(flag)));
    } else if (!actor.raised.contains(flag) && mayRaise(actor, flag)) {
      add(actor, new Step.SetFlag(flag, true));
      actor.raised.add(flag);
    }
  }

  private double slipRate(FlagId flag) {
    return slipRates.computeIfAbsent(
        flag.name() + (flag.key() == null ? "" : "[]"),
        name -> pickRate(random, 0, 3.0 / length, 30.0 / length, 1));
  }

  private boolean mayRaise(Actor actor, FlagId flag) {
    if (steps.size() < oneLockUntil) {
      return (hasHeardOf(actor, latestRelease)
              && actors.stream().allMatch(other -> other == actor || other.raised.isEmpty()))
          || chance(1.0 / length);
    }
    return (hasHeardOf(actor, lastRelease.get(flag))
            && actors.stream().noneMatch(other -> other.raised.contains(flag)))
        || chance(slipRate(flag));
  }

  private static boolean hasHeardOf(Actor actor, @Nullable Release release) {
    return release == null || actor.heardUpTo[release.by().index] >= release.step();
  }

  private void release(Actor actor, FlagId flag) {
    actor.raised.remove(flag);
    latestRelease = new Release(actor, steps.size());
    lastRelease.put(flag, latestRelease);
  }

  private void send(Actor from) {
    String message = "m" + steps.size();
    add(from, new Step.Send(message));
    List<Actor> peers =
        actors.stream()
            .filter(to -> to.group == from.group && (to != from || chance(mishapRate)))
            .toList();
    // No copy is a lost message; several are a multicast or a repeat.
    int copies = chance(mishapRate) ? random.nextInt(4) : 1;
    for (int i = 0; i < copies && !peers.isEmpty(); i++) {
      int delay = random.nextInt(chance(mishapRate) ? length : 4);
      inFlight.add(
          new Delivery(tick + delay, deliveries++, pick(random, peers), message, from.heardUpTo));
    }
  }

  private void deliver(Delivery delivery) {
    Actor to = delivery.to();
    if (tick < to.silentUntil) {
      inFlight.add(
          new Delivery(
              to.silentUntil, delivery.order(), to, delivery.message(), delivery.heardUpTo()));
    } else if (!to.ended) {
      add(to, new Step.Receive(delivery.message()));
      Arrays.setAll(to.heardUpTo, i -> Math.max(to.heardUpTo[i], delivery.heardUpTo()[i]));
    }
  }

  private void add(Actor actor, Step.Op op) {
    // Coarse times, so that many are equal or exactly a WITHIN apart.
    nowMicros += 10L * random.nextInt(3);
    long stepBack = chance(mishapRate / 2) ? 10 * random.nextInt(20) : 0;
    steps.add(new Step(actor.name, op, timed ? nowMicros + actor.skewMicros - stepBack : null));
    actor.heardUpTo = actor.heardUpTo.clone();
    actor.heardUpTo[actor.index] = steps.size();
  }

  private boolean chance(double rate) {
    return random.nextDouble() < rate;
  }
}
