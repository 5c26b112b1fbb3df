package io.cutwatch.node.requests;

import io.cutwatch.api.Report;
import io.cutwatch.api.WatchReport;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Gap;
import io.cutwatch.model.GapList;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.RunFacts;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.watch.Names;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Works out what a user's {@code abandon} gives up. It is final, so a slip of the pen is refused.
 */
final class Losses {
  private static final String CAUSE = "abandoned";
  private static final int MAX_NAMED = 20;

  private final Run run;
  private final HistoryHealth health;
  private final List<Gap> gaps;
  private final boolean checkedToTheEnd;
  private final Map<Long, String> processByHistory = new TreeMap<>();

  Losses(Run run, HistoryHealth health, Report report) {
    this.run = run;
    this.health = health;
    gaps =
        report.watches().stream()
            .map(WatchReport::gaps)
            .reduce(List.of(), (all, more) -> GapList.union(List.of(all, more)));
    checkedToTheEnd = report.settled() && !report.watches().isEmpty();
    for (Gap gap : gaps) {
      if (gap.history() != null) {
        processByHistory.put(HistoryIds.parse(gap.history()), gap.process());
      }
    }
    health.stored().forEach(held -> processByHistory.put(held.history(), held.process()));
    run.facts()
        .listed()
        .forEach(listed -> processByHistory.put(listed.history(), listed.process()));
  }

  List<RunFacts.Loss> ofHistory(String id) {
    long history = HistoryIds.parse(id);
    String process =
        processByHistory.getOrDefault(
            history, health.confirmed().contains(history) ? Gap.UNKNOWN_PROCESS : null);
    if (process == null) {
      throw unknown("history", id);
    }
    return unlessWhole(List.of(new RunFacts.Loss(history, process, CAUSE)), process);
  }

  List<RunFacts.Loss> ofProcess(String name) {
    String process = Names.normalize(name, "a process name");
    List<RunFacts.Loss> losses =
        processByHistory.entrySet().stream()
            .filter(history -> history.getValue().equals(process))
            .map(history -> new RunFacts.Loss(history.getKey(), process, CAUSE))
            .toList();
    if (!losses.isEmpty()) {
      List<RunFacts.Loss> missing =
          unlessWhole(losses.size() == 1 ? losses : unlessHealthy(losses), process);
      requireNoChoice(missing, process);
      return missing;
    }
    List<String> roster = Objects.requireNonNullElse(run.facts().roster(), List.of());
    boolean awaited =
        roster.contains(process) || gaps.stream().anyMatch(g -> g.process().equals(process));
    if (!awaited || process.equals(Gap.WHOLE_RUN)) {
      throw unknown("process", process);
    }
    return List.of(new RunFacts.Loss(null, process, CAUSE));
  }

  /** A process that was lost with its host may have started again on another. */
  private List<RunFacts.Loss> unlessHealthy(List<RunFacts.Loss> losses) {
    Set<Long> healthy = new HashSet<>(health.arriving());
    if (!checkedToTheEnd) {
      Map<Long, Long> listed = new HashMap<>();
      run.facts().listed().forEach(each -> listed.put(each.history(), each.length()));
      Set<Long> wanted = losses.stream().map(RunFacts.Loss::history).collect(Collectors.toSet());
      for (Peer.Held held : health.stored()) {
        if (wanted.contains(held.history())
            && !healthy.contains(held.history())
            && held.length() >= listed.getOrDefault(held.history(), 0L)
            && health.hasEnded(held)) {
          healthy.add(held.history());
        }
      }
    }
    return losses.stream()
        .filter(
            loss ->
                health.isCutShort(Objects.requireNonNull(loss.history()))
                    || !healthy.contains(loss.history()))
        .toList();
  }

  /**
   * A healthy history is silent too while its shipper restarts, or its host's clock has stepped
   * back. Beside the one that is lost, it makes two.
   */
  private void requireNoChoice(List<RunFacts.Loss> losses, String process) {
    Set<Long> silent = new TreeSet<>();
    losses.forEach(loss -> silent.add(Objects.requireNonNull(loss.history())));
    run.facts().losses().stream()
        .map(RunFacts.Loss::history)
        .filter(Objects::nonNull)
        .forEach(silent::remove);
    if (silent.size() > 1) {
      throw new BadInputException(
          "%s has %d histories that are neither whole nor arriving (%s); abandon each lost one with --history"
              .formatted(
                  Names.excerpt(process),
                  silent.size(),
                  silent.stream()
                      .limit(MAX_NAMED)
                      .map(HistoryIds::format)
                      .collect(Collectors.joining(", "))));
    }
  }

  /** Abandoning is final, so it must not turn a history that arrived whole into a gap. */
  private List<RunFacts.Loss> unlessWhole(List<RunFacts.Loss> losses, String process) {
    List<RunFacts.Loss> missing =
        losses.stream()
            .filter(
                loss ->
                    !checkedToTheEnd
                        || hasGap(loss)
                        || health.isCutShort(Objects.requireNonNull(loss.history())))
            .toList();
    if (missing.isEmpty()) {
      throw new BadInputException(
          "the history of "
              + Names.excerpt(process)
              + " is whole, or still arriving, so there is nothing to abandon");
    }
    return missing;
  }

  private boolean hasGap(RunFacts.Loss loss) {
    String history = HistoryIds.format(Objects.requireNonNull(loss.history()));
    return gaps.stream().anyMatch(gap -> history.equals(gap.history()));
  }

  private BadInputException unknown(String kind, String name) {
    return new BadInputException(
        "run " + Names.excerpt(run.name()) + " has no " + kind + " " + Names.excerpt(name));
  }
}
