package io.cutwatch.checker.match.gauges;

import static io.cutwatch.checker.scratch.Scratch.NULL;
import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Elimination;
import io.cutwatch.checker.match.elimination.Finding;
import io.cutwatch.checker.match.elimination.Intervals;
import io.cutwatch.checker.match.elimination.Share;
import io.cutwatch.checker.match.elimination.SweepPosition;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.keys.Newcomer;
import io.cutwatch.checker.match.keys.TrackedIntervals;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.pattern.LeastBinding;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.match.quotas.MatchPast;
import io.cutwatch.checker.match.retention.TrimBounds;
import io.cutwatch.checker.match.variables.Decisions;
import io.cutwatch.checker.match.variables.Join;
import io.cutwatch.checker.match.variables.Outset;
import io.cutwatch.checker.match.variables.PendingInstances;
import io.cutwatch.checker.match.variables.RetryQueues;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides the instances of a pattern that compares two processes, each by a {@link PairSweep}.
 * Every start that could complete a match proposes its instance, but for the end of a gap.
 *
 * <pre>
 * pending:  where the next sweep begins; where an interrupted one goes on;
 *           for each part, a time at which its history was in a gap, plus 1, or else 0
 * </pre>
 */
final class PairDecider implements Decisions {
  private static final int INSTANCE_EFFORT = 40;
  private static final int BEGIN = 0;
  private static final int RESUME = 2;
  private static final int GAPS = 4;
  private static final long NOWHERE = -1;

  private final Join.Context context;
  private final WatchContext watch;
  private final Effort effort;
  private final Pattern pattern;
  private final Pairing pairing;
  private final Outset outset;
  private final Share share;
  private final PendingInstances pending;
  private final RetryQueues retries;
  private final Elimination elimination;
  private String waitingFor = "";

  PairDecider(Join.Context context, Pairing pairing, Outset outset) {
    this.context = context;
    this.pairing = pairing;
    this.outset = outset;
    watch = context.watch();
    pattern = context.pattern();
    effort = watch.shard().effort();
    share = new Share(watch, pattern);
    pending = new PendingInstances(watch.shard(), pattern);
    retries = new RetryQueues(watch.shard());
    elimination = new Elimination(watch);
  }

  @Override
  public boolean propose(Instance instance, Binding binding) {
    effort.spend(INSTANCE_EFFORT);
    if (watch.isDetected(instance)) {
      return true;
    }
    // An instance whose sides can change places is proposed both ways round.
    if (!pairing.hasSuspects(binding)
        || !instance.parts().stream().allMatch(this::mayHold)
        || LeastBinding.swapsSides(pattern, instance, binding)) {
      return false;
    }
    Newcomer newcomer = context.index().newcomer();
    SweepPosition start = SweepPosition.of(newcomer.process(), newcomer.start());
    long entry = pending.find(instance);
    long[] words = new long[GAPS + (entry == NULL ? instance.parts().size() : 0)];
    put(words, BEGIN, entry == NULL ? start : SweepPosition.earlier(start, get(entry, BEGIN)));
    put(words, RESUME, null);
    entry = entry == NULL ? pending.create(instance, binding, words.length) : entry;
    pending.suspend(entry, words);
    retries.renew(entry);
    retries.makeReady(entry);
    return false;
  }

  /** A join looks at each raised flag alone, so a flag under NOT would bring a sweep each time. */
  private boolean mayHold(List<Literal> part) {
    if (part.stream().noneMatch(Literal::negated)) {
      return true;
    }
    Timeline process = part.get(0).process();
    long through = context.indexedThrough().applyAsLong(process);
    var flags = new TrackedIntervals(part, context.index(), through);
    flags.moveTo(flags.lastExcluded(context.index().newcomer()));
    flags.paceBy(effort);
    return flags.findHead() || flags.isPaused() || process.breaks().isInGap(through);
  }

  private @Nullable SweepPosition get(long entry, int at) {
    long time = pending.place(entry, at + 1);
    return time == NOWHERE ? null : new SweepPosition(pending.place(entry, at), time);
  }

  private static void put(long[] words, int at, @Nullable SweepPosition position) {
    words[at] = position == null ? 0 : position.wall();
    words[at + 1] = position == null ? NOWHERE : position.time();
  }

  @Override
  public boolean retry() {
    while (!effort.exhausted() && watch.hasRoom()) {
      long entry = retries.next();
      if (entry == NULL) {
        return false;
      }
      effort.spend(INSTANCE_EFFORT);
      if (pending.isPending(entry) && decide(entry)) {
        pending.close(entry);
      }
    }
    return effort.exhausted();
  }

  /** Returns whether only a further proposal can bring a detection. */
  private boolean decide(long entry) {
    Binding binding = pending.binding(entry);
    var instance = new Instance(pattern, binding);
    if (!share.owns(instance, binding)
        || watch.isDetected(instance)
        || watch.yieldsToRival(instance)) {
      return true;
    }
    List<Literal> sides = pattern.pairedAtoms().stream().map(binding::ground).toList();
    var sweep = new PairSweep(context, pairing, elimination, instance, sides);
    SweepPosition resume = get(entry, RESUME);
    long[] words = new long[GAPS + sweep.parts().size()];
    SweepPosition first =
        SweepPosition.earlier(
            resume == null ? firstStart(entry, sweep) : resume, endsOfGaps(entry, sweep, words));
    PairSweep.Outcome outcome = first == null ? PairSweep.Outcome.NONE : sweep.from(first);
    SweepPosition passedEarlier = resume == null ? null : get(entry, BEGIN);
    if (outcome == PairSweep.Outcome.MATCHED && passedEarlier != null) {
      // History that has come since the interruption may prove what was passed over before it.
      outcome =
          sweep.atOnceFrom(requireNonNull(SweepPosition.earlier(passedEarlier, sweep.position())));
    }
    SweepPosition undecided = SweepPosition.earlier(passedEarlier, sweep.passedOver());
    if (outcome == PairSweep.Outcome.MATCHED && report(sweep, instance, binding)) {
      return true;
    }
    boolean interrupted = outcome == PairSweep.Outcome.INTERRUPTED;
    SweepPosition stop = outcome == PairSweep.Outcome.NONE ? null : sweep.position();
    put(words, BEGIN, interrupted ? undecided : SweepPosition.earlier(undecided, stop));
    put(words, RESUME, interrupted ? stop : null);
    if (stop == null
        && undecided == null
        && Arrays.stream(words).skip(GAPS).allMatch(gap -> gap == 0)) {
      return true;
    }
    pending.suspend(entry, words);
    await(entry, outcome, sweep.awaited());
    return false;
  }

  private void await(long entry, PairSweep.Outcome outcome, @Nullable Timeline awaited) {
    if (outcome == PairSweep.Outcome.INTERRUPTED) {
      retries.makeReady(entry);
    } else if (!outset.leavesToWatch(awaited)) {
      retries.park(entry);
      retries.wakeAt(entry, outcome == PairSweep.Outcome.UNDECIDED ? elimination.unseen() : null);
      String why =
          outcome == PairSweep.Outcome.PREMATURE ? ", in case it has an earlier match" : "";
      waitingFor = awaited == null ? "" : "more history from " + awaited.describe() + why;
    }
  }

  /** A scout may have passed over any start since it set out. */
  private @Nullable SweepPosition firstStart(long entry, PairSweep sweep) {
    SweepPosition first = get(entry, BEGIN);
    for (Intervals part : outset.isOfAScout() ? sweep.parts() : List.<Intervals>of()) {
      first = SweepPosition.earlier(first, SweepPosition.of(part.timeline(), outset.timeOf(part)));
    }
    return first;
  }

  /** Notes which histories are in gaps. Returns a place before the ends of those that were. */
  private @Nullable SweepPosition endsOfGaps(long entry, PairSweep sweep, long[] words) {
    SweepPosition first = null;
    for (int at = GAPS; at < words.length; at++) {
      Intervals part = sweep.parts().get(at - GAPS);
      Breaks breaks = part.timeline().breaks();
      long before = pending.place(entry, at) - 1;
      if (before >= 0 && breaks.nextSplit(before) <= part.through()) {
        first =
            SweepPosition.earlier(
                first, SweepPosition.of(part.timeline(), breaks.nextSplit(before)));
      }
      words[at] = breaks.isInGap(part.through()) ? part.through() + 1 : 0;
    }
    return first;
  }

  private boolean report(PairSweep sweep, Instance instance, Binding binding) {
    if (watch.shouldAwaitEnds(sweep.parts())) {
      return false;
    }
    Finding found = watch.find(instance, sweep.parts(), MatchPast.ownLosses(watch, sweep.parts()));
    return found != null
        && !found.proof().isPremature()
        && watch.report(found, LeastBinding.of(pattern, instance, binding));
  }

  @Override
  public @Nullable ToLongFunction<Timeline> need(TrimBounds bounds) {
    Map<Timeline, Long> untried = new HashMap<>();
    boolean said =
        retries.allQueuedMatch(
            entry -> {
              effort.spend(INSTANCE_EFFORT);
              if (pending.isPending(entry)) {
                noteUntried(entry, untried);
              }
              return !effort.exhausted();
            });
    return said
        ? process -> untried.getOrDefault(process, context.indexedThrough().applyAsLong(process))
        : null;
  }

  /** Lowers each process's time to the last that lies before the instance's next sweep. */
  private void noteUntried(long entry, Map<Timeline, Long> untried) {
    SweepPosition first = SweepPosition.earlier(get(entry, BEGIN), get(entry, RESUME));
    List<Timeline> processes =
        new Instance(pattern, pending.binding(entry))
            .literals().stream()
                .map(Literal::process)
                .distinct()
                .sorted(LeastBinding.BY_NAME)
                .toList();
    for (int part = 0; part < processes.size(); part++) {
      Timeline process = processes.get(part);
      long inGap = pending.place(entry, GAPS + part) - 1;
      long high = inGap >= 0 ? inGap : context.indexedThrough().applyAsLong(process);
      long low = first == null ? high : Math.min(high, watch.origin().floor(process));
      while (first != null && low < high) {
        long middle = (low + high + 1) >>> 1;
        if (SweepPosition.of(process, middle).isBefore(first)) {
          low = middle;
        } else {
          high = middle - 1;
        }
      }
      untried.merge(process, low, Math::min);
    }
  }

  @Override
  public RetryQueues retries() {
    return retries;
  }

  @Override
  public boolean isPending(Instance instance) {
    return pending.isPending(pending.find(instance));
  }

  @Override
  public String waitingFor() {
    return retries.isWaitingForHistory() ? waitingFor : "";
  }

  @Override
  public boolean isIdle() {
    return retries.allQueuedMatch(entry -> !pending.isPending(entry));
  }

  @Override
  public void save(Saver out) {
    pending.save(out);
    retries.save(out);
  }

  @Override
  public void load(Loader in) {
    pending.load(in);
    retries.load(in);
  }
}
