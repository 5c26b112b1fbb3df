package io.cutwatch.api;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** Something in a {@link Status} that needs an operator, with what to do about it. */
public record Concern(Subject subject, Level level, String title, String advice) {
  private static final int MOST_NAMED = 3;

  /** What it is about. */
  public enum Subject {
    NODE,
    HOST,
    RUN
  }

  /** The most pressing come first. With the first two, a match may have gone unseen so far. */
  public enum Level {
    BAD,
    LATE,
    WARN
  }

  static List<Concern> allOf(Status status) {
    List<Concern> all = new ArrayList<>();
    addOfNodes(status.nodes(), all);
    addOfHosts(status.hosts(), all);
    for (Status.Run run : status.runs()) {
      Status.Behind behind = run.behind();
      if (behind != null) {
        String title = "Checking of " + run.name() + " is behind";
        all.add(new Concern(Subject.RUN, Level.LATE, title, behind.advice()));
      }
    }
    all.sort(Comparator.comparing(Concern::level));
    return all;
  }

  private static void addOfNodes(List<Status.Node> nodes, List<Concern> all) {
    List<String> down =
        nodes.stream().filter(node -> !node.up()).map(Status.Node::address).toList();
    if (!down.isEmpty()) {
      boolean hasMajority = isMajority(nodes, Status.Node::up);
      all.add(
          new Concern(
              Subject.NODE,
              hasMajority ? Level.WARN : Level.BAD,
              names(down) + " down",
              hasMajority
                  ? "The others carry on. Restart it, or take it out with `cutwatch cluster leave`."
                  : "Nothing is confirmed without a majority of the nodes. Restart them."));
    }
    // A problem, such as a full disk or a checker with no memory, may stop that node's work.
    boolean othersCarryOn = isMajority(nodes, node -> node.up() && node.problems().isEmpty());
    for (Status.Node node : nodes.stream().filter(Status.Node::up).toList()) {
      for (String problem : node.problems()) {
        all.add(
            new Concern(
                Subject.NODE,
                othersCarryOn ? Level.WARN : Level.LATE,
                node.address() + ": " + problem,
                "If this lasts, look at that node's log."));
      }
      long missing = node.missingCopies();
      if (missing > 0) {
        all.add(
            new Concern(
                Subject.NODE,
                Level.WARN,
                node.address() + " lacks " + missing + (missing == 1 ? " copy" : " copies"),
                "It is fetching them. Stop no other node until it is done."));
      }
    }
  }

  private static boolean isMajority(List<Status.Node> nodes, Predicate<Status.Node> test) {
    return 2 * nodes.stream().filter(test).count() > nodes.size();
  }

  private static void addOfHosts(List<Status.Host> hosts, List<Concern> all) {
    List<String> away =
        hosts.stream().filter(host -> !host.connected()).map(Status.Host::name).toList();
    if (!away.isEmpty()) {
      all.add(
          new Concern(
              Subject.HOST,
              Level.BAD,
              "No shipper on " + names(away),
              "Nothing from there is being checked, and its spools may overflow. If its shipper"
                  + " still runs, it is paused or cut off. Otherwise start `cutwatch ship` there."));
    }
    for (Status.Host host : hosts) {
      String problem = host.problem();
      if (host.connected() && problem != null) {
        all.add(new Concern(Subject.HOST, Level.BAD, "Shipping fails on " + host.name(), problem));
      }
    }
  }

  private static String names(List<String> all) {
    int more = all.size() - MOST_NAMED;
    return more <= 0
        ? String.join(", ", all)
        : String.join(", ", all.subList(0, MOST_NAMED)) + " and " + more + " more";
  }
}
