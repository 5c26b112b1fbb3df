package io.cutwatch.ledger;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.Names;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;

/** All of the ledger but the detections. It lives in the heap; its fields are a stored format. */
final class Catalog {
  private static final int REMEMBERED_REQUESTS = 20_000;

  final Map<String, RunRecord> runs = new LinkedHashMap<>();
  final TreeSet<String> deletedRuns = new TreeSet<>();
  final TreeSet<String> hosts = new TreeSet<>();
  final Map<String, Member> members = new TreeMap<>();
  final TreeSet<String> leaving = new TreeSet<>();

  /** The latest requests, oldest first, each with its refusal or the empty string. */
  final Map<UUID, String> outcomes = new LinkedHashMap<>();

  long version;
  long clusterId;
  private long lastRunId;

  RunRecord run(String name) {
    RunRecord run = runs.get(name);
    if (run == null) {
      throw Refusals.noSuchRun(name, deletedRuns.contains(name));
    }
    return run;
  }

  void start(Command.StartRun command) {
    String name = command.run();
    Refusals.checkName("run", name);
    if (runs.containsKey(name)) {
      throw new BadInputException("run \"" + name + "\" already exists");
    }
    if (deletedRuns.contains(name)) {
      throw new BadInputException("run \"" + name + "\" was deleted, and a name is used only once");
    }
    var run = new RunRecord(lastRunId + 1, name, command.nowMicros(), command.onlyTheseHosts());
    run.retention = RetentionRecord.of(command);
    run.describe(command.roster(), command.hosts());
    run.addWatches(command.watches());
    hosts.forEach(run::hostRegistered);
    lastRunId++;
    runs.put(name, run);
  }

  void forget(String host) {
    if (!hosts.remove(host)) {
      throw new BadInputException("the cluster has no host " + Names.excerpt(host));
    }
  }

  void putMember(Member member) {
    members.put(member.name(), member);
    leaving.remove(member.name());
  }

  void beginLeave(String name) {
    requireMember(name);
    if (members.keySet().stream().allMatch(each -> each.equals(name) || leaving.contains(each))) {
      throw new BadInputException(name + " is the only node that would stay");
    }
    leaving.add(name);
  }

  void endLeave(String name) {
    if (members.containsKey(name) && !leaving.contains(name)) {
      throw new BadInputException(name + " has joined again, so it stays");
    }
    members.remove(name);
    leaving.remove(name);
  }

  void removeMember(String name) {
    requireMember(name);
    members.remove(name);
  }

  private void requireMember(String name) {
    if (!members.containsKey(name)) {
      throw new BadInputException(name + " is not a member of the cluster");
    }
  }

  void remember(UUID request, String outcome) {
    outcomes.put(request, outcome);
    if (outcomes.size() > REMEMBERED_REQUESTS) {
      outcomes.remove(outcomes.keySet().iterator().next());
    }
  }
}
