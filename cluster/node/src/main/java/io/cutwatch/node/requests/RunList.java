package io.cutwatch.node.requests;

import io.cutwatch.api.Result;
import io.cutwatch.api.RunInfo;
import io.cutwatch.api.Verdict;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.model.Gap;
import io.cutwatch.model.Projects;
import io.cutwatch.model.RunEnding;
import io.cutwatch.model.RunFacts;
import io.cutwatch.wire.HostId;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Lists the runs from the ledger and the given gaps, so that none costs a question to a store. */
final class RunList {
  private RunList() {}

  static List<RunInfo> of(
      LedgerView ledger, Predicate<String> showsProject, Map<String, List<Gap>> vanished) {
    return ledger.runs().stream()
        .filter(run -> showsProject.test(run.project()))
        .map(
            run ->
                info(
                    run,
                    ledger.ending(run.name()),
                    HostId.names(ledger.awaitedHosts(run.name())),
                    vanished.getOrDefault(run.name(), List.of())))
        .toList();
  }

  private static RunInfo info(
      Run run, RunEnding ending, List<String> awaitedHosts, List<Gap> vanished) {
    return new RunInfo(
        run.name(),
        Projects.nullIfNone(run.project()),
        run.facts().finished(),
        run.facts().roster(),
        run.watches().size(),
        run.detections(),
        run.detections() - run.watches().stream().mapToLong(RunWatch::detections).sum(),
        run.startedMicros(),
        run.finishedMicros(),
        listedBytes(run),
        awaitedHosts,
        run.facts().clocks(),
        run.facts().finished() ? verdictOf(run, vanished) : null,
        run.facts().finished() ? resultOf(run, ending, vanished) : null);
  }

  private static Result resultOf(Run run, RunEnding ending, List<Gap> vanished) {
    return run.watches().stream()
        .map(watch -> Reports.resultOf(watch, ending, vanished))
        .max(Comparator.naturalOrder())
        .orElse(Result.PASSED)
        .after(ending);
  }

  private static @Nullable Verdict verdictOf(Run run, List<Gap> vanished) {
    return run.watches().stream()
        .map(watch -> Reports.verdictOf(watch, vanished))
        .max(Comparator.naturalOrder())
        .orElse(null);
  }

  /** Null unless the hosts' lists are known to cover all that is stored. */
  private static @Nullable Long listedBytes(Run run) {
    boolean whole =
        run.retention() == null
            && run.watches().stream()
                .anyMatch(
                    watch -> watch.conclusion() != null && watch.conclusion().gaps().isEmpty());
    return whole ? run.facts().listed().stream().mapToLong(RunFacts.Listed::length).sum() : null;
  }
}
