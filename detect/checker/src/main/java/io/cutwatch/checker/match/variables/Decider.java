package io.cutwatch.checker.match.variables;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.Elimination;
import io.cutwatch.checker.match.elimination.Elimination.Outcome;
import io.cutwatch.checker.match.elimination.Finding;
import io.cutwatch.checker.match.elimination.Intervals;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.keys.KeyIndex;
import io.cutwatch.checker.match.keys.Newcomer;
import io.cutwatch.checker.match.keys.TrackedIntervals;
import io.cutwatch.checker.match.keys.TrackedIntervals.Lack;
import io.cutwatch.checker.match.once.OnceCut;
import io.cutwatch.checker.match.once.OnceTerms;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.pattern.LeastBinding;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.match.results.Proof;
import io.cutwatch.checker.match.retention.TrimBounds;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs the elimination for the instances that are proposed, and keeps those that must wait.
 *
 * <p>The elimination starts from the newcomer, not from the start of the run. That still gives the
 * earliest match: an earlier one was proposed by its own last flag, and if it is still pending, the
 * two starting places are merged.
 */
final class Decider extends QueuedDecisions {

  private final KeyIndex index;
  private final ToLongFunction<Timeline> indexedThrough;
  private final Elimination elimination;
  private final @Nullable Owners owners;
  private final @Nullable OnceTerms once;

  /** A wide cut's proof that the end of a turn has left unfinished, and its pending instance. */
  private @Nullable Finding unfinished;

  private long beingProved = NULL;

  /** The run's version when that proof was begun. */
  private long provedIn;

  Decider(
      WatchContext watch,
      Shard shard,
      Pattern pattern,
      KeyIndex index,
      ToLongFunction<Timeline> indexedThrough,
      Outset outset,
      @Nullable OnceTerms once) {
    super(watch, shard, pattern, outset);
    this.once = once;
    this.index = index;
    this.indexedThrough = indexedThrough;
    elimination = new Elimination(watch);
    owners = once != null ? null : Owners.of(watch, pattern, index, pendingInstances, retries);
  }

  @Override
  public String waitingFor() {
    Timeline awaited = retries.isWaitingForHistory() ? elimination.awaited() : null;
    return awaited == null ? "" : "more history from " + awaited.describe();
  }

  @Override
  public boolean proposeBriefly(Binding binding) {
    return owners != null && !outset.isOfAScout() && owners.propose(binding);
  }

  @Override
  public void took(Change change) {
    if (owners != null) {
      owners.take(change);
    }
  }

  @Override
  public boolean propose(Instance instance, Binding binding) {
    effort.spend(INSTANCE_EFFORT);
    if (watch.isDetected(instance) || matchedInCut(instance)) {
      return true;
    }
    long pendingInstance = inFull(pendingInstances.find(idOf(instance, binding)), instance);
    List<TrackedIntervals> parts = partsOf(instance);
    long[] scouted = outset.isOfAScout() ? scoutedPlaces(parts) : null;
    for (int i = 0; i < parts.size(); i++) {
      long from = scouted != null ? scouted[i] : parts.get(i).lastExcluded(index.newcomer());
      boolean pending = pendingInstances.isPending(pendingInstance);
      parts
          .get(i)
          .moveTo(pending ? Math.min(from, pendingInstances.place(pendingInstance, i)) : from);
    }
    retries.renew(pendingInstance);
    decide(instance, binding, pendingInstance, parts);
    return false;
  }

  /** The outset knows nothing of the starts of terms with ONCE. */
  private long[] scoutedPlaces(List<TrackedIntervals> parts) {
    return once == null
        ? outset.placesOf(parts)
        : parts.stream().mapToLong(part -> watch.origin().floor(part.timeline())).toArray();
  }

  private Instance idOf(Instance instance, Binding binding) {
    return owners == null ? instance : owners.idOf(binding);
  }

  /** Returns the entry, or the one that replaces it if it was {@link Owners#isBrief brief}. */
  private long inFull(long entry, Instance instance) {
    if (owners == null || !owners.isBrief(entry)) {
      return entry;
    }
    List<TrackedIntervals> parts = resume(instance, entry);
    Binding binding = pendingInstances.binding(entry);
    pendingInstances.close(entry);
    return suspend(NULL, instance, binding, parts);
  }

  private long suspend(
      long known, Instance instance, Binding binding, List<TrackedIntervals> parts) {
    long entry = known;
    if (known == NULL) {
      entry = pendingInstances.create(idOf(instance, binding), binding, parts.size());
      // An entry that is used again still has the tries of the instance before.
      retries.renew(entry);
    }
    pendingInstances.suspend(entry, parts);
    return entry;
  }

  /** Its later intervals must not then bring a gap of the wall clock. */
  private boolean matchedInCut(Instance instance) {
    return watch.usesWallClock() && watch.wasDetected(instance);
  }

  @Override
  protected void retry(long pendingInstance) {
    if (owners != null && owners.isBrief(pendingInstance) && !owners.isDue(pendingInstance)) {
      return;
    }
    Binding binding = pendingInstances.binding(pendingInstance);
    Instance instance = new Instance(pattern, binding);
    Finding begun = takeUnfinished(pendingInstance);
    if (!share.owns(instance, binding)
        || watch.isDetected(instance)
        || matchedInCut(instance)
        || (owners != null && LeastBinding.respells(pattern, instance))) {
      pendingInstances.close(pendingInstance);
    } else if (begun != null) {
      goOnProving(instance, binding, pendingInstance, begun);
    } else {
      long entry = inFull(pendingInstance, instance);
      decide(instance, binding, entry, resume(instance, entry));
    }
  }

  private @Nullable Finding takeUnfinished(long pendingInstance) {
    Finding taken = pendingInstance == beingProved ? unfinished : null;
    if (taken != null) {
      forgetUnfinished();
    }
    return taken;
  }

  @Override
  public void forgetUnfinished() {
    unfinished = null;
    beingProved = NULL;
  }

  private void goOnProving(
      Instance instance, Binding binding, long pendingInstance, Finding found) {
    boolean needed = !watch.needsNoProof(instance);
    if (needed && found.proof().prepare()) {
      unfinished = found;
      beingProved = pendingInstance;
      retries.makeReady(pendingInstance);
    } else if (!needed || watch.report(found, LeastBinding.of(pattern, instance, binding))) {
      pendingInstances.close(pendingInstance);
    } else {
      retries.park(pendingInstance);
      retries.noteTryBegunIn(provedIn);
    }
  }

  @Override
  public @Nullable ToLongFunction<Timeline> need(TrimBounds bounds) {
    return forEachQueued(each -> keepHeads(each, bounds)) ? indexedThrough : null;
  }

  private void keepHeads(long pendingInstance, TrimBounds bounds) {
    if (owners == null || !owners.isOwned(pendingInstance)) {
      Binding binding = pendingInstances.binding(pendingInstance);
      List<TrackedIntervals> parts = resume(new Instance(pattern, binding), pendingInstance);
      List<? extends Intervals> heads = once == null ? parts : once.cutOf(binding, parts).toKeep();
      Timeline awaited = elimination.awaited();
      if (!heads.isEmpty() && !elimination.isUnprovable(heads)) {
        bounds.keepHeads(heads, Intervals::findHead, watch, awaited);
      }
    }
  }

  boolean hasNothingPending() {
    return pendingInstances.isEmpty();
  }

  private List<TrackedIntervals> resume(Instance instance, long pendingInstance) {
    List<TrackedIntervals> parts = partsOf(instance);
    Newcomer pivot =
        owners != null && owners.isBrief(pendingInstance) ? owners.pivotOf(pendingInstance) : null;
    for (int i = 0; i < parts.size(); i++) {
      TrackedIntervals part = parts.get(i);
      part.moveTo(
          pivot == null ? pendingInstances.place(pendingInstance, i) : part.lastExcluded(pivot));
    }
    return parts;
  }

  private List<TrackedIntervals> partsOf(Instance instance) {
    List<TrackedIntervals> parts = new ArrayList<>();
    for (List<Literal> part : instance.parts()) {
      long through = indexedThrough.applyAsLong(part.get(0).process());
      parts.add(new TrackedIntervals(part, index, through));
    }
    return parts;
  }

  private void decide(
      Instance instance, Binding binding, long known, List<TrackedIntervals> parts) {
    takeUnfinished(known);
    Finding begun = null;
    parts.forEach(part -> part.paceBy(effort));
    OnceCut cut = once == null ? null : once.cutOf(binding, parts);
    Outcome outcome = Outcome.INTERRUPTED;
    if (watch.hasRoom()) {
      outcome = cut == null ? elimination.decide(parts) : cut.decide(elimination);
    }
    List<? extends Intervals> heads = cut == null ? parts : cut.heads();
    Elimination last = cut == null ? elimination : cut.lastOf(elimination);
    boolean takenOver = outcome == Outcome.UNDECIDED && last.diedTooSoon() != null;
    if ((outcome == Outcome.STARVED || takenOver) && parts.size() > 1) {
      index.lastMiss().starved(instance.literals(), index.newcomer().start());
    }
    boolean leftToWatch = outcome == Outcome.UNDECIDED && outset.leavesToWatch(last.awaited());
    // Another cast of the watch can give the same instance.
    if (awaitsRise(outcome, last, parts)
        || (cut != null && cut.needsARise())
        || (leftToWatch && known == NULL)
        || watch.isDetected(instance)
        || (!heads.isEmpty() && watch.endedBefore(heads))) {
      pendingInstances.close(known);
      return;
    }
    if (outcome == Outcome.MATCHED && !watch.shouldAwaitEnds(heads)) {
      if (watch.needsNoProof(instance)) {
        pendingInstances.close(known);
        return;
      }
      Finding found = watch.find(instance, heads);
      if (found == null) {
        outcome = Outcome.INTERRUPTED;
      } else {
        index.numbering().forgetIfFull();
        Proof proof = found.proof();
        if (proof.isWide() && unfinished == null && proof.prepare()) {
          outcome = Outcome.INTERRUPTED;
          begun = found;
        } else if (proof.runsOutOfTime()) {
          outcome = Outcome.INTERRUPTED;
        } else if (proof.isPremature()) {
          leftToWatch = outset.leavesProofToWatch(proof.awaited());
        } else if (watch.report(found, LeastBinding.of(pattern, instance, binding))) {
          pendingInstances.close(known);
          return;
        }
      }
    }
    long pendingInstance = suspend(known, instance, binding, parts);
    if (begun != null) {
      unfinished = begun;
      provedIn = watch.run().version();
      beingProved = pendingInstance;
    }
    if (leftToWatch) {
      return; // It is not tried again, but its places may be from before the outset.
    }
    if (outcome == Outcome.INTERRUPTED) {
      retries.makeReady(pendingInstance);
    } else if (outcome == Outcome.STARVED
        && last.starved() instanceof TrackedIntervals part
        && part.lack() == Lack.FALL) {
      if (owners == null || !owners.takeBack(pendingInstance, binding, part.blockingTrack())) {
        retries.hang(pendingInstance, part.blockingTrack());
      }
    } else {
      retries.park(pendingInstance);
      retries.wakeAt(pendingInstance, outcome == Outcome.UNDECIDED ? last.unseen() : null);
    }
  }

  /** A rise proposes the instance again, so it need not be kept. */
  private static boolean awaitsRise(
      Outcome outcome, Elimination last, List<TrackedIntervals> parts) {
    if (outcome == Outcome.UNDECIDED) {
      Intervals dead = last.diedTooSoon();
      return dead != null && dead.literals().stream().anyMatch(term -> !term.negated());
    }
    return outcome == Outcome.STARVED && parts.stream().anyMatch(TrackedIntervals::needsARise);
  }

  @Override
  public void save(Saver out) {
    if (owners != null) {
      owners.save(out);
    }
    super.save(out);
  }

  @Override
  public void load(Loader in) {
    if (owners != null) {
      owners.load(in);
    }
    super.load(in);
  }
}
