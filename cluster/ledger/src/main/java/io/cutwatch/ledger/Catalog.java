package io.cutwatch.ledger;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonSetter;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Projects;
import io.cutwatch.wire.HistoryLength;
import io.cutwatch.wire.HostId;
import io.cutwatch.wire.Placement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;

/** All of the ledger but the detections. It lives in the heap; its fields are a stored format. */
@JsonIgnoreProperties("aloneUpToRun") // Version 6 has it.
final class Catalog {
  private static final int REMEMBERED_REQUESTS = 20_000;

  final Map<String, RunRecord> runs = new LinkedHashMap<>();
  final TreeSet<String> deletedRuns = new TreeSet<>();
  final HostRegistry registry = new HostRegistry();
  final Map<String, Member> members = new TreeMap<>();
  final TreeSet<String> leaving = new TreeSet<>();
  final TreeSet<String> slow = new TreeSet<>();
  final TreeSet<String> departed = new TreeSet<>();
  final TreeSet<String> strays = new TreeSet<>();

  private final Map<String, Presence> notPresent = new TreeMap<>();
  final TreeSet<String> revoked = new TreeSet<>();
  final ActLog acts = new ActLog();
  final HandoverRecord handover = new HandoverRecord();

  /** The latest requests, oldest first, each with its refusal or the empty string. */
  final Map<UUID, String> outcomes = new LinkedHashMap<>();

  long version;
  long clusterId;
  long termsEverAdded;
  long bytesEverAdded;
  private long lastRunId;

  @JsonSetter("hosts")
  void restoreHostsBeforeVersion6(List<String> names) {
    names.forEach(name -> registry.add(HostId.named(name), Projects.NONE, List.of()));
  }

  RunRecord run(String name) {
    RunRecord run = runs.get(name);
    if (run == null) {
      throw Refusals.noSuchRun(name, deletedRuns.contains(name));
    }
    return run;
  }

  /** Empty for a run that is gone, or has no retention. */
  EndedHistories endedOf(String name) {
    RunRecord run = runs.get(name);
    return run == null || run.retention == null ? new EndedHistories() : run.retention.ended;
  }

  Catalog withOnly(String name) {
    var single = new Catalog();
    single.runs.put(name, run(name));
    single.version = version;
    single.lastRunId = lastRunId;
    return single;
  }

  void start(Command.StartRun command, WatchCheck check) {
    String name = command.run();
    Refusals.checkName("run", name);
    if (runs.containsKey(name)) {
      throw new BadInputException("run \"" + name + "\" already exists");
    }
    if (deletedRuns.contains(name)) {
      throw new BadInputException("run \"" + name + "\" was deleted, and a name is used only once");
    }
    var run = new RunRecord(lastRunId + 1, name, command.nowMicros(), command.onlyTheseHosts());
    run.project = command.project();
    run.delayBudgetMillis = command.delayBudgetMillis();
    run.retention = RetentionRecord.of(command);
    Long tolerance = command.clockToleranceMicros();
    if (tolerance != null) {
      run.clocks = new RunClocks(tolerance);
      run.retiredHosts = new TreeSet<>();
    }
    run.describe(command.roster(), command.hosts(), check);
    run.addWatches(command.watches(), check);
    registry.allOf(run.project).forEach(host -> run.hostRegistered(host, List.of()));
    lastRunId++;
    runs.put(name, run);
  }

  void finish(Command.FinishRun command, WatchCheck check) {
    RunRecord run = run(command.run());
    run.describe(command.roster(), command.hosts(), check);
    Set<String> named =
        command.hosts().stream()
            .map(host -> Projects.hostName(run.project, host))
            .collect(Collectors.toSet());
    registry
        .allOf(run.project)
        .filter(host -> named.contains(host.name()))
        .forEach(host -> run.hostRegistered(host, List.of()));
    run.finish(command.nowMicros());
  }

  /** A member keeps its zone if none is given: a founder does not know those of the others. */
  void putMember(Member member) {
    members.merge(member.name(), member, (known, given) -> given.zone().isEmpty() ? known : given);
    leaving.remove(member.name());
    departed.remove(member.name());
    strays.remove(member.name());
    membersChanged();
  }

  void noteStray(String name) {
    Refusals.checkName("node", name);
    if (!members.containsKey(name)) {
      strays.add(name);
    }
  }

  void callOffLeave(String name) {
    if (leaving.remove(name)) {
      membersChanged();
    }
  }

  void setZone(String name, String zone) {
    Member member = members.get(name);
    if (member != null && !member.zone().equals(zone)) {
      members.put(name, new Member(name, zone));
      membersChanged();
    }
  }

  Presence presence(String name) {
    return notPresent.getOrDefault(name, Presence.PRESENT);
  }

  boolean isReplaceable(String name) {
    return members.containsKey(name)
        && !leaving.contains(name)
        && members.keySet().stream()
                .filter(other -> !other.equals(name) && !leaving.contains(other))
                .filter(other -> presence(other) != Presence.ABSENT)
                .count()
            >= Placement.COPIES;
  }

  void setPresence(String name, Presence next) {
    Presence last = presence(name);
    if (next == Presence.PRESENT) {
      notPresent.remove(name);
    } else if (isReplaceable(name)
        && last == (next == Presence.CHALLENGED ? Presence.PRESENT : Presence.CHALLENGED)) {
      notPresent.put(name, Objects.requireNonNull(next));
    }
    if ((last == Presence.ABSENT) != (presence(name) == Presence.ABSENT)) {
      membersChanged();
    }
  }

  void beginLeave(String name) {
    requireMember(name);
    if (members.keySet().stream().allMatch(each -> each.equals(name) || leaving.contains(each))) {
      throw new BadInputException(name + " is the only node that would stay");
    }
    leaving.add(name);
    membersChanged();
  }

  /**
   * Epochs start with the first record of lengths. A catalog from before version 7 has none, so a
   * node that replays the log of that time must count none either.
   */
  private void membersChanged() {
    if (handover.epoch > 0) {
      handover.beginEpoch(lastRunId);
    }
  }

  /** Returns the runs whose facts have changed. */
  List<String> record(Command.RecordLengths command) {
    if (!members.containsKey(command.node())) {
      return List.of();
    }
    Map<String, List<HistoryLength>> byRun = new LinkedHashMap<>();
    command.runs().forEach((run, packed) -> byRun.put(run, HistoryLength.unpack(packed)));
    byRun.keySet().retainAll(runs.keySet());
    if (handover.epoch == 0) {
      handover.beginEpoch(lastRunId);
      runs.values()
          .forEach(run -> run.lengths.predatesRecords = run.hasLosses() && run.toRun().concluded());
    }
    List<String> changed = new ArrayList<>();
    byRun.forEach(
        (name, lengths) -> {
          long before = run(name).factsVersion();
          run(name).record(lengths);
          if (run(name).factsVersion() != before) {
            changed.add(name);
          }
        });
    if (command.epoch() != null) {
      handover.recorded(command.node(), command.epoch());
    }
    return changed;
  }

  void report(Command.ReportLengths report) {
    RunRecord run = runs.get(report.run());
    if (run != null && report.epoch() == handover.epoch) {
      List<HistoryLength> lengths = HistoryLength.unpack(report.lengths());
      run.record(lengths);
      if (report.complete()) {
        handover.reported(run, new HostId(report.host(), report.spool()), !lengths.isEmpty());
      }
    }
  }

  /** Returns the run, if its facts have changed. */
  List<String> claim(Command.ClaimIds claim) {
    return run(claim.run()).claim(claim.claims()) ? List.of(claim.run()) : List.of();
  }

  void list(Command.ListHistories list) {
    RunRecord run = run(list.run());
    run.list(list);
    handover.listed(run, list);
  }

  void finishLeave(Command.FinishLeave leave) {
    String name = leave.name();
    if (leaving.contains(name)
        && !handover.toHandover(this, leave.ofVersion8()).permitsRemoval(name)) {
      throw new BadInputException(Refusals.UNVERIFIED);
    }
    endLeave(name);
    if (leave.ofVersion8()) {
      departed.add(name);
    }
  }

  void endLeave(String name) {
    if (members.containsKey(name) && !leaving.contains(name)) {
      throw new BadInputException(name + " has joined again, so it stays");
    }
    members.remove(name);
    notPresent.remove(name);
    leaving.remove(name);
    slow.remove(name);
  }

  void removeMember(String name) {
    requireMember(name);
    members.remove(name);
    slow.remove(name);
    notPresent.remove(name);
    membersChanged();
  }

  void markSlow(Command.MarkSlow mark) {
    requireMember(mark.node());
    if (mark.slow()) {
      slow.add(mark.node());
    } else {
      slow.remove(mark.node());
    }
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
