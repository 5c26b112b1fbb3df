package io.cutwatch.checker.services;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Findings;
import io.cutwatch.checker.MemoryPageFile;
import io.cutwatch.checker.base.Base;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Pieces;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Processes that act and talk in simulated time, and a checker that follows them live. */
final class Service implements Findings {
  private static final int TICKS_PER_MILLI = 5;
  private static final int MICROS_PER_TICK = 1_000 / TICKS_PER_MILLI;

  final SplittableRandom random = new SplittableRandom(1);
  final List<Detection> detections = new ArrayList<>();
  final Checker checker;

  /** How many matches the service has made on purpose. */
  int planted;

  /** How many flags and gauges it has set. */
  long changes;

  /** The most effort that one step has taken. */
  long longestStep;

  int millisPerPage = 20;

  private final List<Node> nodes = new ArrayList<>();
  private final Map<Long, List<Runnable>> agenda = new HashMap<>();
  private boolean sighted;
  private long tick;
  private long lastKey = 1_000_000_000;

  /** One process. */
  final class Node {
    private final ScriptedProbe history;
    private final String name;
    private int shipped;

    private Node(String name) {
      this.name = name;
      history = ScriptedProbe.openLive("run", name, "host", nodes.size() + 1, StampKind.DIRECT, 0);
      nodes.add(this);
      // Before a first event, its messages would carry no news, and leave no record.
      history.probe().flag("started").set(true);
    }

    private Probe probe() {
      history.setWall(tick * MICROS_PER_TICK);
      return history.probe();
    }

    void set(String flag, Object key, boolean up) {
      changes++;
      probe().keyedFlag(flag).set(key.toString(), up);
    }

    void setGauge(String gauge, long key, long value) {
      changes++;
      probe().keyedGauge(gauge).set(key, value);
    }

    /** Holds it for a millisecond, and then goes on. */
    void hold(String flag, long key, Runnable then) {
      set(flag, key, true);
      after(
          1,
          () -> {
            set(flag, key, false);
            then.run();
          });
    }

    void send(Node to, Runnable onReceipt) {
      send(to, random.nextDouble(0.2, 0.8), onReceipt);
    }

    void send(Node to, double millis, Runnable onReceipt) {
      byte[] stamp = probe().stamp();
      after(
          millis,
          () -> {
            to.probe().accept(stamp);
            onReceipt.run();
          });
    }
  }

  Service(long memoryBytes) {
    checker =
        Checker.at(
            Base.START,
            new Checker.Resources(
                (history, offset, into, length) ->
                    nodes.get((int) history - 1).history.read((int) offset, into, 0, length),
                new MemoryPageFile(),
                memoryBytes),
            this);
  }

  void watch(String condition) {
    checker.addWatch(new WatchSpec(condition, condition, null));
  }

  List<Node> start(String name, int count) {
    return IntStream.range(0, count).mapToObj(i -> new Node(name + "-" + i)).toList();
  }

  /** The processes that have started are the roster, and are seen alive with each page. */
  void fixRoster() {
    sighted = true;
    List<String> names = nodes.stream().map(node -> node.name).toList();
    checker.factsChanged(new RunFacts(1, names, false, List.of(), List.of(), List.of()));
  }

  /** Nothing further happens, and every process closes its probe. */
  void stop() {
    agenda.clear();
    nodes.forEach(node -> node.probe().close());
  }

  Node anyOf(List<Node> group) {
    return group.get(random.nextInt(group.size()));
  }

  Node anyBut(Node one, List<Node> group) {
    Node other = anyOf(group);
    return other == one ? anyBut(one, group) : other;
  }

  long newKey() {
    return ++lastKey;
  }

  void after(double millis, Runnable action) {
    long due = tick + Math.max(1, (long) (millis * TICKS_PER_MILLI));
    agenda.computeIfAbsent(due, first -> new ArrayList<>()).add(action);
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

  /** Each member sends so many messages a second to random others. */
  void chatter(List<Node> group, int perSecond) {
    repeat((double) perSecond * group.size(), () -> anyOf(group).send(anyOf(group), () -> {}));
  }

  /** Returns the checker's effort for each change of this time. */
  double play(long millis) {
    long effortBefore = checker.effort();
    long changesBefore = changes;
    for (long end = tick + millis * TICKS_PER_MILLI; tick < end; ) {
      List<Runnable> due = agenda.remove(++tick);
      if (due != null) {
        due.forEach(Runnable::run);
      }
      if (tick % (millisPerPage * TICKS_PER_MILLI) == 0 || tick == end) {
        checker.offer(nextPage());
        catchUp();
      }
    }
    return (double) (checker.effort() - effortBefore) / (changes - changesBefore);
  }

  private Pieces nextPage() {
    int count = nodes.size();
    var page =
        new Pieces(
            count,
            new long[count],
            new long[count],
            new int[count],
            new int[count],
            new long[count],
            new byte[nodes.stream().mapToInt(n -> (int) n.history.length() - n.shipped).sum()]);
    for (int i = 0, at = 0; i < count; at += page.lengths()[i++]) {
      Node node = nodes.get(i);
      page.histories()[i] = node.history.id();
      page.offsets()[i] = node.shipped;
      page.starts()[i] = at;
      page.aliveMicros()[i] = sighted ? tick * MICROS_PER_TICK : 0;
      page.lengths()[i] = (int) node.history.length() - node.shipped;
      node.history.read(node.shipped, page.bytes(), at, page.lengths()[i]);
      node.shipped += page.lengths()[i];
    }
    return page;
  }

  private void catchUp() {
    boolean busy = true;
    for (int steps = 0; busy; steps++) {
      assertThat(steps).as("steps without going idle").isLessThan(100_000);
      long before = checker.effort();
      busy = checker.step(1_000L * MICROS_PER_TICK * tick);
      longestStep = Math.max(longestStep, checker.effort() - before);
    }
  }

  @Override
  public boolean hasRoom() {
    return true;
  }

  @Override
  public void detected(Detection detection) {
    detections.add(detection);
  }

  @Override
  public void concluded(Conclusion conclusion) {
    throw new AssertionError("the run never finishes");
  }
}
