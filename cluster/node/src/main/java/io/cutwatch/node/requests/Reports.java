package io.cutwatch.node.requests;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.Headline;
import io.cutwatch.api.Report;
import io.cutwatch.api.Reported;
import io.cutwatch.api.Result;
import io.cutwatch.api.Verdict;
import io.cutwatch.api.WatchReport;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.RecordedDetection;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Gap;
import io.cutwatch.model.GapList;
import io.cutwatch.model.RunEnding;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.TermCount;
import io.cutwatch.model.WatchProgress;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peers;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes reports. A verdict comes from the ledger; checkers and stores only add what is missing now.
 */
final class Reports {
  /** Over all watches of one report. */
  private static final int MAX_DETECTIONS = 5 * Debugger.MAX_PAGE;

  private final LedgerView ledger;
  private final Peers peers;

  Reports(LedgerView ledger, Peers peers) {
    this.ledger = ledger;
    this.peers = peers;
  }

  static boolean isSettled(Run run) {
    return run.concluded() && run.facts().unconfirmedHosts().isEmpty();
  }

  static Result resultOf(RunWatch watch, RunEnding ending, List<Gap> vanished) {
    Conclusion conclusion = watch.conclusion();
    return Result.of(
        verdictOf(watch, vanished),
        watch.spec().expect() != null,
        watch.knownDetections() == watch.detections(),
        conclusion == null || !conclusion.gaps().isEmpty() || !vanished.isEmpty(),
        ending.cutShort());
  }

  static Verdict verdictOf(RunWatch watch, List<Gap> vanished) {
    Verdict stored = Verdict.valueOf(watch.verdict().name());
    return stored == Verdict.NEVER_HELD && !vanished.isEmpty() ? Verdict.INCOMPLETE : stored;
  }

  /** Without detections. */
  Report report(String name) {
    Map<String, WatchProgress> progress = ledger.run(name).concluded() ? Map.of() : progress(name);
    Run run = ledger.run(name);
    RunEnding ending = ledger.ending(name);
    List<Gap> vanished = new VanishedHistory(ledger, peers).gaps(run);
    List<WatchReport> watches =
        run.watches().stream()
            .map(w -> report(run, ending, w, progress.get(w.name()), vanished))
            .toList();
    RunFacts facts = run.facts();
    List<String> offRoster = facts.offRoster(facts.listed().stream().map(RunFacts.Listed::process));
    return new Report(
        name,
        facts.finished(),
        isSettled(run),
        run.detections(),
        watches,
        offRoster,
        ledger.coveredHosts(name),
        ending.errors(),
        ending.cutShort());
  }

  private Map<String, WatchProgress> progress(String run) {
    NodeHealth.Checking here = peers.local().health().checking(Job.whole(run));
    Run state = ledger.run(run);
    // With a retention, a watch that was added late is at first checked on one node alone.
    boolean allHere =
        here != null && !here.behind() && state.spread().size() == 1 && state.retention() == null;
    return peers.progress(state, allHere ? List.of(peers.self()) : peers.addresses());
  }

  private WatchReport report(
      Run run,
      RunEnding ending,
      RunWatch watch,
      @Nullable WatchProgress progress,
      List<Gap> vanished) {
    List<Gap> gaps = List.of();
    List<TermCount> terms = List.of();
    Conclusion conclusion = watch.conclusion();
    if (conclusion != null) {
      gaps = conclusion.gaps();
      terms = conclusion.terms();
    } else {
      if (progress != null) {
        gaps = progress.gaps();
        terms = progress.terms();
      }
      if (run.facts().finished()) {
        gaps = GapList.join(gaps, List.of(Gap.late(Gap.WHOLE_RUN, "still being checked")));
      } else if (gaps.stream().allMatch(Gap::lost)) {
        gaps = GapList.join(gaps, List.of(Gap.late(Gap.WHOLE_RUN, "run not finished")));
      }
    }
    if (!vanished.isEmpty()) {
      gaps = GapList.join(gaps, vanished);
    }
    return new WatchReport(
        watch.name(),
        watch.spec().condition(),
        watch.spec().sinceMicros(),
        watch.spec().expect(),
        watch.spec().known(),
        verdictOf(watch, vanished),
        resultOf(watch, ending, vanished),
        gaps,
        terms,
        conclusion == null ? 0 : conclusion.takeovers(),
        run.facts().clocks().breachesAndJumpsIn(Long.MIN_VALUE, Long.MAX_VALUE),
        watch.detections(),
        watch.knownDetections(),
        null,
        null,
        List.of());
  }

  /**
   * The report with each watch's first detections. A watch's are read whenever it is taken from the
   * list, so that writing the report needs memory for only one.
   */
  Report showing(
      Report bare,
      int detectionsPerWatch,
      BiFunction<WatchReport, List<Reported>, List<Reported>> amend) {
    List<WatchReport> watches = bare.watches();
    int limit = Math.min(detectionsPerWatch, MAX_DETECTIONS / Math.max(1, watches.size()));
    return bare.with(
        new AbstractList<>() {
          @Override
          public WatchReport get(int index) {
            WatchReport watch = watches.get(index);
            int shown = (int) Math.min(limit, watch.detectionCount());
            return shown == 0
                ? watch
                : watch.showing(
                    amend.apply(
                        watch, reported(ledger.detections(bare.run(), watch.name(), 0, shown))));
          }

          @Override
          public int size() {
            return watches.size();
          }
        });
  }

  List<RecordedDetection> page(String run, @Nullable String watch, long afterSequence, int limit) {
    return watch == null
        ? ledger.detections(run, afterSequence, limit)
        : ledger.detections(
            run,
            watch,
            ledger.detectionsUpTo(run, ledger.run(run).watch(watch), afterSequence),
            limit);
  }

  List<Headline> headlines(String run, @Nullable String watch, long skip, int limit) {
    List<RecordedDetection> page =
        watch == null
            ? ledger.detections(run, skip, limit)
            : ledger.detections(run, watch, skip, limit);
    return page.stream().map(new KnownMarks(ledger.run(run))::headline).toList();
  }

  static List<Reported> reported(List<RecordedDetection> page) {
    return page.stream().map(Reports::reported).toList();
  }

  private static Reported reported(RecordedDetection found) {
    return new Reported(found.sequence(), found.detection());
  }
}
