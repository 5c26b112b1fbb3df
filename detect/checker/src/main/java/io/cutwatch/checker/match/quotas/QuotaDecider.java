package io.cutwatch.checker.match.quotas;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Finding;
import io.cutwatch.checker.match.elimination.Share;
import io.cutwatch.checker.match.elimination.SweepPosition;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.keys.Newcomer;
import io.cutwatch.checker.match.keys.SeekableIntervals;
import io.cutwatch.checker.match.keys.TrackedIntervals;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.pattern.LeastBinding;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.pattern.NamedTerms;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.match.results.UnreadTails;
import io.cutwatch.checker.match.retention.CommonPast;
import io.cutwatch.checker.match.retention.TrimBounds;
import io.cutwatch.checker.match.variables.Decisions;
import io.cutwatch.checker.match.variables.Join;
import io.cutwatch.checker.match.variables.Outset;
import io.cutwatch.checker.match.variables.PendingInstances;
import io.cutwatch.checker.match.variables.RetryQueues;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides the instances of a pattern with quotas, each by a {@link Sweep}. Every start that could
 * complete a match proposes its instance, so a pending instance need only say where the next sweep
 * begins.
 */
public final class QuotaDecider implements Decisions {
  private static final int INSTANCE_EFFORT = 40;

  /** A longer part is left to the sweep, which looks at it once for all the starts of a step. */
  private static final int MAX_TERMS_AT_EACH_START = 16;

  // The words of an entry: a sweep position, and whether a match waits for the other processes.
  private static final int WALL = 0;
  private static final int TIME = 1;
  private static final int HAS_MATCH = 2;
  private static final int WORDS = 3;

  private final Join.Context context;
  private final WatchContext watch;
  private final Effort effort;
  private final Pattern pattern;
  private final PendingInstances pendingInstances;
  private final RetryQueues retries;
  private final Share share;
  private final Outset outset;
  private final Demands demands;
  private final LastStartSearch.Tools tools;
  private final boolean counts;
  private final boolean positive;

  /** The pending instance that was left when the effort ran out, with its work so far. */
  private long unfinished = NULL;

  /** A scout's instances whose sweep the effort cut short. No change is taken before they go on. */
  private final LongHashSet interrupted = new LongHashSet();

  private @Nullable Sweep sweep;

  /** The run's version when that sweep was begun. */
  private long sweptIn;

  private @Nullable Finding finding;
  private String waitingFor = "";

  /**
   * The process that a match last waited for. Asking it first mostly spares a look at all others.
   */
  private @Nullable Timeline laggard;

  /** {@code holds} go by the place of their terms among the loose atoms. */
  public QuotaDecider(Join.Context context, Outset outset, Map<Integer, Lanes> holds) {
    this.context = context;
    watch = context.watch();
    pattern = context.pattern();
    effort = watch.shard().effort();
    pendingInstances = new PendingInstances(watch.shard(), pattern);
    retries = new RetryQueues(watch.shard());
    share = new Share(watch, pattern);
    this.outset = outset;
    demands = new Demands(watch.run(), holds, watch.limits().findsOutages());
    tools = new LastStartSearch.Tools(context);
    counts = pattern.looseAtoms().stream().anyMatch(a -> pattern.termOf(a).counts());
    positive = pattern.allAtoms().noneMatch(Atom::negated);
  }

  @Override
  public boolean propose(Instance instance, Binding binding) {
    Newcomer newcomer = context.index().newcomer();
    SweepPosition start = SweepPosition.inCount(newcomer.process(), newcomer.start());
    return propose(
        instance,
        binding,
        start,
        newcomer.process(),
        () -> isShort(demands.of(instance), newcomer));
  }

  /**
   * The same for a start that the index does not have as its newcomer.
   *
   * @param starter its process, or null if it stands for any starts from there on
   */
  public boolean propose(
      Instance instance, Binding binding, SweepPosition start, @Nullable Timeline starter) {
    return propose(instance, binding, start, starter, () -> false);
  }

  private boolean propose(
      Instance instance,
      Binding binding,
      SweepPosition start,
      @Nullable Timeline starter,
      BooleanSupplier isHopeless) {
    effort.spend(INSTANCE_EFFORT);
    if (watch.isDetected(instance)) {
      return true;
    }
    long pendingInstance = pendingInstances.find(instance);
    boolean pending = pendingInstances.isPending(pendingInstance);
    unfinished = NULL;
    if (!pending || mustGoBack(pendingInstance, instance, start, starter)) {
      if (isHopeless.getAsBoolean()) {
        return false;
      }
      pendingInstance =
          pendingInstance == NULL
              ? pendingInstances.create(instance, binding, WORDS)
              : pendingInstance;
      suspend(pendingInstance, start, pending && hasMatch(pendingInstance));
    }
    retries.renew(pendingInstance);
    retries.makeReady(pendingInstance);
    return false;
  }

  /**
   * A sweep that goes back finds the waiting match again, which may be costly. It need not for a
   * start that can match only with one at the instance's place, or later.
   */
  private boolean mustGoBack(
      long pendingInstance, Instance instance, SweepPosition start, @Nullable Timeline starter) {
    SweepPosition place = placeOf(pendingInstance);
    if (!start.isBefore(place)) {
      return false;
    }
    if (starter == null || !hasMatch(pendingInstance)) {
      return true;
    }
    tools.member.arrive(starter, start.time());
    return new CandidateSources(context, demands.of(instance)).mayMatchBefore(place, tools.member);
  }

  private SweepPosition firstSinceOutset(Instance instance, SweepPosition start) {
    SweepPosition first = start;
    var sources = new CandidateSources(context, demands.of(instance));
    for (CandidateSources.Source source : sources.all().toList()) {
      SeekableIntervals part = sources.intervals(source);
      long since = outset.timeOf(part);
      part.moveTo(since);
      if (part.findHead()) {
        SweepPosition own = SweepPosition.inCount(source.process(), Math.max(since, part.start()));
        first = own.isBefore(first) ? own : first;
      }
    }
    return first;
  }

  /** Whether some demand has too few intervals that may overlap the newcomer. */
  private boolean isShort(List<Demand> all, Newcomer newcomer) {
    for (int i = 0; i < all.size() && !effort.exhausted(); i++) {
      int index = (tools.scarce + i) % all.size();
      Demand demand = all.get(index);
      if (demand.values().size() > watch.run().thresholds().cap(MAX_TERMS_AT_EACH_START)) {
        continue;
      }
      long suppliers =
          demand.processes().stream()
              .filter(process -> maySupply(demand, process, newcomer))
              .limit(demand.count())
              .count();
      if (suppliers < demand.count()) {
        tools.scarce = index;
        return true;
      }
    }
    return false;
  }

  private SeekableIntervals partOn(Demand demand, Timeline process) {
    List<Literal> literals = demand.partOn(process);
    effort.spend((long) Join.LOOKUP_EFFORT * literals.size());
    long through = context.indexedThrough().applyAsLong(process);
    return new TrackedIntervals(literals, context.index(), through);
  }

  private boolean maySupply(Demand demand, Timeline process, Newcomer newcomer) {
    SeekableIntervals part = partOn(demand, process);
    part.moveTo(part.lastExcluded(newcomer));
    part.paceBy(effort);
    return part.findHead() || part.isPaused() || part.lack() == TrackedIntervals.Lack.KNOWLEDGE;
  }

  @Override
  public boolean isPending(Instance instance) {
    return pendingInstances.isPending(pendingInstances.find(instance));
  }

  @Override
  public boolean retry() {
    while (!effort.exhausted() && watch.hasRoom()) {
      long pendingInstance = retries.next();
      if (pendingInstance == NULL) {
        return false;
      }
      effort.spend(INSTANCE_EFFORT);
      if (pendingInstances.isPending(pendingInstance)) {
        decide(pendingInstance);
      }
    }
    return effort.exhausted();
  }

  private void decide(long pendingInstance) {
    boolean resumed = interrupted.remove(pendingInstance);
    Binding binding = pendingInstances.binding(pendingInstance);
    var instance = new Instance(pattern, binding);
    if (!share.owns(instance, binding)) {
      unfinished = NULL;
      pendingInstances.close(pendingInstance);
      return;
    }
    Sweep own = pendingInstance == unfinished ? sweep : begin(pendingInstance, instance, resumed);
    unfinished = NULL;
    if (own == null) {
      return;
    }
    boolean done = own.advance() && report(own, instance, binding);
    SweepPosition rest = own.rest();
    if (outset.isOfAScout() && !done) {
      interrupted.add(pendingInstance);
    }
    if (!done) {
      suspend(pendingInstance, Objects.requireNonNullElse(rest, placeOf(pendingInstance)), false);
      retries.makeReady(pendingInstance);
      unfinished = pendingInstance;
    } else if (rest == null || watch.isDetected(instance)) {
      pendingInstances.close(pendingInstance);
    } else if (outset.leavesToWatch(own.awaited())) {
      // It is not tried again, but its place may be from before the outset.
      suspend(pendingInstance, rest, false);
    } else {
      suspend(pendingInstance, rest, own.awaitsOthers());
      retries.park(pendingInstance);
      retries.noteTryBegunIn(sweptIn);
      Timeline awaited = own.awaited();
      retries.wakeAt(pendingInstance, awaited == null ? null : tools.elimination.unseen());
      waitingFor =
          own.awaitsOthers()
              ? own.candidateSources().awaitedFor(rest.wall())
              : awaited == null ? "" : "more history from " + awaited.describe();
    }
    sweep = done ? null : own;
  }

  /** Null if there is nothing to do now. */
  private @Nullable Sweep begin(long pendingInstance, Instance instance, boolean resumed) {
    finding = null;
    sweptIn = watch.run().version();
    if (watch.isDetected(instance) || watch.yieldsToRival(instance) || yieldsToTwin(instance)) {
      pendingInstances.close(pendingInstance);
      return null;
    }
    SweepPosition from = placeOf(pendingInstance);
    if (hasMatch(pendingInstance) && awaitsLaggard(instance, from)) {
      retries.park(pendingInstance);
      return null;
    }
    var candidateSources = new CandidateSources(context, demands.of(instance));
    if (hasMatch(pendingInstance) && !candidateSources.isKnownThrough(from.wall())) {
      retries.park(pendingInstance);
      waitingFor = candidateSources.awaitedFor(from.wall());
      laggard = candidateSources.laggard(from.wall());
      return null;
    }
    // While the instance waited, a scout may have passed over a start before its place.
    if (outset.isOfAScout() && !resumed) {
      from = firstSinceOutset(instance, from);
    }
    return new Sweep(tools, candidateSources, from, counts, positive);
  }

  private boolean awaitsLaggard(Instance instance, SweepPosition from) {
    return laggard != null
        && CandidateSources.holdsUp(context, laggard, from.wall())
        && demands.of(instance).stream().anyMatch(demand -> demand.processes().contains(laggard));
  }

  /** Notes the instance as detected if another binding that gives the same terms was. */
  private boolean yieldsToTwin(Instance instance) {
    Instance reported = instance.withoutImplied(watch.run());
    boolean yields =
        reported != instance && (watch.isDetected(reported) || watch.yieldsToRival(reported));
    if (yields) {
      watch.markDetected(instance);
    }
    return yields;
  }

  /** For one that has a match. An instance with the same terms has it too, and reports it. */
  private boolean leavesToLeastAlike(Instance instance, Instance reported) {
    Instance least = NamedTerms.leastAlike(watch.run(), pattern, instance);
    boolean leaves = !least.withoutImplied(watch.run()).id().equals(reported.id());
    if (leaves) {
      watch.markDetected(instance);
    }
    return leaves;
  }

  /** Reports the sweep's match, if it is time to. Returns false if the effort ran out first. */
  private boolean report(Sweep done, Instance instance, Binding binding) {
    LastStartSearch.Match match = done.best();
    if (match == null) {
      return true;
    }
    CandidateSources sources = done.candidateSources();
    List<Literal> literals = sources.literalsOf(match.chosen());
    // While few processes shared names, each combination of them was an instance.
    if (!counts && wasReported(new Instance(literals))) {
      watch.markDetected(instance);
      return true;
    }
    Instance reported = instance.withoutImplied(watch.run());
    if (finding == null) {
      // The sweep may have judged the match many turns ago.
      boolean fresh = sweptIn == watch.run().version();
      List<SeekableIntervals> heads = fresh ? match.parts() : sources.partsOf(match.chosen());
      if ((!fresh && tools.elimination.judge(heads, () -> false) != null)
          || shouldAwaitHistory(heads)
          || leavesToLeastAlike(instance, reported)) {
        return true;
      }
      if (done.mayBePreceded()) {
        watch.skippedCandidate();
      }
      finding = watch.find(new Instance(reported, literals), heads, sources.gapsBefore(heads));
    }
    if (finding == null || finding.proof().prepare()) {
      return false;
    }
    context.index().numbering().forgetIfFull();
    List<Literal> implied =
        reported == instance
            ? List.of()
            : literals.stream().filter(each -> instance.implies(each, watch.run())).toList();
    if (watch.report(finding, LeastBinding.of(pattern, reported, implied, binding))
        && reported != instance) {
      watch.markDetected(instance);
    }
    return true;
  }

  /** A checker that has started anew may know that only from the ledger. */
  private boolean wasReported(Instance combination) {
    return watch.isDetected(combination) || watch.needsNoProof(combination);
  }

  private boolean shouldAwaitHistory(List<SeekableIntervals> heads) {
    return watch.shouldAwaitEnds(heads) || new UnreadTails(watch.shard(), heads).areAwaited();
  }

  private void suspend(long pendingInstance, SweepPosition from, boolean hasMatch) {
    pendingInstances.suspend(
        pendingInstance, new long[] {from.wall(), from.time(), hasMatch ? 1 : 0});
  }

  private SweepPosition placeOf(long pendingInstance) {
    return new SweepPosition(
        pendingInstances.place(pendingInstance, WALL),
        pendingInstances.place(pendingInstance, TIME));
  }

  private boolean hasMatch(long pendingInstance) {
    return pendingInstances.place(pendingInstance, HAS_MATCH) != 0;
  }

  @Override
  public void forgetUnfinished() {
    unfinished = NULL;
  }

  @Override
  public RetryQueues retries() {
    return retries;
  }

  @Override
  public String waitingFor() {
    return retries.isWaitingForHistory() ? waitingFor : "";
  }

  @Override
  public @Nullable ToLongFunction<Timeline> need(TrimBounds bounds) {
    Map<Timeline, Long> untried = new HashMap<>();
    boolean said =
        retries.allQueuedMatch(
            pendingInstance -> {
              effort.spend(INSTANCE_EFFORT);
              if (pendingInstances.isPending(pendingInstance)) {
                noteUntried(pendingInstance, untried);
              }
              return !effort.exhausted();
            });
    ToLongFunction<Timeline> indexed = context.indexedThrough();
    return said ? process -> untried.getOrDefault(process, indexed.applyAsLong(process)) : null;
  }

  /**
   * Lowers each process's time to just before the first start that the pending instance has yet to
   * try.
   */
  private void noteUntried(long pendingInstance, Map<Timeline, Long> untried) {
    var instance = new Instance(pattern, pendingInstances.binding(pendingInstance));
    var candidateSources = new CandidateSources(context, demands.of(instance));
    SweepPosition place = placeOf(pendingInstance);
    for (CandidateSources.Source source : candidateSources.all().toList()) {
      SeekableIntervals part = candidateSources.from(place, source);
      if (CandidateSources.seek(part, place)) {
        untried.merge(source.process(), Math.max(CommonPast.NOTHING, part.start() - 1), Math::min);
      }
    }
  }

  @Override
  public boolean isIdle() {
    return retries.allQueuedMatch(pendingInstance -> !pendingInstances.isPending(pendingInstance));
  }

  @Override
  public void close() {
    tools.heap.release();
  }

  @Override
  public void save(Saver out) {
    pendingInstances.save(out);
    retries.save(out);
  }

  @Override
  public void load(Loader in) {
    pendingInstances.load(in);
    retries.load(in);
  }
}
