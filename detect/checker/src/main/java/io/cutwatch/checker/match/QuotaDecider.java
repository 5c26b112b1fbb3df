package io.cutwatch.checker.match;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.watch.AtLeast;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides the instances of a pattern with quotas, each by a {@link Sweep}. Every start that could
 * complete a match proposes its instance, so a prospect need only say where the next sweep begins.
 */
final class QuotaDecider implements Decisions {
  private static final int INSTANCE_EFFORT = 40;

  // The words of a prospect: a moment, and whether a match waits for the other processes.
  private static final int WALL = 0;
  private static final int TIME = 1;
  private static final int HAS_MATCH = 2;
  private static final int WORDS = 3;

  private final Join.Context context;
  private final WatchContext watch;
  private final Effort effort;
  private final Pattern pattern;
  private final Prospects prospects;
  private final Agenda agenda;
  private final Demands demands;
  private final Trial.Tools tools;
  private final boolean counts;
  private final boolean positive;

  /** The prospect that was left when the effort ran out, with its work so far. */
  private long unfinished = NULL;

  private @Nullable Sweep sweep;
  private @Nullable Proof proof;
  private String waitingFor = "";

  QuotaDecider(Join.Context context) {
    this.context = context;
    watch = context.watch();
    pattern = context.pattern();
    effort = watch.shard().effort();
    prospects = new Prospects(watch.shard(), pattern);
    agenda = new Agenda(watch.shard().scratch());
    demands = new Demands(watch.run());
    tools = new Trial.Tools(context);
    counts =
        pattern.looseAtoms().stream().anyMatch(a -> pattern.termOf(a).process() instanceof AtLeast);
    positive = pattern.allAtoms().noneMatch(Atom::negated);
  }

  @Override
  public boolean propose(Instance instance, Binding binding) {
    effort.spend(INSTANCE_EFFORT);
    if (watch.isDetected(instance)) {
      return true;
    }
    Newcomer newcomer = context.index().newcomer();
    Moment start = Moment.of(newcomer.process(), newcomer.start());
    long prospect = prospects.find(instance);
    boolean pending = prospects.isPending(prospect);
    unfinished = NULL;
    if (!pending || start.isBefore(placeOf(prospect))) {
      if (isShort(demands.of(instance), newcomer)) {
        return false;
      }
      prospect = prospect == NULL ? prospects.create(instance, binding, WORDS) : prospect;
      suspend(prospect, start, pending && hasMatch(prospect));
    }
    agenda.renew(prospect);
    agenda.makeReady(prospect);
    return false;
  }

  /** Whether some demand has too few intervals that may overlap the newcomer. */
  private boolean isShort(List<Demand> all, Newcomer newcomer) {
    for (int i = 0; i < all.size() && !effort.exhausted(); i++) {
      int index = (tools.scarce + i) % all.size();
      Demand demand = all.get(index);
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

  private boolean maySupply(Demand demand, Timeline process, Newcomer newcomer) {
    effort.spend(Join.LOOKUP_EFFORT);
    long through = context.indexedThrough().applyAsLong(process);
    var part = new TrackedIntervals(demand.partOn(process), context.index(), through);
    part.moveTo(part.lastExcluded(newcomer));
    return part.findHead() || part.lack() == TrackedIntervals.Lack.KNOWLEDGE;
  }

  @Override
  public boolean retry() {
    while (!effort.exhausted() && watch.hasRoom()) {
      long prospect = agenda.next();
      if (prospect == NULL) {
        return false;
      }
      effort.spend(INSTANCE_EFFORT);
      if (prospects.isPending(prospect)) {
        decide(prospect);
      }
    }
    return effort.exhausted();
  }

  private void decide(long prospect) {
    Binding binding = prospects.binding(prospect);
    var instance = new Instance(pattern, binding);
    Sweep own = prospect == unfinished ? sweep : begin(prospect, instance);
    unfinished = NULL;
    if (own == null) {
      return;
    }
    boolean done = own.advance() && report(own, instance, binding);
    Moment rest = own.rest();
    if (!done) {
      suspend(prospect, Objects.requireNonNullElse(rest, placeOf(prospect)), false);
      agenda.makeReady(prospect);
      unfinished = prospect;
    } else if (rest == null || watch.isDetected(instance)) {
      prospects.close(prospect);
    } else {
      suspend(prospect, rest, own.awaitsOthers());
      agenda.park(prospect);
      Timeline awaited = own.awaited();
      waitingFor =
          own.awaitsOthers()
              ? "every process to get past a match, in case one has an earlier match"
              : awaited == null ? "" : "more history from " + awaited.describe();
    }
    sweep = done ? null : own;
  }

  /** Null if there is nothing to do now. */
  private @Nullable Sweep begin(long prospect, Instance instance) {
    proof = null;
    if (watch.yieldsToRival(instance)) {
      prospects.close(prospect);
      return null;
    }
    var supplies = new Supplies(context, demands.of(instance));
    Moment from = placeOf(prospect);
    if (hasMatch(prospect) && !supplies.isKnownThrough(from.wall())) {
      agenda.park(prospect);
      return null;
    }
    return new Sweep(tools, supplies, from, counts, positive);
  }

  /** Reports the sweep's match, if it is time to. Returns false if the effort ran out first. */
  private boolean report(Sweep done, Instance instance, Binding binding) {
    Trial.Match match = done.best();
    if (match == null || (proof == null && watch.shouldAwaitEnds(match.parts()))) {
      return true;
    }
    List<Literal> literals = done.supplies().literalsOf(match.chosen());
    // While few processes shared names, each combination of them was an instance.
    if (!counts && watch.isDetected(new Instance(literals))) {
      watch.markDetected(instance);
      return true;
    }
    Proof begun = proof == null ? watch.startProof(match.parts()) : proof;
    proof = begun;
    if (begun.prepare()) {
      return false;
    }
    if (done.passedOver()) {
      watch.skippedCandidate();
    }
    watch.report(
        new Instance(instance, literals), LeastBinding.of(pattern, instance, binding), begun);
    return true;
  }

  private void suspend(long prospect, Moment from, boolean hasMatch) {
    prospects.suspend(prospect, new long[] {from.wall(), from.time(), hasMatch ? 1 : 0});
  }

  private Moment placeOf(long prospect) {
    return new Moment(prospects.place(prospect, WALL), prospects.place(prospect, TIME));
  }

  private boolean hasMatch(long prospect) {
    return prospects.place(prospect, HAS_MATCH) != 0;
  }

  @Override
  public void forgetUnfinished() {
    unfinished = NULL;
  }

  @Override
  public Agenda agenda() {
    return agenda;
  }

  @Override
  public String waitingFor() {
    return agenda.isWaitingForHistory() ? waitingFor : "";
  }

  @Override
  public @Nullable ToLongFunction<Timeline> need(Spare spare) {
    Map<Timeline, Long> untried = new HashMap<>();
    boolean said =
        agenda.allQueuedMatch(
            prospect -> {
              effort.spend(INSTANCE_EFFORT);
              if (prospects.isPending(prospect)) {
                noteUntried(prospect, untried);
              }
              return !effort.exhausted();
            });
    ToLongFunction<Timeline> indexed = context.indexedThrough();
    return said ? process -> untried.getOrDefault(process, indexed.applyAsLong(process)) : null;
  }

  /** Lowers each process's time to just before the first start that the prospect has yet to try. */
  private void noteUntried(long prospect, Map<Timeline, Long> untried) {
    var instance = new Instance(pattern, prospects.binding(prospect));
    var supplies = new Supplies(context, demands.of(instance));
    for (Supplies.Source source : supplies.all().toList()) {
      TrackedIntervals part = supplies.from(placeOf(prospect), source);
      if (part.findHead()) {
        untried.merge(source.process(), Math.max(0, part.start() - 1), Math::min);
      }
    }
  }

  @Override
  public boolean isIdle() {
    return agenda.allQueuedMatch(prospect -> !prospects.isPending(prospect));
  }

  @Override
  public void save(Saver out) {
    prospects.save(out);
    agenda.save(out);
  }

  @Override
  public void load(Loader in) {
    prospects.load(in);
    agenda.load(in);
  }
}
