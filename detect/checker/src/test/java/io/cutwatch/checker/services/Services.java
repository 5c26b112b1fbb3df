package io.cutwatch.checker.services;

import io.cutwatch.checker.services.Service.Node;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Correct programs, each with the watch that its author would write. Rates are for a second. */
final class Services {
  private Services() {}

  /** Five times a second, one process of each group has a new key at once. */
  static void plantOverlaps(Service service, String flag, List<Node> some, List<Node> others) {
    service.watch(flag + "[$k]@$a AND " + flag + "[$k]@$b");
    service.repeat(
        5,
        () -> {
          Node one = service.anyOf(some);
          long key = service.newKey();
          service.planted++;
          one.hold(flag, key, () -> {});
          service.anyBut(one, others).hold(flag, key, () -> {});
        });
  }

  /**
   * A written file is announced by way of another producer, a topic that lags, and a consumer.
   *
   * @param pauseMillis each hop waits up to so long before it passes the news on
   */
  static void laggingTopic(
      Service service,
      List<Node> producers,
      List<Node> consumers,
      int files,
      int lagMillis,
      int pauseMillis) {
    service.watch("writing[$k]@$a AND reading[$k]@$b");
    service.repeat(
        files,
        () -> {
          long file = service.newKey();
          Node writer = service.anyOf(producers);
          Node publisher = service.anyOf(producers);
          Node consumer = service.anyOf(consumers);
          Node reader = service.anyOf(consumers);
          Runnable read =
              paused(service, pauseMillis, () -> reader.hold("reading", file, () -> {}));
          Runnable consume = paused(service, pauseMillis, () -> consumer.send(reader, read));
          Runnable publish =
              paused(service, pauseMillis, () -> publisher.send(consumer, lagMillis, consume));
          writer.hold("writing", file, () -> writer.send(publisher, publish));
        });
  }

  private static Runnable paused(Service service, int mostMillis, Runnable action) {
    return mostMillis == 0
        ? action
        : () -> service.after(service.random.nextDouble(mostMillis), action);
  }

  /** Stores that never talk accept rising versions under rising tokens. */
  static void fencedStores(Service service, List<Node> stores, int keys, int writes) {
    service.watch("accepted[$k,$x,$i]@$a AND accepted[$k,$y,$j]@$b AND $x < $y AND $i > $j");
    long[] tokens = new long[keys];
    service.repeat(
        writes,
        () -> {
          int key = service.random.nextInt(keys);
          tokens[key] += service.random.nextInt(5) == 0 ? 1 : 0;
          stores
              .get((int) ((key + tokens[key]) % stores.size()))
              .set("accepted", key + "," + tokens[key] + "," + service.newKey(), true);
        });
  }

  /** A backup waits for all writers, freezes the system, and lets them go on. */
  static void freezes(Service service, List<Node> writers, int writes, int freezes, String clause) {
    service.watch("writing[$k]@$a AND frozen[$s]@$b" + clause);
    Node backup = service.start("backup", 1).get(0);
    Set<Node> stopped = new HashSet<>();
    service.repeat(
        writes,
        () -> {
          Node writer = service.anyOf(writers);
          if (!stopped.contains(writer)) {
            writer.hold("writing", service.newKey(), () -> {});
          }
        });
    Runnable thaw = () -> writers.forEach(each -> backup.send(each, () -> stopped.remove(each)));
    service.repeat(
        freezes,
        () -> {
          stopped.addAll(writers);
          Runnable ack = afterAll(writers, () -> backup.hold("frozen", service.newKey(), thaw));
          service.after(3, () -> writers.forEach(each -> each.send(backup, ack)));
        });
  }

  private static Runnable afterAll(List<Node> group, Runnable action) {
    int[] left = {group.size()};
    return () -> {
      if (--left[0] == 0) {
        action.run();
      }
    };
  }

  /** A table gets its next version once all servers have the last. */
  static void schemaChanges(
      Service service, List<Node> servers, int tables, int steps, int pauseMillis, String clause) {
    service.watch("version[$t]@$a > version[$t]@$b + 1" + clause);
    Node owner = servers.get(0);
    long[] versions = new long[tables];
    Set<Integer> changing = new HashSet<>();
    service.repeat(
        steps,
        () -> {
          int table = service.random.nextInt(tables);
          if (changing.add(table)) {
            long version = ++versions[table];
            Runnable ack = afterAll(servers, () -> changing.remove(table));
            for (Node server : servers) {
              Runnable apply =
                  () -> {
                    server.setGauge("version", table, version);
                    server.send(owner, ack);
                  };
              owner.send(
                  server, service.random.nextDouble(50), paused(service, pauseMillis, apply));
            }
          }
        });
  }

  /** Each transaction locks two rows in their order, so none waits for another in a circle. */
  static void transactions(Service service, List<Node> clients, int rows, int perSecond) {
    service.watch("holds[$x]@$a AND waits[$y]@$a AND holds[$y]@$b AND waits[$x]@$b AND $x != $y");
    List<Node> servers = service.start("rows", 4);
    Set<Object> busy = new HashSet<>();
    service.repeat(
        perSecond,
        () -> {
          int low = service.random.nextInt(rows - 1);
          int high = service.random.nextInt(low + 1, rows);
          Node client = service.anyOf(clients);
          if (busy.contains(client) || busy.contains(low) || busy.contains(high)) {
            return;
          }
          busy.addAll(List.of(client, low, high));
          Runnable commit =
              () -> {
                for (int row : new int[] {high, low}) {
                  client.set("holds", row, false);
                  client.send(servers.get(row % servers.size()), () -> busy.remove(row));
                }
                busy.remove(client);
              };
          lock(
              client,
              servers,
              low,
              () -> lock(client, servers, high, () -> service.after(1, commit)));
        });
  }

  private static void lock(Node client, List<Node> servers, int row, Runnable then) {
    Node server = servers.get(row % servers.size());
    client.set("waits", row, true);
    Runnable granted =
        () -> {
          client.set("waits", row, false);
          client.set("holds", row, true);
          then.run();
        };
    client.send(server, () -> server.send(client, granted));
  }

  /** Partitions pass from worker to worker by way of a driver, and have no owner for a moment. */
  static void partitions(Service service, int workers, int keys, int moves, String clause) {
    List<Node> all = service.start("worker", workers);
    Node driver = service.start("driver", 1).get(0);
    service.watch("wanted[$k]@driver-0 AND ALL NOT owns[$k]@worker-*" + clause);
    service.fixRoster();
    all.forEach(each -> each.set("owns", "none", false));
    service.chatter(all, 20);
    Node[] owners = new Node[keys];
    IntConsumer assign =
        key -> {
          Node next = service.anyOf(all);
          driver.send(
              next,
              () -> {
                next.set("owns", key, true);
                owners[key] = next;
              });
        };
    for (int key : IntStream.range(0, keys).toArray()) {
      service.after(
          service.random.nextInt(500),
          () -> {
            driver.set("wanted", key, true);
            assign.accept(key);
          });
    }
    service.repeat(
        moves,
        () -> {
          int key = service.random.nextInt(keys);
          Node last = owners[key];
          if (last != null) {
            owners[key] = null;
            last.set("owns", key, false);
            last.send(driver, () -> assign.accept(key));
          }
        });
  }

  /** All permits of a pool are out, and each goes back to it and on to another process. */
  static void fullPool(Service service, List<Node> clients, int permits, int turns, String count) {
    service.watch("AT LEAST " + (permits + 1) + count + " permit[$k]@*");
    Node pool = service.start("pool", 1).get(0);
    Set<Node> busy = new HashSet<>();
    var grant =
        new Runnable() {
          @Override
          public void run() {
            Node client = service.anyOf(clients);
            if (!busy.add(client)) {
              run();
              return;
            }
            Runnable release =
                () -> {
                  client.set("permit", "db", false);
                  busy.remove(client);
                  client.send(pool, this);
                };
            pool.send(
                client,
                () -> {
                  client.set("permit", "db", true);
                  service.after(service.random.nextExponential() * 1e3 * permits / turns, release);
                });
          }
        };
    IntStream.range(0, permits).forEach(permit -> service.after(permit, grant));
  }

  /** A process hangs with all the locks. They expire and pass on, so each later holder matches. */
  static void hungHolder(Service service, List<Node> clients, int keys, int turns) {
    service.watch("lock[$k]@$a AND lock[$k]@$b WHILE ALIVE");
    Node hung = service.start("hung", 1).get(0);
    List<Node> servers = service.start("locks", 20);
    Set<Integer> taken = new HashSet<>();
    IntStream.range(0, keys).forEach(key -> hung.set("lock", key, true));
    service.repeat(
        turns,
        () -> {
          int key = service.random.nextInt(keys);
          Node client = service.anyOf(clients);
          Node server = servers.get(key % servers.size());
          Runnable release = () -> client.send(server, () -> taken.remove(key));
          if (taken.add(key)) {
            client.send(server, () -> server.send(client, () -> client.hold("lock", key, release)));
          }
        });
  }
}
