package io.cutwatch.benchmarks.forms;

import static io.cutwatch.benchmarks.forms.Service.both;

import io.cutwatch.benchmarks.forms.Service.Node;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Programs in which something must always be somewhere. */
final class Placements {
  private Placements() {}

  /** Partitions pass from worker to worker by way of a driver, and have no owner for a moment. */
  static void partitions(Service service, boolean hasStandby) {
    partitions(service, hasStandby, Integer::toString);
  }

  /** The same, where a key has a topic and a number, and the driver is in a phase. */
  static void topics(Service service) {
    partitions(service, false, key -> "topic-" + key % 10 + "," + key / 10);
    service.nodes.get(service.nodes.size() - 1).set("phase", "steady", true);
  }

  private static void partitions(Service service, boolean hasStandby, IntFunction<String> name) {
    Node driver = service.start("driver");
    Node[] owners = new Node[service.size.keys()];
    Node[] standbys = new Node[owners.length];
    IntConsumer assign =
        key -> {
          Node next = service.anyBut(Arrays.asList(standbys[key]), service.apps);
          driver.send(
              next,
              () -> both(() -> next.set("owns", name.apply(key), true), () -> owners[key] = next));
        };
    forEachKey(
        service,
        key -> {
          driver.set("wanted", name.apply(key), true);
          if (hasStandby) {
            standbys[key] = service.anyOf(service.apps);
            standbys[key].set("owns", name.apply(key), true);
          }
          assign.accept(key);
        });
    service.restartOne =
        () -> {
          Node worker = service.anyOf(service.apps);
          worker.restart();
          for (int key : IntStream.range(0, owners.length).toArray()) {
            if (owners[key] == worker) {
              owners[key] = null;
              worker.send(driver, () -> assign.accept(key));
            } else if (standbys[key] == worker) {
              service.after(100, () -> worker.set("owns", name.apply(key), true));
            }
          }
        };
    service.repeat(
        () -> {
          int key = service.anyKey();
          Node last = owners[key];
          if (last != null) {
            owners[key] = null;
            last.set("owns", name.apply(key), false);
            last.send(driver, () -> assign.accept(key));
          }
        });
  }

  /** A driver has a new copy made before it has an old one dropped. */
  static void replicas(Service service, int copies) {
    Node driver = service.start("driver");
    List<Node> workers = service.steadyApps();
    var movable = new TreeMap<Integer, List<Node>>();
    forEachKey(
        service,
        key -> {
          List<Node> holders = new ArrayList<>();
          while (holders.size() < copies) {
            holders.add(service.anyBut(holders, workers));
          }
          driver.callAll(
              holders,
              (holder, answer) -> both(() -> holder.set("owns", key, true), answer),
              () -> both(() -> driver.set("wanted", key, true), () -> movable.put(key, holders)));
        });
    service.repeat(
        () -> {
          int key = service.anyKey();
          List<Node> holders = movable.remove(key);
          if (holders != null) {
            Node next = service.anyBut(holders, workers);
            Node last = holders.set(service.random.nextInt(copies), next);
            Runnable drop = () -> last.set("owns", key, false);
            driver.call(
                next,
                () -> next.set("owns", key, true),
                () -> driver.call(last, drop, () -> movable.put(key, holders)));
          }
        });
  }

  /** Within the first half second. */
  private static void forEachKey(Service service, IntConsumer action) {
    IntStream.range(0, service.size.keys())
        .forEach(key -> service.after(service.random.nextInt(500), () -> action.accept(key)));
  }

  /** Workers mostly wait. But one always works, and wakes another before it waits too. */
  static void relay(Service service) {
    List<Node> working = new ArrayList<>(service.apps.subList(0, 1));
    service.restartOne = () -> service.anyBut(working, service.apps).restart();
    service.apps.forEach(worker -> worker.set("waiting", !working.contains(worker)));
    service.repeat(
        () -> {
          Node worker = service.anyBut(working, service.apps);
          if (working.size() > 1 || service.random.nextBoolean()) {
            worker.set("waiting", false);
            worker.set("waiting", true);
            return;
          }
          working.add(worker);
          working
              .get(0)
              .call(
                  worker,
                  () -> worker.set("waiting", false),
                  () -> working.remove(0).set("waiting", true));
        });
  }
}
