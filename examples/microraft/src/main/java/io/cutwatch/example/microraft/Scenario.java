package io.cutwatch.example.microraft;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Starts five members, pauses the leader, then cuts off its successor. It has no probe itself. */
public final class Scenario {
  static final List<String> NAMES = List.of("raft-1", "raft-2", "raft-3", "raft-4", "raft-5");
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final List<MemberProcess> members = new ArrayList<>();

  private Scenario() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    run(Map.of());
  }

  /**
   * @param environment variables for the members, besides this process's own
   */
  static void run(Map<String, String> environment) throws IOException, InterruptedException {
    Scenario scenario = new Scenario();
    try {
      scenario.start(environment);
      scenario.pauseLeader();
      scenario.cutOffLeader();
      awaitLeader(scenario.members);
    } finally {
      for (MemberProcess member : scenario.members) {
        member.end();
      }
    }
  }

  private void start(Map<String, String> environment) throws IOException {
    for (String name : NAMES) {
      members.add(new MemberProcess(name, environment));
    }
    String group = members.stream().map(MemberProcess::readLine).collect(joining(" "));
    members.forEach(member -> member.ask(group));
  }

  private void pauseLeader() throws IOException, InterruptedException {
    MemberProcess leader = awaitLeader(members);
    System.out.println("pausing " + leader.name());
    leader.signal("STOP");
    try {
      awaitLeader(allBut(List.of(leader)));
    } finally {
      leader.signal("CONT");
    }
    System.out.println("resumed " + leader.name());
  }

  private void cutOffLeader() throws InterruptedException {
    MemberProcess leader = awaitLeader(members);
    List<MemberProcess> minority = List.of(leader, allBut(List.of(leader)).get(0));
    List<MemberProcess> majority = allBut(minority);
    System.out.println("parting " + names(minority) + " from " + names(majority));
    minority.forEach(member -> member.ask("cut-off-from " + names(majority)));
    majority.forEach(member -> member.ask("cut-off-from " + names(minority)));
    awaitLeader(majority);
    members.forEach(member -> member.ask("cut-off-from"));
    System.out.println("healed the network");
  }

  /** Waits until these members agree on a leader among them, and it commits a write. */
  private static MemberProcess awaitLeader(List<MemberProcess> among) throws InterruptedException {
    for (Instant end = Instant.now().plus(PATIENCE); Instant.now().isBefore(end); ) {
      List<String> opinions = among.stream().map(member -> member.ask("leader")).toList();
      for (MemberProcess member : among) {
        if (opinions.stream().allMatch(member.name()::equals)) {
          String count = member.ask("add");
          if (!count.equals("refused")) {
            System.out.println(member.name() + " leads, and has counted to " + count);
            return member;
          }
        }
      }
      Thread.sleep(50);
    }
    throw new IllegalStateException(names(among) + " elected no leader");
  }

  private List<MemberProcess> allBut(List<MemberProcess> some) {
    return members.stream().filter(member -> !some.contains(member)).toList();
  }

  private static String names(List<MemberProcess> some) {
    return some.stream().map(MemberProcess::name).collect(joining(" "));
  }
}
