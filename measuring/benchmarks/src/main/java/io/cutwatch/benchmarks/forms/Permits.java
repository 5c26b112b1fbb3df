package io.cutwatch.benchmarks.forms;

import static io.cutwatch.benchmarks.forms.Service.both;

import io.cutwatch.benchmarks.forms.Service.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Semaphores whose permits are all out. Each goes back to its server, and on to another client. */
final class Permits {
  /** What a client does with a permit, before it gives that back. */
  private interface Use {
    void take(Node client, double millis, Runnable release);
  }

  private Permits() {}

  /** With {@code oneEach}, no client has two at once. */
  private static void circulate(
      Service service, Node server, int permits, double rate, boolean oneEach, Use use) {
    List<Node> busy = new ArrayList<>();
    var grant =
        new Runnable() {
          @Override
          public void run() {
            Node client = service.anyBut(oneEach ? busy : List.of(), service.apps);
            double millis = service.random.nextExponential() * 1e3 * permits / rate;
            Runnable release =
                () -> both(() -> busy.remove(client), () -> client.send(server, this));
            busy.add(client);
            server.send(client, () -> use.take(client, millis, release));
          }
        };
    IntStream.range(0, permits).forEach(permit -> service.after(permit, grant));
  }

  static void pool(Service service, int permits, boolean oneEach) {
    circulate(
        service,
        service.start("pool"),
        permits,
        service.size.rate(),
        oneEach,
        (client, millis, release) -> client.hold("permit", "db", millis, release));
  }

  /** Permits with no server: each goes to its next holder by way of any third process. */
  static void passedOn(Service service, int permits) {
    IntStream.range(0, permits)
        .forEach(permit -> passOn(service, service.anyOf(service.apps), permits));
  }

  private static void passOn(Service service, Node holder, int permits) {
    Node relay = service.anyOf(service.apps);
    Node next = service.anyOf(service.apps);
    holder.hold(
        "permit",
        "db",
        service.random.nextExponential() * 1e3 * permits / service.size.rate(),
        () -> holder.send(relay, () -> relay.send(next, () -> passOn(service, next, permits))));
  }

  static void poolForEachKey(Service service, int permits) {
    int keys = service.size.keys();
    for (int key : IntStream.range(0, keys).toArray()) {
      circulate(
          service,
          service.serverOf(key),
          permits,
          (double) service.size.rate() / keys,
          true,
          (client, millis, release) -> client.hold("permit", key, millis, release));
    }
  }

  /** One limit for the requests of all keys. */
  static void admissions(Service service, int permits) {
    circulate(
        service,
        service.serverOf(0),
        permits,
        service.size.rate(),
        false,
        (client, millis, release) -> client.hold("permit", service.anyKey(), millis, release));
  }

  /** Once all are up, a driver has so many of them down at a time. */
  static void maintenance(Service service, int permits) {
    Node driver = service.start("driver");
    boolean[] restartIsDue = {false};
    service.restartOne = () -> restartIsDue[0] = true;
    Use use =
        (client, millis, release) -> {
          if (restartIsDue[0]) {
            restartIsDue[0] = false;
            client.restart();
          }
          client.set("up", false);
          service.after(millis, () -> both(() -> client.set("up", true), release));
        };
    driver.callAll(
        service.apps,
        (app, answer) -> both(() -> app.set("up", true), answer),
        () -> {
          driver.set("testing", true);
          circulate(service, driver, permits, service.size.rate(), true, use);
        });
  }
}
