package io.cutwatch.ledger;

import com.fasterxml.jackson.annotation.JsonSetter;
import io.cutwatch.model.BadInputException;
import io.cutwatch.wire.HostId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;

/** All of the ledger but the detections. It lives in the heap; its fields are a stored format. */
final class Catalog {
  private static final int REMEMBERED_REQUESTS = 20_000;

  final Map<String, RunRecord> runs = new LinkedHashMap<>();
  final TreeSet<String> deletedRuns = new TreeSet<>();
  final HostRegistry registry = new HostRegistry();
  final Map<String, Member> members = new TreeMap<>();
  final TreeSet<String> leaving = new TreeSet<>();

  /** By member, the id of the last run that had begun while it was the only one that stayed. */
  final Map<String, Long> aloneUpToRun = new TreeMap<>();

  /** The latest requests, oldest first, each with its refusal or the empty string. */
  final Map<UUID, String> outcomes = new LinkedHashMap<>();

  long version;
  long clusterId;
  long termsEverAdded;
  long bytesEverAdded;
  private long lastRunId;

  @JsonSetter("hosts")
  void restoreHostsBeforeVersion6(List<String> names) {
    names.forEach(name -> registry.add(HostId.named(name), List.of()));
  }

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
    registry.all().forEach(host -> run.hostRegistered(host, List.of()));
    lastRunId++;
    runs.put(name, run);
  }

  void finish(Command.FinishRun command) {
    RunRecord run = run(command.run());
    run.describe(command.roster(), command.hosts());
    Set<String> named = Set.copyOf(command.hosts());
    registry.all().stream()
        .filter(host -> named.contains(host.name()))
        .forEach(host -> run.hostRegistered(host, List.of()));
    run.finish(command.nowMicros());
  }

  void putMember(Member member) {
    List<String> staying =
        members.keySet().stream().filter(m -> !leaving.contains(m)).limit(2).toList();
    if (staying.size() == 1) {
      aloneUpToRun.put(staying.get(0), lastRunId);
    }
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
    aloneUpToRun.remove(name);
    leaving.remove(name);
  }

  void removeMember(String name) {
    requireMember(name);
    members.remove(name);
    aloneUpToRun.remove(name);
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
