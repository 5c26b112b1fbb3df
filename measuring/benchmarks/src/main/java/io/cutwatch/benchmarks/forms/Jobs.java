package io.cutwatch.benchmarks.forms;

import io.cutwatch.benchmarks.forms.Service.Node;
import java.util.List;

/** Programs for watches with ONCE, whose steps are marks with keys that never repeat. */
final class Jobs {
  private static final double MEAN_JOB_MILLIS = 200;

  private Jobs() {}

  private static void mark(Node process, String flag, Object key) {
    process.set(flag, key, true);
    process.set(flag, key, false);
  }

  /** An order is shipped once billing has answered that it is paid. */
  static void orders(Service service) {
    Node billing = service.start("billing");
    mark(billing, "refunded", "none");
    service.repeat(
        service.size.rate() / 2.0,
        () -> {
          long order = service.newKey();
          Node depot = service.anyOf(service.apps);
          depot.call(
              billing, () -> mark(billing, "paid", order), () -> mark(depot, "shipping", order));
        });
  }

  /** Each job ends where it began, or else on any process. */
  static void jobs(Service service, boolean moves) {
    service.repeat(
        service.size.rate() / 2.0,
        () -> {
          long job = service.newKey();
          Node starter = service.anyOf(service.apps);
          Node finisher = moves ? service.anyOf(service.apps) : starter;
          mark(starter, "started", job);
          service.after(
              MEAN_JOB_MILLIS * service.random.nextExponential(),
              () -> mark(finisher, "finished", job));
        });
  }

  /** Writers raise the versions of keys, and replicas serve only the latest. */
  static void reads(Service service) {
    long[] versions = new long[service.size.keys()];
    service.repeat(
        () -> {
          int key = service.anyKey();
          boolean writes = service.random.nextInt(4) == 0;
          Node process = service.anyOf(service.apps);
          if (writes) {
            String version = key + "," + ++versions[key];
            service.after(1, () -> mark(process, "acked", version));
          } else {
            mark(process, "serving", key + "," + versions[key]);
          }
        });
  }

  /** Every process votes once in each term. */
  static void ballots(Service service) {
    List<Node> voters = service.apps;
    service.repeat(
        (double) service.size.rate() / voters.size(),
        () -> {
          long term = service.newKey();
          voters.forEach(voter -> mark(voter, "voted", term + "," + service.random.nextInt(5)));
        });
  }
}
