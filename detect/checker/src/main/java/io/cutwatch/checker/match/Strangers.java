package io.cutwatch.checker.match;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.Cutoff;
import io.cutwatch.checker.base.Standing;
import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.causality.Cones;
import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.model.Arming;
import io.cutwatch.model.Gap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Looks at the processes that a base did not reckon with: those that are new, that have newly
 * declared a watched flag, or that are back after a long absence. The first interval of such a
 * <em>stranger</em> must follow all that was trimmed, or the watch may have missed a match.
 */
final class Strangers {
  private static final long NO_START = -1;

  private final RunIndex run;
  private final Cones cones;
  private final Base base;
  private final Arming arming;
  private final Standing standing;
  private final Roles roles;
  private final BitSet cleared = new BitSet();
  private final BitSet reported = new BitSet();
  private final Set<Gap> missed = new LinkedHashSet<>();
  private boolean undecided;
  private long lookedVersion = -1;

  Strangers(RunIndex run, Cones cones, Base base, Arming arming, Roles roles) {
    this.run = run;
    this.cones = cones;
    this.arming = arming;
    standing = base.standing(arming);
    this.roles = roles;
    this.base = base;
  }

  /** A gap for each process. None if what has been read shows that no match was trimmed. */
  List<Gap> missed() {
    if (isMoot()) {
      return standing.missed();
    }
    if (lookedVersion != run.version()) {
      lookedVersion = run.version();
      missed.clear();
      reported.clear();
      missed.addAll(standing.missed());
      undecided = false;
      run.opened().stream().filter(this::isStranger).forEach(this::examine);
    }
    return List.copyOf(missed);
  }

  /** Whether nothing in the cut can match, or all of it is a gap already. */
  private boolean isMoot() {
    return base.isEmpty()
        || roles.isSolo()
        || !base.trimmedUnwatched().concerns(arming.spec())
        || standing.missed().contains(base.trimmedUnwatched());
  }

  /** Whether history that is yet to arrive could take a gap away. */
  boolean isUndecided() {
    return !missed().isEmpty() && undecided;
  }

  /** For the next base: {@link Standing#vouched}, if the watch spares no more than it must. */
  Map<Long, Long> vouched(Spare spare) {
    boolean moot = isMoot();
    Map<Long, Long> vouched = new HashMap<>();
    for (Timeline process : run.opened().stream().filter(roles::includes).toList()) {
      if (moot
          || !isStranger(process)
          || reported.get(process.number())
          || isPastTrimmed(process)) {
        vouched.put(process.history(), spare.isGone(process) ? process.known() : Standing.FOR_GOOD);
      } else if (standing.vouched().containsKey(process.history())) {
        vouched.put(process.history(), vouchedThrough(process));
      }
    }
    return vouched;
  }

  private boolean isPastTrimmed(Timeline process) {
    return followsTrimmed(process, process.known()) == Answer.YES;
  }

  private boolean isStranger(Timeline process) {
    return !cleared.get(process.number())
        && vouchedThrough(process) != Standing.FOR_GOOD
        && roles.includes(process);
  }

  private long vouchedThrough(Timeline process) {
    return standing.vouched().getOrDefault(process.history(), NO_START);
  }

  private void examine(Timeline process) {
    long start = firstStart(process);
    if (start == NO_START || arming.endedBefore(process.wallAt(start))) {
      return;
    }
    Answer follows = followsTrimmed(process, start);
    if (follows == Answer.YES) {
      cleared.set(process.number());
      return;
    }
    undecided |= follows == Answer.LATE;
    reported.set(process.number());
    missed.add(
        base.trimmed(process.process(), "it took part before it had heard of trimmed history"));
  }

  /** No interval of the watch starts earlier on it, but for those that were vouched for. */
  private long firstStart(Timeline process) {
    long after = vouchedThrough(process);
    if (process.known() <= after) {
      return NO_START;
    }
    if (roles.holdsUnraised(process)) {
      return Math.max(0, after);
    }
    List<Integer> flags = roles.raisedFlags(process);
    if (flags.stream().allMatch(flag -> process.changeCount(flag, true) == 0)) {
      return NO_START;
    }
    EventCursor event = new EventCursor(process, process.positionAt(Math.max(0, after)));
    for (; event.hasNext(); event.skip()) {
      if (event.time() > after && event.raises() && flags.contains(event.flag())) {
        return event.time();
      }
    }
    return NO_START;
  }

  private Answer followsTrimmed(Timeline process, long time) {
    for (Cutoff cutoff : base.cutoffs()) {
      Timeline other = run.timeline(cutoff.history());
      if (other.known() < cutoff.time() || !other.isOpened()) {
        return Answer.LATE;
      }
      if (other != process && cutoff.lastEvent() > 0 && roles.includes(other)) {
        Cone past = cones.of(process, time);
        Answer answer = past.contains(other, cutoff.lastEvent());
        if (answer != Answer.YES) {
          return answer;
        }
      }
    }
    return Answer.YES;
  }
}
