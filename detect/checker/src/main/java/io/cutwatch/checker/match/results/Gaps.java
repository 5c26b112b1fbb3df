package io.cutwatch.checker.match.results;

import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.model.Gap;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.RunFacts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Names what is missing from a run's histories. */
public final class Gaps {

  /** Further stretches of one history are given as one. */
  private static final int MAX_STRETCHES = 8;

  private final Map<Long, String> listedNames = new HashMap<>();
  private final List<Gap> gaps = new ArrayList<>();

  private Gaps() {}

  /** Empty only if the run is finished and every one of its histories is whole and read. */
  public static List<Gap> of(RunIndex run) {
    Gaps found = new Gaps();
    RunFacts facts = run.facts();
    found.addRunGaps(facts);
    found.addLosses(run);
    Set<String> unopened = new HashSet<>();
    facts.losses().stream()
        .filter(loss -> loss.history() == null)
        .forEach(loss -> unopened.add(loss.process()));
    for (Timeline timeline : run.all()) {
      if (!timeline.isOpened()) {
        unopened.add(found.nameOf(timeline));
      }
      found.addHoles(timeline, Long.MAX_VALUE);
      found.addTail(timeline, facts.finished());
    }
    found.addOldKeys(run);
    List<String> roster = facts.roster();
    if (roster != null) {
      run.base()
          .forgotten()
          .lacking(
              roster.stream()
                  .filter(process -> run.named(process).isEmpty() && !unopened.contains(process))
                  .toList())
          .forEach(process -> found.gaps.add(Gap.late(process, "process has not appeared")));
    }
    return List.copyOf(found.gaps);
  }

  /** What a history has lost before this time. */
  public static List<Gap> before(Timeline timeline, long time) {
    if (timeline.breaks().firstHole() >= time) {
      return List.of();
    }
    Gaps found = new Gaps();
    found.addHoles(timeline, time);
    return found.gaps;
  }

  public static List<Gap> missingFrom(RunIndex run, Timeline timeline) {
    Gaps found = new Gaps();
    found.addHoles(timeline, Long.MAX_VALUE);
    found.addTail(timeline, run.facts().finished());
    return found.gaps;
  }

  /** The histories of which no record has arrived, as far as they may be of such a process. */
  public static List<Gap> unseen(RunIndex run, Predicate<String> wanted) {
    Gaps found = new Gaps();
    found.addLosses(run);
    run.all().stream()
        .filter(timeline -> !timeline.isOpened())
        .forEach(timeline -> found.addTail(timeline, run.facts().finished()));
    List<String> anyone = List.of(Gap.WHOLE_RUN, Gap.UNKNOWN_PROCESS);
    return found.gaps.stream()
        .filter(gap -> anyone.contains(gap.process()) || wanted.test(gap.process()))
        .toList();
  }

  public static @Nullable Long wall(long micros) {
    return micros == HistoryFormat.NO_WALL ? null : micros;
  }

  private void addRunGaps(RunFacts facts) {
    if (facts.finished()) {
      for (String host : facts.unconfirmedHosts()) {
        gaps.add(Gap.late(Gap.WHOLE_RUN, "host " + host + " has not listed its histories"));
      }
    } else {
      gaps.add(Gap.late(Gap.WHOLE_RUN, "run not finished"));
    }
    if (facts.roster() == null) {
      gaps.add(Gap.NO_ROSTER);
    }
  }

  /** Those that name no history. It also notes the names of the others. */
  private void addLosses(RunIndex run) {
    if (run.hasTooManyHistories()) {
      gaps.add(new Gap(Gap.WHOLE_RUN, RunIndex.TOO_MANY_HISTORIES, true, null, null, null));
    }
    RunFacts facts = run.facts();
    facts.listed().forEach(listed -> listedNames.put(listed.history(), listed.process()));
    Set<Gap> unnamed = new LinkedHashSet<>();
    for (RunFacts.Loss loss : facts.losses()) {
      if (loss.history() == null) {
        unnamed.add(new Gap(loss.process(), loss.cause(), true, null, null, null));
      } else {
        listedNames.put(loss.history(), loss.process());
      }
    }
    gaps.addAll(unnamed);
  }

  /** One history stands for all, since they have one cure. */
  private void addOldKeys(RunIndex run) {
    run.all().stream()
        .filter(each -> each.keySpelling().hasOldKey())
        .min(Comparator.comparing(Timeline::process).thenComparingLong(Timeline::history))
        .filter(old -> run.all().stream().anyMatch(Gaps::mayHaveALaterProbe))
        .ifPresent(
            old -> add(old, Gap.OF_AN_OLD_KEY, true, HistoryFormat.NO_WALL, HistoryFormat.NO_WALL));
  }

  /** A RESTART does not say which release wrote it. */
  private static boolean mayHaveALaterProbe(Timeline timeline) {
    return timeline.isOpened()
        && (!timeline.keySpelling().beganOld() || timeline.breaks().nextRestart(0) != Breaks.NEVER);
  }

  private void addHoles(Timeline timeline, long beforeTime) {
    Breaks breaks = timeline.breaks();
    long count = breaks.holeCount();
    for (int i = 0; i < Math.min(count, MAX_STRETCHES) && breaks.holeStart(i) < beforeTime; i++) {
      long resumed = breaks.nextSplit(breaks.holeStart(i == MAX_STRETCHES - 1 ? count - 1 : i));
      if (breaks.lacksKeys(resumed)) {
        resumed = breaks.nextSplit(resumed);
      }
      long to = resumed == Breaks.NEVER ? HistoryFormat.NO_WALL : timeline.wallAt(resumed);
      String reason =
          timeline.isScripted() ? "the log lacks events" : reasonFor(breaks.holeCause(i));
      add(timeline, reason, true, timeline.wallAt(breaks.holeStart(i)), to);
    }
  }

  private static String reasonFor(long cause) {
    if (cause == HistoryFormat.GAP_NO_SPACE) {
      return "spool space ran out";
    }
    return cause == HistoryFormat.GAP_STAMP_LOST
        ? "a message left without its stamp"
        : "a call of the probe could not be recorded";
  }

  private void addTail(Timeline timeline, boolean finished) {
    String cause = timeline.lossCause();
    boolean lost = cause != null;
    // A host that has yet to list its histories is a gap of the run, and not of each of them.
    if (cause == null && finished && !timeline.isWholeAsListed()) {
      cause = whyLate(timeline);
    }
    if (cause != null) {
      long from = timeline.isOpened() ? timeline.latestWall() : HistoryFormat.NO_WALL;
      add(timeline, cause, lost, from, HistoryFormat.NO_WALL);
    }
  }

  private static String whyLate(Timeline timeline) {
    if (timeline.isAwaited() || timeline.readProgress().unreadBytes() > 0) {
      return "history not yet checked";
    }
    if (!timeline.isOpened()) {
      return "a stamp came from a history that has not arrived";
    }
    if (!timeline.hasEnded()) {
      return "history not finished";
    }
    return timeline.readProgress().isListed()
        ? "history went on after its host listed it"
        : "no host has listed this history";
  }

  private void add(Timeline timeline, String reason, boolean lost, long from, long to) {
    String history = HistoryIds.format(timeline.history());
    gaps.add(new Gap(nameOf(timeline), reason, lost, history, wall(from), wall(to)));
  }

  private String nameOf(Timeline timeline) {
    return timeline.isOpened()
        ? timeline.process()
        : listedNames.getOrDefault(timeline.history(), Gap.UNKNOWN_PROCESS);
  }
}
