package io.cutwatch.checker.match.retention;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.WatchCoverage;
import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.model.Arming;
import io.cutwatch.model.Gap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Looks at the processes that a base did not reckon with: those that are new, that have newly
 * declared a watched flag, or that are back after a long absence. The first interval of such a
 * <em>stranger</em> must follow all that was trimmed, or the watch may have missed a match. The
 * base decides the matches of {@link Latecomers}, so their flags and keys are left out.
 */
final class Strangers {
  private static final long NO_START = -1;

  /** One gap makes the verdict. More only help to find the cause, so only the latest are kept. */
  private static final int MAX_GAPS = 64;

  private static final String REASON = "it took part before it had heard of trimmed history";

  private static final class Suspect {
    final Timeline process;

    /** A time up to which it is known to need no look. */
    long lookedThrough;

    Suspect(Timeline process, long vouchedThrough) {
      this.process = process;
      lookedThrough = vouchedThrough;
    }
  }

  private final RunIndex run;
  private final Effort effort;
  private final CutFollowers followers;
  private final Base base;
  private final Arming arming;
  private final WatchCoverage coverage;
  private final Participants participants;
  private final Latecomers latecomers;
  private final BitSet cleared = new BitSet();
  private final BitSet reported = new BitSet();
  private final Set<Gap> missed = new LinkedHashSet<>();

  /** The gaps that no further history can take away. */
  private final Set<Gap> certain = new LinkedHashSet<>();

  /** Those that may be strangers, or become so. In most runs a base vouches for all. */
  private final List<Suspect> suspects = new ArrayList<>(0);

  private int admittedSeen;
  private boolean undecided;
  private boolean leftOutLatecomers;
  private long lookedVersion = -1;

  Strangers(
      Shard shard, Base base, Arming arming, Participants participants, Latecomers latecomers) {
    run = shard.run();
    effort = shard.effort();
    followers = new CutFollowers(run, shard.handoffs(), base, participants);
    this.arming = arming;
    coverage = base.coverage(arming);
    this.latecomers = latecomers;
    this.participants = participants;
    this.base = base;
  }

  /**
   * A gap for each process, up to a limit. None if what has been read shows that no match was
   * trimmed.
   */
  List<Gap> missed() {
    if (isMoot()) {
      return coverage.missed();
    }
    if (lookedVersion != run.version()) {
      lookedVersion = run.version();
      missed.clear();
      undecided = false;
      if (leftOutLatecomers && !latecomers.areMatched()) {
        suspects.clear();
        admittedSeen = 0;
      }
      leftOutLatecomers = latecomers.areMatched();
      addNewSuspects();
      effort.spend(suspects.size());
      for (Suspect suspect : suspects) {
        if (suspect.process.known() > suspect.lookedThrough) {
          examine(suspect);
        }
      }
      suspects.removeIf(suspect -> suspect.lookedThrough == WatchCoverage.FOR_GOOD);
    }
    List<Gap> all =
        Stream.of(coverage.missed(), certain, missed)
            .flatMap(Collection::stream)
            .distinct()
            .toList();
    long strangers = all.stream().filter(Strangers::isOfStranger).count();
    Set<Gap> older =
        all.stream()
            .filter(Strangers::isOfStranger)
            .limit(Math.max(0, strangers - MAX_GAPS))
            .collect(Collectors.toSet());
    return all.stream().filter(gap -> !older.contains(gap)).toList();
  }

  private static boolean isOfStranger(Gap gap) {
    return gap.reason().equals(REASON);
  }

  private void addNewSuspects() {
    List<Timeline> admitted = participants.admitted();
    effort.spend(admitted.size() - admittedSeen);
    for (Timeline process : admitted.subList(admittedSeen, admitted.size())) {
      long vouched = vouchedThrough(process);
      if (vouched != WatchCoverage.FOR_GOOD) {
        suspects.add(new Suspect(process, vouched));
      }
    }
    admittedSeen = admitted.size();
  }

  /** Whether nothing in the cut can match, or all of it is a gap already. */
  private boolean isMoot() {
    return base.isEmpty()
        || participants.isSolo()
        || !base.trimmedUnwatched().concerns(arming.spec())
        || coverage.missed().contains(base.trimmedUnwatched());
  }

  /** Whether history that is yet to arrive could take a gap away. */
  boolean isUndecided() {
    return !missed().isEmpty() && undecided;
  }

  /** For the next base: {@link WatchCoverage#vouched}, if the watch spares no more than it must. */
  Map<Long, Long> vouched(TrimBounds bounds) {
    boolean moot = isMoot();
    Map<Long, Long> vouched = new HashMap<>();
    for (Timeline process : participants.all()) {
      if (bounds.leavesOut(process)) {
        continue;
      }
      if (moot
          || !isStranger(process)
          || (bounds.isGone(process) && vouchedThrough(process) == process.known())
          || reported.get(process.number())
          || latecomers.fillsEveryTerm(process)
          || isPastTrimmed(process)) {
        vouched.put(
            process.history(), bounds.isGone(process) ? process.known() : WatchCoverage.FOR_GOOD);
      } else if (latecomers.hasAnyOn(process)) {
        vouched.put(process.history(), process.known());
      } else if (coverage.vouched().containsKey(process.history())) {
        vouched.put(process.history(), vouchedThrough(process));
      }
    }
    return vouched;
  }

  private boolean isPastTrimmed(Timeline process) {
    return followers.follows(process, process.known()) == Answer.YES;
  }

  private boolean isStranger(Timeline process) {
    return !cleared.get(process.number())
        && vouchedThrough(process) != WatchCoverage.FOR_GOOD
        && participants.includes(process);
  }

  private long vouchedThrough(Timeline process) {
    return base.recalls(process.history())
        ? WatchCoverage.FOR_GOOD
        : coverage.vouched().getOrDefault(process.history(), NO_START);
  }

  private void examine(Suspect suspect) {
    Timeline process = suspect.process;
    long start = isStranger(process) ? firstStart(process, suspect.lookedThrough) : NO_START;
    if (start == NO_START || arming.endedBefore(process.wallAt(start), run.clocks())) {
      suspect.lookedThrough = process.known();
      return;
    }
    Answer follows = Answer.YES;
    if (!participants.isTooEarly(base.latestWall(), process.wallAt(start))) {
      follows = certain.size() < MAX_GAPS ? followers.follows(process, start) : Answer.NO;
    }
    cleared.set(process.number(), follows == Answer.YES);
    reported.set(process.number(), follows != Answer.YES);
    undecided |= follows == Answer.LATE;
    if (follows == Answer.NO || follows == Answer.YES) {
      suspect.lookedThrough = WatchCoverage.FOR_GOOD;
    }
    if (follows != Answer.YES && certain.size() < MAX_GAPS) {
      (follows == Answer.NO ? certain : missed).add(base.trimmed(process.process(), REASON));
    }
  }

  /** No interval of the watch starts earlier on it, but for those that were vouched for. */
  private long firstStart(Timeline process, long lookedThrough) {
    long after = vouchedThrough(process);
    if (process.known() <= after) {
      return NO_START;
    }
    if (participants.holdsUnraised(process)) {
      return nextBirth(process, after);
    }
    if (!participants.hasRaisedAny(process)) {
      return NO_START;
    }
    List<Integer> flags = new ArrayList<>(participants.raisedFlags(process));
    flags.removeIf(flag -> latecomers.hasWhole(process, flag));
    if (flags.stream().allMatch(flag -> process.changeCount(flag, true) == 0)) {
      return NO_START;
    }
    long from = Math.max(after, lookedThrough);
    EventCursor event = new EventCursor(process, process.positionAt(Math.max(0, from)));
    for (; event.hasNext(); event.skip()) {
      if (event.time() > from
          && event.raises()
          && flags.contains(event.flag())
          && !latecomers.covers(process, event)) {
        return event.time();
      }
    }
    return NO_START;
  }

  /** The time itself, unless the process's next life inherits: that one starts at its birth. */
  private static long nextBirth(Timeline process, long after) {
    Breaks breaks = process.breaks();
    long start = after == NO_START ? 0 : breaks.nextSplit(after);
    if (start == Breaks.NEVER
        || !breaks.isUnborn(start)
        || (after != NO_START && process.positionAt(start - 1) > process.positionAt(after))) {
      return Math.max(0, after);
    }
    while (start != Breaks.NEVER && breaks.isUnborn(start)) {
      start = breaks.nextSplit(start);
    }
    return start == Breaks.NEVER ? NO_START : start;
  }
}
