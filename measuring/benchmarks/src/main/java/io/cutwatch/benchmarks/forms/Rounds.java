package io.cutwatch.benchmarks.forms;

import static io.cutwatch.benchmarks.forms.Service.NOTHING;
import static io.cutwatch.benchmarks.forms.Service.both;

import io.cutwatch.benchmarks.forms.Service.Node;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Programs in which all processes go through a barrier again and again. */
final class Rounds {
  private Rounds() {}

  /** A round changes something on each process, so there are fewer of them among more processes. */
  private static void repeatRounds(Service service, Runnable round) {
    service.repeat(Math.max(2, 3.0 * service.size.rate() / service.apps.size()), round);
  }

  /** A backup waits for all writers, freezes the system, and lets them go on. */
  static void freezes(Service service) {
    freeze(service, service::newKey);
  }

  static void freezesOfAll(Service service) {
    freeze(service, () -> "all");
  }

  private static void freeze(Service service, Supplier<Object> key) {
    Node backup = service.start("backup");
    Set<Node> stopped = new HashSet<>();
    boolean[] freezing = {false};
    service.repeat(
        () -> {
          Node writer = service.anyOf(service.apps);
          if (!stopped.contains(writer)) {
            writer.hold("writing", service.anyKey(), 1, NOTHING);
          }
        });
    Runnable thaw =
        () ->
            backup.callAll(
                service.apps,
                (writer, answer) -> both(() -> stopped.remove(writer), answer),
                () -> freezing[0] = false);
    service.repeat(
        4,
        () -> {
          if (!freezing[0]) {
            freezing[0] = true;
            backup.callAll(
                service.apps,
                (writer, answer) -> both(() -> stopped.add(writer), () -> service.after(3, answer)),
                () -> backup.use("frozen", key.get(), thaw));
          }
        });
  }

  /** A table gets its next version once all servers have the last. */
  static void schemaChanges(Service service) {
    long[] versions = new long[Math.min(20, service.size.keys())];
    var changing = new BitSet();
    repeatRounds(
        service,
        () -> {
          int table = service.random.nextInt(versions.length);
          if (!changing.get(table)) {
            changing.set(table);
            long version = ++versions[table];
            BiConsumer<Node, Runnable> apply =
                (server, answer) ->
                    service.after(
                        service.random.nextDouble(50),
                        () -> both(() -> server.setGauge("version", table, version), answer));
            service.serverOf(0).callAll(service.apps, apply, () -> changing.clear(table));
          }
        });
  }

  /** All stop serving before any takes the next epoch. */
  static void epochs(Service service) {
    Node master = service.start("master");
    long epoch = service.newKey();
    var round =
        new Runnable() {
          long next = epoch;

          @Override
          public void run() {
            long now = next++;
            BiConsumer<Node, Runnable> serve =
                (server, answer) -> {
                  server.setGauge("epoch", now);
                  server.set("serving", true);
                  service.after(
                      1e3 * service.apps.size() / service.size.rate(),
                      () -> both(() -> server.set("serving", false), answer));
                };
            master.callAll(service.apps, serve, this);
          }
        };
    round.run();
  }

  /** A new leader takes the next term. The old one steps down only when it hears of that. */
  static void elections(Service service, int replicas) {
    List<Node> all = service.apps;
    var electing = new BitSet();
    service.repeat(
        Math.max(2.0, (double) service.size.rate() / replicas),
        () -> {
          int shard = service.anyKey();
          if (electing.get(shard)) {
            return;
          }
          electing.set(shard);
          long term = service.newKey();
          List<Node> others = new ArrayList<>();
          IntStream.range(0, replicas).forEach(i -> others.add(all.get((shard + i) % all.size())));
          Node leader = others.remove(service.random.nextInt(replicas));
          leader.setGauge("term", shard, term);
          leader.set("leader", shard, true);
          leader.callAll(
              others,
              (follower, answer) -> {
                follower.set("leader", shard, false);
                follower.setGauge("term", shard, term);
                answer.run();
              },
              () -> electing.clear(shard));
        });
  }

  /** All but one wait for a new key. The last begins to only once another has stopped. */
  static void meetings(Service service) {
    repeatRounds(
        service,
        () -> {
          long key = service.newKey();
          Node last = service.anyOf(service.apps);
          Node teller = service.anyBut(List.of(last), service.apps);
          Runnable tell = () -> teller.send(last, () -> last.use("waiting", key, NOTHING));
          service.apps.stream()
              .filter(each -> each != last)
              .forEach(each -> each.hold("waiting", key, 5, each == teller ? tell : NOTHING));
        });
  }
}
