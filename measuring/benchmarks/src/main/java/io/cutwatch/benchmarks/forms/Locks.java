package io.cutwatch.benchmarks.forms;

import static io.cutwatch.benchmarks.forms.Service.NOTHING;
import static io.cutwatch.benchmarks.forms.Service.both;

import io.cutwatch.benchmarks.forms.Service.Node;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Programs in which one process at a time has a key, or else many readers. */
final class Locks {
  /** What a client does with a key, before it lets go. */
  private interface Turn {
    void take(Node client, int key, Runnable release);
  }

  private Locks() {}

  /** Request, grant and release go through the key's server. */
  private static void serve(Service service, Turn turn) {
    var taken = new BitSet();
    service.repeat(
        () -> {
          int key = service.anyKey();
          Node client = service.anyOf(service.apps);
          Node server = service.serverOf(key);
          Runnable release = () -> client.send(server, () -> taken.clear(key));
          if (!taken.get(key)) {
            taken.set(key);
            client.call(server, NOTHING, () -> turn.take(client, key, release));
          }
        });
  }

  static void served(Service service) {
    serve(service, (client, key, release) -> client.use("lock", key, release));
  }

  static void held(Service service) {
    serve(service, (client, key, release) -> client.hold("lock", key, 1, release));
  }

  /** A process hangs with all the locks. They expire and pass on, so each later holder matches. */
  static void hung(Service service) {
    Node hung = service.start("hung");
    IntStream.range(0, service.size.keys()).forEach(key -> hung.set("lock", key, true));
    served(service);
  }

  /** A flag that has nothing to do with the locks goes up and down. */
  static void gated(Service service) {
    Node gate = service.start("gate");
    service.repeat(100, () -> gate.set("open", service.random.nextBoolean()));
    served(service);
  }

  /** Only the clock orders the holders. */
  static void leased(Service service) {
    var taken = new BitSet();
    service.repeat(
        () -> {
          int key = service.anyKey();
          if (!taken.get(key)) {
            taken.set(key);
            Runnable expire = () -> service.after(1, () -> taken.clear(key));
            service.anyOf(service.apps).use("lock", key, expire);
          }
        });
  }

  /** A holder has the time left of its lease in a gauge. */
  static void timed(Service service) {
    serve(
        service,
        (client, key, release) -> {
          client.setGauge("lease", key, 10);
          client.use("lock", key, () -> both(() -> client.setGauge("lease", key, 0), release));
        });
  }

  /** A registry notes each lock before its holder uses it. */
  static void registered(Service service) {
    Node registry = service.start("registry");
    serve(
        service,
        (client, key, release) -> {
          Runnable drop =
              () -> client.call(registry, () -> registry.set("granted", key, false), release);
          client.call(
              registry,
              () -> registry.set("granted", key, true),
              () -> client.use("lock", key, drop));
        });
  }

  /** Each holder writes under the key's next token. */
  static void fenced(Service service) {
    serve(
        service,
        (client, key, release) -> {
          String token = key + "," + service.newKey();
          client.use("writing", token, () -> both(() -> client.set("wrote", token, true), release));
        });
  }

  /** One leader hands over to the next. */
  static void leaders(Service service, int candidates) {
    lead(service, service.apps.subList(0, candidates), service.apps.get(0));
  }

  private static void lead(Service service, List<Node> candidates, Node leader) {
    Node next = service.anyBut(List.of(leader), candidates);
    leader.set("leader", true);
    service.after(
        1e3 / service.size.rate(),
        () -> {
          leader.set("leader", false);
          leader.send(next, () -> lead(service, candidates, next));
        });
  }

  /** One request in ten is a write, which waits for all readers. The mode is the flag. */
  static void shared(Service service) {
    share(
        service,
        (client, key, release) -> client.hold("read", key, 5, release),
        (client, key, release) -> client.use("write", key, release));
  }

  /** The same, with the mode as a part of the key. */
  static void sharedByMode(Service service) {
    share(
        service,
        (client, key, release) -> client.hold("lock", key + ",read", 5, release),
        (client, key, release) -> client.use("lock", key + ",write", release));
  }

  private static void share(Service service, Turn read, Turn write) {
    int[] readers = new int[service.size.keys()];
    Runnable[] writers = new Runnable[readers.length];
    service.repeat(
        () -> {
          int key = service.anyKey();
          Node client = service.anyOf(service.apps);
          Node server = service.serverOf(key);
          Runnable leave =
              () -> {
                if (--readers[key] == 0 && writers[key] != null) {
                  writers[key].run();
                }
              };
          if (writers[key] != null) {
            return;
          }
          readers[key]++;
          if (service.random.nextInt(10) == 0) {
            Runnable release = () -> client.send(server, () -> writers[key] = null);
            writers[key] = () -> server.send(client, () -> write.take(client, key, release));
            client.send(server, leave);
          } else {
            Runnable release = () -> client.send(server, leave);
            client.call(server, NOTHING, () -> read.take(client, key, release));
          }
        });
  }

  /** Each transaction locks two rows in their order, so none waits for another in a circle. */
  static void transactions(Service service, IntFunction<Node> serverOf) {
    Set<Object> busy = new HashSet<>();
    service.repeat(
        () -> {
          int low = service.random.nextInt(service.size.keys() - 1);
          int high = service.random.nextInt(low + 1, service.size.keys());
          Node client = service.anyOf(service.apps);
          if (busy.contains(client) || busy.contains(low) || busy.contains(high)) {
            return;
          }
          busy.addAll(List.of(client, low, high));
          Runnable commit =
              () -> {
                for (int row : new int[] {high, low}) {
                  client.set("holds", row, false);
                  client.send(serverOf.apply(row), () -> busy.remove(row));
                }
                busy.remove(client);
              };
          Runnable work = () -> service.after(1, commit);
          lockRow(client, serverOf, low, () -> lockRow(client, serverOf, high, work));
        });
  }

  private static void lockRow(Node client, IntFunction<Node> serverOf, int row, Runnable then) {
    client.set("waits", row, true);
    client.call(
        serverOf.apply(row),
        NOTHING,
        () -> {
          client.set("waits", row, false);
          client.set("holds", row, true);
          then.run();
        });
  }

  /** A written file is announced by way of another producer, a topic, and a consumer. */
  static void files(Service service) {
    service.repeat(
        () -> {
          long file = service.newKey();
          Node writer = service.anyOf(service.near);
          Node publisher = service.anyOf(service.near);
          Node consumer = service.anyOf(service.far);
          Node reader = service.anyOf(service.far);
          Runnable consume = () -> consumer.send(reader, () -> reader.use("read", file, NOTHING));
          Runnable publish = () -> publisher.send(consumer, consume);
          writer.use("write", file, () -> writer.send(publisher, publish));
        });
  }

  /** A database has each cached copy of a value dropped before it stores the next. */
  static void caches(Service service) {
    Node db = service.start("db");
    var busy = new BitSet();
    long[] versions = new long[service.size.keys()];
    List<List<Node>> copies =
        IntStream.range(0, versions.length).<List<Node>>mapToObj(k -> new ArrayList<>()).toList();
    service.repeat(
        () -> {
          int key = service.anyKey();
          Node client = service.anyOf(service.apps);
          List<Node> holders = copies.get(key);
          String value = key + "," + versions[key];
          if (busy.get(key) || holders.contains(client)) {
            return;
          }
          busy.set(key);
          if (holders.size() < 4) {
            holders.add(client);
            db.call(client, () -> client.set("cached", value, true), () -> busy.clear(key));
            return;
          }
          db.callAll(
              holders,
              (holder, answer) -> both(() -> holder.set("cached", value, false), answer),
              () -> {
                db.set("stored", value, false);
                db.set("stored", key + "," + ++versions[key], true);
                holders.clear();
                busy.clear(key);
              });
        });
  }
}
