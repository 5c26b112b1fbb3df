package io.cutwatch.node.handover;

import io.cutwatch.api.Shortage;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Handover;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.model.Gap;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.RunFacts;
import io.cutwatch.wire.HostId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/** What removing a leaver would lose at one moment, and the commands that make gaps of it. */
public final class LossAcceptance {
  private static final int MAX_LOSSES_PER_COMMAND = 1_000;

  private final LedgerView ledger;
  private final String leaver;
  private final List<Remains> runs;
  private final List<Handover.Unreported> unreported;
  private final Function<String, Map<Long, String>> storedProcesses;
  private final Map<String, Map<Long, String>> processesByRun = new HashMap<>();

  /**
   * @param runs every run's
   * @param storedProcesses says, for a run, whose its stored histories are
   */
  public LossAcceptance(
      LedgerView ledger,
      String leaver,
      List<Remains> runs,
      Function<String, Map<Long, String>> storedProcesses) {
    this.ledger = ledger;
    this.leaver = leaver;
    this.runs = runs;
    this.storedProcesses = storedProcesses;
    Handover handover = ledger.handover();
    unreported = handover.knowsLengthsOn(leaver) ? List.of() : handover.unreported();
  }

  public Shortage shortage(List<String> silentNodes) {
    List<Shortage.History> histories = new ArrayList<>();
    for (Remains each : runs) {
      each.cutShort()
          .forEach(
              (history, kept) ->
                  histories.add(
                      new Shortage.History(
                          each.run(),
                          HistoryIds.format(history),
                          processOf(each.run(), history),
                          kept,
                          each.confirmed().getOrDefault(history, kept))));
    }
    List<Shortage.Host> hosts =
        unreported.stream()
            .map(
                each ->
                    new Shortage.Host(
                        each.run(),
                        each.host().name(),
                        each.history() == null ? null : HistoryIds.format(each.history())))
            .distinct()
            .toList();
    return new Shortage(histories, hosts, silentNodes);
  }

  /**
   * Whether it loses no more than a user has been shown. A history may have grown behind its hole.
   */
  public boolean isWithin(Shortage shown) {
    Map<List<String>, Long> kept = new HashMap<>();
    shown
        .histories()
        .forEach(each -> kept.put(List.of(each.run(), each.history()), each.keptBytes()));
    Shortage now = shortage(List.of());
    return Set.copyOf(shown.hosts()).containsAll(now.hosts())
        && now.histories().stream()
            .allMatch(
                each ->
                    each.keptBytes()
                        >= kept.getOrDefault(List.of(each.run(), each.history()), Long.MAX_VALUE));
  }

  /** Names the losses. Once these are committed, the {@link #writeOffs} follow. */
  public List<Command> losses() {
    List<Command> commands = new ArrayList<>();
    for (Remains remains : runs) {
      String run = remains.run();
      Set<Long> histories = new TreeSet<>(remains.cutShort().keySet());
      List<HostId> hosts = new ArrayList<>();
      for (Handover.Unreported each : unreported) {
        if (each.run().equals(run) && each.history() != null) {
          histories.add(each.history());
        } else if (each.run().equals(run)) {
          hosts.add(each.host());
        }
      }
      String cause = "its rest was given up when node " + leaver + " was removed";
      List<RunFacts.Loss> losses =
          histories.stream().map(id -> new RunFacts.Loss(id, processOf(run, id), cause)).toList();
      for (int from = 0; from < losses.size(); from += MAX_LOSSES_PER_COMMAND) {
        commands.add(
            new Command.LoseAll(
                run, losses.subList(from, Math.min(losses.size(), from + MAX_LOSSES_PER_COMMAND))));
      }
      HostId.names(hosts).forEach(name -> commands.add(abandoning(run, name, hosts)));
    }
    return commands;
  }

  /** Another machine of that name may have reported, and is spared. */
  private Command abandoning(String run, String name, List<HostId> silent) {
    List<Long> spared =
        ledger.awaitedHosts(run).stream()
            .filter(host -> host.name().equals(name) && !silent.contains(host))
            .map(HostId::spool)
            .toList();
    return new Command.AbandonHost(run, name, spared, /* stays= */ true);
  }

  public List<Command> writeOffs() {
    return runs.stream().flatMap(run -> run.writingOff(ledger).stream()).toList();
  }

  private String processOf(String run, long history) {
    String name = processesByRun.computeIfAbsent(run, this::processesOf).getOrDefault(history, "");
    return name.isEmpty() ? Gap.UNKNOWN_PROCESS : name;
  }

  private Map<Long, String> processesOf(String run) {
    Map<Long, String> names = new HashMap<>(storedProcesses.apply(run));
    ledger
        .findRun(run)
        .ifPresent(
            found ->
                found.facts().listed().forEach(each -> names.put(each.history(), each.process())));
    return names;
  }
}
