package io.cutwatch.benchmarks.forms;

import static io.cutwatch.benchmarks.forms.Service.NOTHING;
import static io.cutwatch.benchmarks.forms.Service.afterAll;

import io.cutwatch.benchmarks.forms.Service.Node;
import java.util.ArrayList;
import java.util.List;

/** Programs whose flags say what once happened, and so stay raised. */
final class Facts {
  private Facts() {}

  /** These probes neither make nor accept a stamp. */
  private static List<Node> silentProbes(Service service) {
    return service.start("facts", service.size.processes());
  }

  /** Stores accept rising versions under rising tokens. */
  static void fencedStores(Service service) {
    List<Node> stores = silentProbes(service);
    long[] tokens = new long[service.size.keys()];
    service.repeat(
        () -> {
          int key = service.anyKey();
          tokens[key] += service.random.nextInt(5) == 0 ? 1 : 0;
          stores
              .get((int) ((key + tokens[key]) % stores.size()))
              .set("accepted", key + "," + tokens[key] + "," + service.newKey(), true);
        });
  }

  /** One store notes the token of each key's last write. */
  static void oneStore(Service service) {
    Node store = service.start("store");
    long[] tokens = new long[service.size.keys()];
    service.repeat(
        () -> {
          int key = service.anyKey();
          String last = key + "," + tokens[key];
          String next = key + "," + ++tokens[key];
          store.set("writing", next, true);
          store.set("wrote", last, false);
          store.set("wrote", next, true);
          store.set("writing", next, false);
        });
  }

  static void payments(Service service) {
    service.repeat(() -> service.anyOf(service.apps).hold("settled", service.newKey(), 0, NOTHING));
  }

  /** Every replica commits every entry, each with its own delay. */
  static void log(Service service) {
    List<Node> replicas = silentProbes(service);
    service.repeat(
        3.0 * service.size.rate() / replicas.size(),
        () -> {
          String entry = service.newKey() + "," + service.random.nextInt(100);
          for (int i = 0; i < replicas.size(); i++) {
            Node replica = replicas.get(i);
            double delay = i % 10 + (i % 3 == 0 ? service.size.lagMillis() : 0);
            service.after(delay, () -> replica.set("committed", entry, true));
          }
        });
  }

  static void votes(Service service) {
    List<Node> voters = silentProbes(service);
    service.repeat(
        () -> {
          Node voter = service.anyOf(voters);
          String vote = service.newKey() + "," + service.random.nextInt(5);
          voter.set("voted", voter.name + "," + vote, true);
        });
  }

  /** A process takes back its last vote before it gives the next. */
  static void changedVotes(Service service) {
    int[] votes = new int[service.apps.size()];
    service.repeat(
        () -> {
          int voter = service.random.nextInt(votes.length);
          service.apps.get(voter).set("voted", votes[voter], false);
          votes[voter] = service.anyKey();
          service.apps.get(voter).set("voted", votes[voter], true);
        });
  }

  /** A coordinator commits once two of three participants have prepared. One in ten aborts. */
  static void commits(Service service) {
    List<Node> servers = service.steadyApps();
    service.repeat(
        service.size.rate() / 2.0,
        () -> {
          long id = service.newKey();
          List<Node> parties = new ArrayList<>();
          while (parties.size() < 4) {
            parties.add(service.anyBut(parties, servers));
          }
          Node coordinator = parties.remove(0);
          if (service.random.nextInt(10) == 0) {
            parties.forEach(party -> party.set("aborted", id, true));
            return;
          }
          Runnable answered = afterAll(2, () -> coordinator.set("committed", id, true));
          parties.forEach(
              party -> coordinator.call(party, () -> party.set("prepared", id, true), answered));
        });
  }
}
