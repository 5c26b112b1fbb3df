package io.cutwatch.checker.match.quotas;

import static io.cutwatch.checker.scratch.Scratch.NULL;
import static io.cutwatch.history.HistoryFormat.NO_WALL;
import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Elimination;
import io.cutwatch.checker.match.elimination.Reading;
import io.cutwatch.checker.match.elimination.SweepPosition;
import io.cutwatch.checker.match.keys.SeekableIntervals;
import io.cutwatch.checker.match.keys.TrackedIntervals;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.retention.CommonPast;
import io.cutwatch.checker.match.retention.TrimBounds;
import io.cutwatch.checker.match.variables.Join;
import io.cutwatch.checker.match.variables.Outset;
import io.cutwatch.checker.match.variables.QueuedDecisions;
import io.cutwatch.model.Clocks.Distance;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides instances by a {@link Sweep} each. Every start that could complete a match proposes its
 * instance, so a pending instance need only say where the next sweep begins.
 */
public abstract class SweepDecider extends QueuedDecisions {

  // The words of an entry. The first two are a sweep position.
  private static final int WALL = 0;
  private static final int TIME = 1;
  private static final int STATE = 2;

  /** FOR counts from no sooner in any match that is left. */
  private static final int LEAST_WALL = 3;

  /** How often it has been proposed since its last sweep. */
  private static final int PROPOSALS = 4;

  private static final int WORDS = 5;

  // Its states. In the last, a match waits for the other processes.
  private static final int UNSWEPT = 0;
  private static final int SWEPT = 1;
  private static final int HAS_MATCH = 2;

  protected final Join.Context context;
  final Demands demands;
  final LastStartSearch.Tools tools;

  /** The pending instance that was left when the effort ran out, with its work so far. */
  private long unfinished = NULL;

  /** A scout's instances whose sweep the effort cut short. No change is taken before they go on. */
  private final LongHashSet interrupted = new LongHashSet();

  private @Nullable Sweep sweep;

  /** The process that had been seen alive latest, in this version of the run. */
  private @Nullable Timeline lastSeen;

  private long lastSeenIn = -1;
  private String waitingFor = "";

  /**
   * The process that a match last waited for. Asking it first mostly spares a look at all others.
   */
  private @Nullable Timeline laggard;

  /** {@code holds} go by the place of their terms among the loose atoms. */
  protected SweepDecider(Join.Context context, Outset outset, Map<Integer, Lanes> holds) {
    super(context.watch(), context.watch().shard(), context.pattern(), outset);
    this.context = context;
    demands = new Demands(watch.run(), holds, watch.limits().findsOutages());
    tools = new LastStartSearch.Tools(context);
  }

  protected abstract Sweep sweep(
      Instance instance, Binding binding, CandidateSources sources, SweepPosition from);

  protected SeekableIntervals intervalsOf(List<Literal> part, long through) {
    return new TrackedIntervals(part, context.index(), through);
  }

  /** As {@link QuotaDecider.Refutation#refutes}. */
  boolean refutes(Instance instance, Binding binding, long leastWall, boolean butTheNewcomer) {
    return false;
  }

  private boolean isRefuted(
      long pendingInstance, Instance instance, Binding binding, boolean butTheNewcomer) {
    return word(pendingInstance, STATE) == UNSWEPT
        && refutes(instance, binding, word(pendingInstance, LEAST_WALL), butTheNewcomer);
  }

  /** The one whose sighting a sweep that has stopped waits for. */
  protected final Elimination elimination() {
    return tools.elimination;
  }

  private CandidateSources sourcesOf(Instance instance) {
    return new CandidateSources(context, demands.of(instance), this::intervalsOf);
  }

  /**
   * As {@link #propose(Instance, Binding)}.
   *
   * @param starter the process of the index's newcomer, or null if it stands for any starts from
   *     there on
   */
  protected final boolean propose(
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
    unfinished = NULL;
    if (pendingInstance != NULL
        && starter != null
        && isRefuted(pendingInstance, instance, binding, true)) {
      pendingInstances.close(pendingInstance);
      pendingInstance = NULL;
    }
    boolean isNew = pendingInstance == NULL;
    boolean goesBack = isNew || mustGoBack(pendingInstance, instance, start, starter);
    if (goesBack && isHopeless.getAsBoolean()) {
      return false;
    }
    long wall = starter == null ? NO_WALL : context.index().newcomer().wall();
    if (isNew) {
      pendingInstance = pendingInstances.create(instance, binding, WORDS);
      suspend(pendingInstance, start, UNSWEPT, wall, 1);
    } else {
      suspend(
          pendingInstance,
          goesBack ? start : placeOf(pendingInstance),
          word(pendingInstance, STATE),
          Math.min(wall, word(pendingInstance, LEAST_WALL)),
          word(pendingInstance, PROPOSALS) + 1);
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
    return mayMatchBefore(instance, place);
  }

  /** Whether the index's newcomer may be in a match whose starts all come before this moment. */
  boolean mayMatchBefore(Instance instance, SweepPosition moment) {
    return sourcesOf(instance).mayMatchBefore(moment, tools.member);
  }

  private SweepPosition firstSinceOutset(Instance instance, SweepPosition start) {
    SweepPosition first = start;
    CandidateSources sources = sourcesOf(instance);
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

  @Override
  protected void retry(long pendingInstance) {
    boolean resumed = interrupted.remove(pendingInstance);
    Binding binding = pendingInstances.binding(pendingInstance);
    var instance = new Instance(pattern, binding);
    if (!share.owns(instance, binding)) {
      unfinished = NULL;
      pendingInstances.close(pendingInstance);
      return;
    }
    boolean goesOn = pendingInstance == unfinished;
    Sweep own = goesOn ? sweep : begin(pendingInstance, instance, binding, resumed);
    unfinished = NULL;
    if (own == null) {
      return;
    }
    boolean done = own.advance();
    // It may have seen a restart end one interval, and lacked the next: see Restarts.
    SweepPosition missed = goesOn ? own.sources.firstSplitSince() : null;
    SweepPosition rest = SweepPosition.earlier(own.rest(), missed);
    if (outset.isOfAScout() && !done) {
      interrupted.add(pendingInstance);
    }
    if (!done || missed != null) {
      suspend(
          pendingInstance,
          Objects.requireNonNullElse(rest, placeOf(pendingInstance)),
          SWEPT,
          NO_WALL,
          0);
      retries.makeReady(pendingInstance);
      unfinished = done ? NULL : pendingInstance;
    } else if (rest == null || watch.isDetected(instance)) {
      pendingInstances.close(pendingInstance);
    } else if (outset.leavesToWatch(own.awaited())) {
      // It is not tried again, but its place may be from before the outset.
      suspend(pendingInstance, rest, SWEPT, NO_WALL, 0);
    } else {
      long leastWall = own.sources.leastWallFrom(rest);
      suspend(pendingInstance, rest, own.awaitsOthers() ? HAS_MATCH : SWEPT, leastWall, 0);
      retries.park(pendingInstance);
      retries.noteTryBegunIn(own.begunIn);
      retries.wakeAt(pendingInstance, own.awaited() == null ? null : tools.elimination.unseen());
      waitingFor = own.waitingFor();
    }
    sweep = done ? null : own;
  }

  /** Null if there is nothing to do now. */
  private @Nullable Sweep begin(
      long pendingInstance, Instance instance, Binding binding, boolean resumed) {

    if (watch.isDetected(instance)
        || watch.yieldsToRival(instance)
        || yieldsToTwin(instance)
        || isRefuted(pendingInstance, instance, binding, false)) {
      pendingInstances.close(pendingInstance);
      return null;
    }
    // A sweep looks at every process, which as many proposals pay for.
    Reading needed =
        word(pendingInstance, PROPOSALS) < watch.run().opened().size()
            ? sightingNeeded(word(pendingInstance, LEAST_WALL))
            : null;
    if (needed != null) {
      retries.sleep(pendingInstance, needed);
      return null;
    }
    SweepPosition from = placeOf(pendingInstance);
    if (hasMatch(pendingInstance) && awaitsLaggard(instance, from)) {
      retries.park(pendingInstance);
      return null;
    }
    CandidateSources candidateSources = sourcesOf(instance);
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
    return sweep(instance, binding, candidateSources, from);
  }

  /** Under FOR, no match is complete until some process has been seen so long after its starts. */
  private @Nullable Reading sightingNeeded(long leastWall) {
    RunIndex run = watch.run();
    long lasting = -watch.limits().slackMicros();
    if (lasting <= 0 || leastWall == NO_WALL || run.facts().finished()) {
      return null;
    }
    if (lastSeenIn != run.version()) {
      lastSeenIn = run.version();
      lastSeen = Collections.max(run.opened(), Comparator.comparingLong(Timeline::lastAliveWall));
    }
    long due = run.clocks().earliest(leastWall, lasting, Distance.APART);
    return requireNonNull(lastSeen).lastAliveWall() < due ? new Reading(lastSeen, due) : null;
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

  private void suspend(
      long pendingInstance, SweepPosition from, long state, long leastWall, long proposals) {
    pendingInstances.suspend(
        pendingInstance, new long[] {from.wall(), from.time(), state, leastWall, proposals});
  }

  private long word(long pendingInstance, int word) {
    return pendingInstances.place(pendingInstance, word);
  }

  private SweepPosition placeOf(long pendingInstance) {
    return new SweepPosition(word(pendingInstance, WALL), word(pendingInstance, TIME));
  }

  private boolean hasMatch(long pendingInstance) {
    return word(pendingInstance, STATE) == HAS_MATCH;
  }

  @Override
  public void forgetUnfinished() {
    unfinished = NULL;
  }

  @Override
  public String waitingFor() {
    return retries.isWaitingForHistory() ? waitingFor : "";
  }

  @Override
  public @Nullable ToLongFunction<Timeline> need(TrimBounds bounds) {
    Map<Timeline, Long> untried = new HashMap<>();
    boolean said = forEachQueued(pendingInstance -> noteUntried(pendingInstance, untried));
    ToLongFunction<Timeline> indexed = context.indexedThrough();
    return said ? process -> untried.getOrDefault(process, indexed.applyAsLong(process)) : null;
  }

  /**
   * Lowers each process's time to just before the first start that the pending instance has yet to
   * try.
   */
  private void noteUntried(long pendingInstance, Map<Timeline, Long> untried) {
    var instance = new Instance(pattern, pendingInstances.binding(pendingInstance));
    CandidateSources candidateSources = sourcesOf(instance);
    SweepPosition place = placeOf(pendingInstance);
    for (CandidateSources.Source source : candidateSources.all().toList()) {
      SeekableIntervals part = candidateSources.from(place, source);
      if (CandidateSources.seek(part, place)) {
        untried.merge(source.process(), Math.max(CommonPast.NOTHING, part.start() - 1), Math::min);
      }
    }
  }

  @Override
  public void close() {
    tools.heap.release();
  }
}
