package io.cutwatch.benchmarks.forms;

import io.cutwatch.probe.Hold;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Real probes whose processes act and talk in simulated time. The seed is fixed. */
final class Service {
  static final Runnable NOTHING = () -> {};

  private static final int TICKS_PER_MILLI = 5;
  private static final int MICROS_PER_TICK = 1_000 / TICKS_PER_MILLI;
  private static final int SERVERS = 20;

  final SplittableRandom random = new SplittableRandom(1);
  final Size size;
  final List<Node> nodes = new ArrayList<>();

  /** The processes {@code app-0} and so on, which also chatter. */
  final List<Node> apps;

  /** Those of them in each region. Without a lag, both are all. */
  final List<Node> near;

  final List<Node> far;

  /** How many flags and gauges it has set. */
  long changes;

  /** Picks a process that the program can do without for a moment, and restarts it. */
  Runnable restartOne;

  private final Map<Long, List<Runnable>> agenda = new HashMap<>();
  private long tick;
  private long lastKey = 1_000_000_000;

  /** One process. */
  final class Node {
    final ScriptedProbe history;
    final String name;
    private boolean isFar;

    /** How far its clock is ahead. */
    long aheadMicros;

    private Node(String name) {
      this.name = name;
      history = ScriptedProbe.openLive("run", name, "host", nodes.size() + 1, StampKind.DIRECT, 0);
      nodes.add(this);
      // Before a first event, its messages would carry no news, and leave no record.
      history.probe().flag("started").set(true);
    }

    Probe probe() {
      setWall();
      return history.probe();
    }

    private void setWall() {
      history.setWall(micros() + aheadMicros);
    }

    void restart() {
      setWall();
      history.restart();
    }

    void set(String flag, boolean up) {
      changes++;
      probe().flag(flag).set(up);
    }

    void set(String flag, Object key, boolean up) {
      changes++;
      probe().keyedFlag(flag).set(key.toString(), up);
    }

    void setGauge(String gauge, long value) {
      changes++;
      probe().gauge(gauge).set(value);
    }

    void setGauge(String gauge, long key, long value) {
      changes++;
      probe().keyedGauge(gauge).set(key, value);
    }

    /** Has the flag raised for a millisecond, and then goes on. */
    void use(String flag, Object key, Runnable then) {
      set(flag, key, true);
      after(
          1,
          () -> {
            set(flag, key, false);
            then.run();
          });
    }

    /** Has a hold on the flag for so long, and then goes on. */
    void hold(String flag, Object key, double millis, Runnable then) {
      changes += 2;
      Hold hold = probe().keyedFlag(flag).hold(key.toString());
      after(
          millis,
          () -> {
            setWall();
            hold.close();
            then.run();
          });
    }

    void send(Node to, Runnable onReceipt) {
      send(to, random.nextDouble(0.2, 0.8), onReceipt);
    }

    void send(Node to, double millis, Runnable onReceipt) {
      byte[] stamp = probe().stamp();
      after(
          millis + (isFar == to.isFar ? 0 : size.lagMillis()),
          () -> {
            to.probe().accept(stamp);
            if (size.pauseMillis() == 0 || onReceipt == NOTHING) {
              onReceipt.run();
            } else {
              after(random.nextDouble(size.pauseMillis()), onReceipt);
            }
          });
    }

    /** Has the other do something, and goes on with its answer. */
    void call(Node other, Runnable there, Runnable onAnswer) {
      callAll(List.of(other), (each, answer) -> both(there, answer), onAnswer);
    }

    /** Each of the others is given a way to answer. It goes on once all have. */
    void callAll(List<Node> others, BiConsumer<Node, Runnable> there, Runnable onAnswers) {
      Runnable answered = afterAll(others.size(), onAnswers);
      for (Node other : others) {
        send(other, () -> there.accept(other, () -> other.send(this, answered)));
      }
    }
  }

  Service(Size size) {
    this.size = size;
    apps = start("app", size.processes());
    boolean lags = size.lagMillis() > 0;
    near = lags ? apps.subList(0, apps.size() / 3) : apps;
    far = lags ? apps.subList(apps.size() / 3, apps.size()) : apps;
    far.forEach(each -> each.isFar = lags);
    restartOne = () -> anyOf(apps).restart();
    if (size.restarts() > 0) {
      repeat(size.restarts(), () -> restartOne.run());
    }
    repeat(
        (double) size.chatter() * apps.size(),
        () -> {
          Node sender = anyOf(apps);
          sender.send(anyOf(sender.isFar ? far : near), NOTHING);
        });
  }

  static void both(Runnable first, Runnable second) {
    first.run();
    second.run();
  }

  /** It does the action when it has been run so many times. */
  static Runnable afterAll(int count, Runnable action) {
    int[] left = {count};
    return () -> {
      if (--left[0] == 0) {
        action.run();
      }
    };
  }

  /** The processes that never restart. From now on only the last one does. */
  List<Node> steadyApps() {
    restartOne = apps.get(apps.size() - 1)::restart;
    return apps.subList(0, apps.size() - 1);
  }

  Node start(String name) {
    return new Node(name);
  }

  List<Node> start(String name, int count) {
    return IntStream.range(0, count).mapToObj(i -> new Node(name + "-" + i)).toList();
  }

  Node anyOf(List<Node> group) {
    return group.get(random.nextInt(group.size()));
  }

  Node anyBut(List<Node> some, List<Node> group) {
    Node other = anyOf(group);
    return some.contains(other) ? anyBut(some, group) : other;
  }

  int anyKey() {
    return random.nextInt(size.keys());
  }

  long newKey() {
    return ++lastKey;
  }

  Node serverOf(int key) {
    return near.get(key % Math.min(SERVERS, near.size()));
  }

  long micros() {
    return tick * MICROS_PER_TICK;
  }

  void after(double millis, Runnable action) {
    long due = tick + Math.max(1, (long) (millis * TICKS_PER_MILLI));
    agenda.computeIfAbsent(due, first -> new ArrayList<>()).add(action);
  }

  /** At the size's rate. */
  void repeat(Runnable action) {
    repeat(size.rate(), action);
  }

  void repeat(double perSecond, Runnable action) {
    double perTick = perSecond * MICROS_PER_TICK / 1e6;
    after(
        0,
        () -> {
          for (long i = (long) (perTick * (tick - 1)); i < (long) (perTick * tick); i++) {
            action.run();
          }
          repeat(perSecond, action);
        });
  }

  void run(long millis) {
    for (long end = tick + millis * TICKS_PER_MILLI; tick < end; ) {
      List<Runnable> due = agenda.remove(++tick);
      if (due != null) {
        due.forEach(Runnable::run);
      }
    }
  }

  /** Nothing further happens, and every process closes its probe. */
  void stop() {
    agenda.clear();
    nodes.forEach(node -> node.probe().close());
  }
}
