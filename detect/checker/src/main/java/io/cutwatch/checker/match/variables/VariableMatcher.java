package io.cutwatch.checker.match.variables;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.index.Upheavals;
import io.cutwatch.checker.index.Watermark;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.changes.ChangeQueue;
import io.cutwatch.checker.match.changes.EventOrder;
import io.cutwatch.checker.match.changes.MergedEvents;
import io.cutwatch.checker.match.elimination.KeptInterval;
import io.cutwatch.checker.match.elimination.Matcher;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.elimination.Share;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.families.Families;
import io.cutwatch.checker.match.families.Screening;
import io.cutwatch.checker.match.gauges.Gauges;
import io.cutwatch.checker.match.holds.HoldProposer;
import io.cutwatch.checker.match.holds.Quorums;
import io.cutwatch.checker.match.keys.Balance;
import io.cutwatch.checker.match.keys.KeyIndex;
import io.cutwatch.checker.match.keys.Tracks;
import io.cutwatch.checker.match.once.OnceTerms;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.pattern.JoinPlan;
import io.cutwatch.checker.match.pattern.LeastBinding;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.match.pattern.Site;
import io.cutwatch.checker.match.quotas.QuotaDecider;
import io.cutwatch.checker.match.quotas.Restarts;
import io.cutwatch.checker.match.retention.CommonPast;
import io.cutwatch.checker.match.retention.DormantMatcher;
import io.cutwatch.checker.match.retention.TrimBounds;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.watch.AllBut;
import io.cutwatch.watch.Glob;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Checks a pattern with variables without listing its instances. Each change of a flag goes into
 * the {@link KeyIndex}; each rise is joined with what it may overlap; and only the instances that
 * this proposes are checked.
 */
public final class VariableMatcher implements Matcher {
  private static final int CHANGE_EFFORT = 20;
  private static final int TERM_EFFORT = 30;
  private static final int MAX_KEYS_OF_A_DEATH = 4096;

  /** Each step looks at so many keys for what can be freed, and at two more for each change. */
  private static final int LEAST_COLLECTED = 128;

  private final WatchContext watch;
  private final RunIndex run;
  private final Effort effort;
  private final Pattern pattern;
  private final BitSet flags = new BitSet();
  private final BitSet negated = new BitSet();
  private final Share share;
  private final EventOrder order;
  private final ChangeQueue changes;
  private final Balance balance;
  private final KeyIndex index;
  private final Families families;
  private final Screening screening;
  private final @Nullable Gauges gauges;
  private final @Nullable OnceProposals once;
  private final LongConsumer fell;
  private final Decisions decider;
  private final @Nullable PooledDecisions pooled;
  private final Proposer proposer;
  private final @Nullable HoldProposer holds;
  private final List<Quorums> quorums;
  private final Outset outset;
  private final Restarts restarts;
  private final boolean needsRoster;
  private int processesSeen;
  private long changesAtCollection;
  private boolean collecting;
  private boolean level;
  private long steppedVersion = -1;
  private long eventsBehind;
  private long countedVersion = -1;

  /**
   * By timeline: the last restart or end of a gap that was proposed, if the pattern wants those.
   */
  private long[] splitsSeen = {};

  private final TakenDeaths deaths;
  private final Upheavals.Agenda splits;

  /** The only instance, if there are no variables. */
  private @Nullable Instance only;

  /** By timeline: all that is left to see of it came after the arming had ended. */
  private final BitSet passed = new BitSet();

  private long dormantVersion = -1;

  /**
   * A sweep begins with a look at every lane. So while changes are waiting, none begins until this
   * many have been passed.
   */
  private long decidesFrom;

  public VariableMatcher(WatchContext watch, Pattern pattern) {
    this(watch, pattern, null);
  }

  /** With members it is a pool's: it decides nothing, and proposes to them. */
  public VariableMatcher(WatchContext watch, Pattern pattern, @Nullable Members members) {
    this.watch = watch;
    this.pattern = pattern;
    run = watch.run();
    deaths = new TakenDeaths(run);
    splits = run.upheavals().agenda(process -> firstUnseenSplit(process) != Breaks.NEVER);
    Shard shard = watch.shard();
    effort = shard.effort();
    JoinPlan plan = new JoinPlan(pattern, pattern.hasHolds() ? List.of() : pattern.triggers());
    share = new Share(watch, pattern);
    pattern.allAtoms().filter(atom -> !atom.isOnce()).forEach(atom -> flags.set(atom.flag()));
    needsRoster =
        pattern.looseAtoms().stream()
            .map(a -> pattern.termOf(a).process())
            .anyMatch(on -> on instanceof Glob || on instanceof AllBut);
    List<List<Atom>> gated = pattern.hasHolds() ? List.of() : Gate.atomsFor(pattern);
    var lookups = new Lookups(pattern, plan, gated);
    order = new EventOrder(shard, watch.limits().hasSlack() || lookups.haveTwoOrders());
    changes =
        new ChangeQueue(
            shard,
            new MergedEvents(shard, pattern.interests(), pattern.interestInSplits(), share, order));
    balance = new Balance(run, pattern.interests(), share);

    pattern.allAtoms().filter(Atom::negated).forEach(atom -> negated.set(atom.flag()));
    negated.and(flags);
    index = new KeyIndex(watch, plan, negated, !gated.isEmpty(), changes::through);

    families = new Families(watch, pattern, index, lookups.all());
    screening = new Screening(watch, index, families, share, lookups.screens(families));
    var context =
        new Join.Context(watch, pattern, index, families, changes::through, this::isKnown);
    outset = new Outset(watch);
    restarts = new Restarts(watch, pattern);
    pooled = members == null ? null : new PooledDecisions(context, members, outset);
    gauges = pattern.hasGauges() ? new Gauges(context, new DerivedChanges()) : null;
    once = pattern.hasOnce() ? new OnceProposals(context, share, this::proposeNow) : null;
    quorums = once == null ? Quorums.of(context) : List.of();
    holds = pattern.hasHolds() ? new HoldProposer(context, outset, quorums) : null;
    if (holds != null) {
      decider = holds.decider();
    } else if (pooled != null) {
      decider = pooled;
    } else if (gauges != null && pattern.pairedTerm() != null) {
      decider = gauges.decider(context, outset);
    } else if (pattern.sweepsStarts()) {
      decider = new QuotaDecider(context, outset, Map.of(), quorums);
    } else {
      OnceTerms terms = once == null ? null : once.terms;
      decider = new Decider(watch, shard, pattern, index, changes::through, outset, terms);
    }
    fell = decider::fell;
    proposer = new Proposer(context, plan, gated, this::propose, holds);
    if (members != null && shard.absentees() == null) {
      members.servedBy(this);
    }
  }

  @Override
  public boolean step(long nowNanos, Watermark watermark) {
    level = false;
    changes.poll();
    dormantVersion = mayRest() ? run.version() : -1;
    // A checker that was restored is told the roster again.
    if (isDormant() || (needsRoster && run.facts().roster() == null)) {
      return false;
    }
    if (!proposer.advance() || !takeOpenings() || !takeSplits() || !takeDeaths()) {
      return watch.hasRoom();
    }
    if (changes.passed() >= decidesFrom) {
      if (decider.retry()) {
        return true;
      }
      long many = holds == null ? 0 : holds.takeLargestCrowd();
      decidesFrom = many == 0 ? 0 : changes.passed() + many;
    }
    collectSome();
    boolean taken =
        (once == null || once.takeDue()) && takeChanges() && takeSplits() && takeDeaths();
    if (!taken || (once != null && !effort.exhausted() && !once.catchUp())) {
      return watch.hasRoom();
    }
    level = !effort.exhausted();
    decidesFrom = level ? 0 : decidesFrom;
    // Members may have had their turns already, and nothing else need bring another step.
    boolean hasNews = pooled != null && run.facts().finished() && steppedVersion != version();
    steppedVersion = version();
    return retry(decider, watch) || hasNews;
  }

  /** Tries the pending instances that are due. Returns whether there is more to do at once. */
  boolean retry(Decisions pending, WatchContext owner) {
    // A newcomer that is under way may yet propose an earlier match.
    if (!proposer.isIdle()) {
      return true;
    }
    boolean finished = run.facts().finished();
    boolean allSeen = run.watermark().isAllReady() && changes.isDrained();
    if (!finished || allSeen) {
      pending.retries().startRounds(version(), finished);
      if (pending instanceof PooledDecisions all) {
        all.ofStandIns().forEach(queues -> queues.startRounds(version(), finished));
      }
    }
    return pending.retry()
        || (finished && allSeen && owner.hasRoom() && !(isSettled() && hasTriedAll(pending)));
  }

  boolean hasTriedAll(Decisions pending) {
    return pending.retries().isSettled(version())
        && (!(pending instanceof PooledDecisions all)
            || all.ofStandIns().allMatch(queues -> queues.isSettled(version())));
  }

  @Nullable Decider deciderOf(Member member) {
    return Objects.requireNonNull(pooled).deciderOf(member);
  }

  /** Call when a member comes or goes. */
  void forget(Member member) {
    Objects.requireNonNull(pooled).forget(member);
    proposer.forgetSettled();
  }

  boolean canTakeOverFrom(VariableMatcher other) {
    return level
        && !(run.watermark().hasLate() && isHeld())
        && proposer.isIdle()
        && other.hasProposedAll()
        && run.opened().stream()
            .allMatch(each -> changes.through(each) <= other.changes.through(each));
  }

  private void collectSome() {
    long most =
        run.thresholds().cap(LEAST_COLLECTED) + 2 * (changes.passed() - changesAtCollection);
    changesAtCollection = changes.passed();
    collecting = index.collector().collectSome(most);
    collecting |= holds != null && holds.collectSome(most);
    if (collecting) {
      decider.forgetUnfinished();
    }
    collecting |= families.collectSome(most);
    collecting |= gauges != null && gauges.collectSome(most);
    for (Gate gate : proposer.gates()) {
      gate.collectSome(most);
    }
  }

  /** An arming that has ended does no work until history of its time arrives. */
  private boolean isDormant() {
    return dormantVersion == run.version();
  }

  @Override
  public @Nullable DormantMatcher dormant() {
    return isDormant() ? new DormantMatcher(watch, pattern) : null;
  }

  private boolean mayRest() {
    return watch.hasEnded()
        && hasProposedAll()
        && run.opened().stream().allMatch(this::hasNothingForArming)
        && decider.isIdle()
        && (once == null || !once.hasPostponed());
  }

  private boolean hasNothingForArming(Timeline process) {
    long seen = changes.through(process);
    if (!passed.get(process.number()) && watch.endedBefore(process, seen)) {
      passed.set(process.number());
    }
    return passed.get(process.number()) || seen == process.known();
  }

  private boolean hasProposedAll() {
    return proposer.isIdle()
        && (once == null || !once.hasAnyDue())
        && processesSeen == run.opened().size()
        && untakenDeaths().isEmpty()
        && !(proposer.wantsSplits() && splits.due().stream().anyMatch(p -> nextSplit(p) > 0));
  }

  /** This and the next three return false if they leave a newcomer under way. */
  private boolean takeOpenings() {
    boolean idle = true;
    while (idle && processesSeen < run.opened().size()) {
      proposer.countRise(Atom.EXISTS);
      index.newcomer().arrive(run.opened().get(processesSeen++), 0);
      proposer.begin(Proposer.Kind.OPENING, Atom.EXISTS, "", NULL);
      idle = proposer.advance();
    }
    return idle;
  }

  /** Splits are taken separately: a process that has raised none of the flags has no changes. */
  private boolean takeSplits() {
    for (Timeline process : proposer.wantsSplits() ? splits.due() : List.<Timeline>of()) {
      for (long time = nextSplit(process); time > 0; time = nextSplit(process)) {
        splitsSeen[process.number()] = time;
        if (restarts.needsNoMore(process, time)) {
          continue;
        }
        boolean fromDeath = watch.limits().seesDeathBefore(process, time);
        index.newcomer().arrive(process, fromDeath ? time - 1 : time);
        proposer.begin(Proposer.Kind.SPLIT, Atom.EXISTS, "", NULL);
        if (!proposer.advance()) {
          return false;
        }
      }
    }
    return true;
  }

  /** A death lowers no flag, but it can begin an outage, and it takes the gauges' values. */
  private boolean takeDeaths() {
    for (Timeline process : untakenDeaths()) {
      deaths.take(process);
      negated.stream().forEach(flag -> wakeWaiters(process, flag));
      if (proposer.wantsSplits()) {
        long last = process.known();
        proposeEndOfLife(process, last, last, negatedUpOn(process, last));
        if (!proposer.advance()) {
          return false;
        }
      }
    }
    return true;
  }

  /** The tracks of negated flags that a life has raised at its end; null if many or not known. */
  private @Nullable LongArrayList negatedUpOn(Timeline process, long last) {
    Tracks tracks = index.tracks();
    var raised = new LongArrayList();
    boolean known = process.breaks().knowsAllFlags(last);
    for (int flag : negated.stream().toArray()) {
      known &= !index.comparesHoldersOf(flag);
      for (long up = tracks.firstUp(process, flag); known && up != NULL; up = tracks.next(up)) {
        known = raised.addLong(up) && raised.size() < run.thresholds().cap(MAX_KEYS_OF_A_DEATH);
      }
    }
    return known ? raised : null;
  }

  /** It starts an interval only for the keys that its process had raised. */
  private void proposeEndOfLife(
      Timeline process, long last, long time, @Nullable LongArrayList raised) {
    // The outage of a flag that was not raised goes further back.
    boolean isDated = raised != null && watch.limits().findsOutages();
    index
        .newcomer()
        .arrive(
            process,
            time,
            isDated ? process.lifeAfter(last).aliveMicros() : watch.limits().wallAt(process, time));
    if (raised == null) {
      proposer.begin(Proposer.Kind.SPLIT, Atom.EXISTS, "", NULL);
      return;
    }
    raised.forEachOrderedLong(
        up -> proposer.begin(Proposer.Kind.FALL, index.flagOf(up), index.keyOf(up), NULL));
  }

  private List<Timeline> untakenDeaths() {
    return watch.limits().seesDeaths() ? deaths.untaken(changes::through) : List.of();
  }

  private void wakeWaiters(Timeline process, int flag) {
    Tracks tracks = index.tracks();
    for (long up = tracks.firstUp(process, flag); up != NULL; up = tracks.next(up)) {
      fell.accept(up);
    }
  }

  /** 0 if all that the index has passed were proposed. */
  private long nextSplit(Timeline process) {
    long time = firstUnseenSplit(process);
    return time != Breaks.NEVER && time <= changes.through(process) ? time : 0;
  }

  private long firstUnseenSplit(Timeline process) {
    if (process.number() >= splitsSeen.length) {
      splitsSeen = Arrays.copyOf(splitsSeen, run.all().size());
    }
    return process.breaks().nextSplit(splitsSeen[process.number()]);
  }

  private boolean takeChanges() {
    while (!effort.exhausted() && watch.hasRoom()) {
      if (changes.hasDrawn()) {
        Change change = changes.take();
        balance.count(change);
        take(change);
        if (!proposer.advance()) {
          return false;
        }
      } else if (changes.draw()) {
        List<Change> left = gauges == null ? changes.batch() : gauges.prefetch(changes.batch());
        screening.prefetch(once == null ? left : once.prefetch(left));
        if (holds != null) {
          holds.prefetch(changes.batch());
        }
        quorums.forEach(each -> each.prefetch(changes.batch()));
      } else {
        break;
      }
    }
    return true;
  }

  private void take(Change change) {
    effort.spend(CHANGE_EFFORT);
    // Gauges come first: holds drop every change that is of no flag of the pattern.
    if (gauges != null && gauges.take(change)) {
      return;
    }
    if ((holds != null && holds.take(change))
        || (once != null && once.take(change, this::raise, fell, proposer))) {
      return;
    }
    if (change.clearsFlags()) {
      clear(change);
    } else if (change.raises()) {
      raise(change);
    } else {
      lower(change);
    }
  }

  private void clear(Change split) {
    Timeline process = split.process();
    boolean proposes = proposer.wantsSplits() && restarts.proposesFalls(process, split.time());
    LongArrayList raised = proposes ? negatedUpOn(process, split.time() - 1) : null;
    flags.stream().forEach(cleared -> index.lowerAll(split, cleared, fell));
    decider.took(split);
    if (proposes) {
      proposeEndOfLife(process, split.time() - 1, split.time(), raised);
    }
  }

  private void raise(Change rise) {
    leavesAQuorum(rise);
    proposer.countRise(rise.flag());
    long track = screening.raise(rise);
    decider.took(rise);
    if (gauges != null) {
      gauges.rose(rise);
    }
    if (index.expectsTurns(rise.flag())) {
      order.countRise(track == NULL);
    }
    if (track != NULL && !mayComplete(rise)) {
      index.succession().advance(track);
    } else if (track != NULL) {
      proposer.begin(Proposer.Kind.RISE, rise.flag(), rise.key().text(), track);
    }
  }

  private void lower(Change fall) {
    screening.lower(fall, fell);
    decider.took(fall);
    if (!leavesAQuorum(fall) && proposer.wantsFalls(fall.flag()) && mayComplete(fall)) {
      index.newcomer().arrive(fall);
      proposer.begin(Proposer.Kind.FALL, fall.flag(), fall.key().text(), NULL);
    }
  }

  private boolean mayComplete(Change change) {
    return gauges == null || gauges.mayComplete(change.flag());
  }

  /** All that one event changes is in the index before any of it is proposed. */
  private final class DerivedChanges implements Gauges.Listener {
    @Override
    public void changed(Change derived) {
      take(derived);
    }

    @Override
    public void suspected(Site newcomer, Site rival) {
      proposer.begin(newcomer, rival);
    }
  }

  private boolean leavesAQuorum(Change change) {
    boolean leaves = false;
    for (int i = 0; i < quorums.size(); i++) {
      leaves |= quorums.get(i).take(change);
    }
    return leaves;
  }

  private boolean isKnown(Instance instance) {
    return watch.isDetected(instance) || decider.isPending(instance);
  }

  private boolean propose(Binding binding) {
    return (once == null || once.mayMatchNow(binding)) && proposeNow(binding);
  }

  private boolean proposeNow(Binding binding) {
    if (quorums.stream().anyMatch(each -> each.stands(binding))
        || decider.proposeBriefly(binding)) {
      return false;
    }
    int terms = pattern.atoms().size() + pattern.looseAtoms().size();
    effort.spend(only == null ? (long) TERM_EFFORT * terms : 0);
    Instance instance = only == null ? new Instance(pattern, binding) : only;
    only = pattern.variables().isEmpty() ? instance : null;
    if (pooled != null) {
      // A gate remembers for good what is done, and a member that comes later may want it.
      return pooled.propose(instance, binding) && proposer.gates().isEmpty();
    }
    return !share.owns(instance, binding)
        || (!LeastBinding.respells(pattern, instance) && decider.propose(instance, binding));
  }

  private long version() {
    return run.version() + changes.passed();
  }

  @Override
  public boolean isSettled() {
    return isDormant() || (changes.isDrained() && hasProposedAll() && hasTriedAll(decider));
  }

  @Override
  public @Nullable Balance balance() {
    return changes.isDrained() ? balance : null;
  }

  @Override
  public boolean isHeld() {
    return !isDormant() && proposer.isIdle() && changes.isHeld();
  }

  @Override
  public boolean maySleep() {
    return !collecting
        && changes.isDrained()
        && decider.retries().isEmpty()
        && hasProposedAll()
        && (once == null || !once.hasPostponed());
  }

  @Override
  public boolean need(TrimBounds bounds) {
    return need(bounds, watch, pattern, decider);
  }

  boolean need(TrimBounds bounds, Member member) {
    return need(
        bounds,
        member.watch,
        member.pattern,
        Objects.requireNonNullElse(deciderOf(member), decider));
  }

  private boolean need(TrimBounds bounds, WatchContext owner, Pattern own, Decisions pending) {
    ToLongFunction<Timeline> decidedThrough = hasProposedAll() ? pending.need(bounds) : null;
    if (decidedThrough != null) {
      bounds.searchLater(
          own.atoms(), decidedThrough, seen -> new CommonPast(owner, own, seen, bounds));
    }
    return decidedThrough != null;
  }

  @Override
  public void rebased() {
    index.collector().floorMoved();
    if (holds != null) {
      holds.floorMoved();
    }
    if (gauges != null) {
      gauges.floorMoved();
    }
    families.floorMoved();
    proposer.gates().forEach(gate -> gate.overlaps().floorMoved());
    index.numbering().clear();
    decider.forgetUnfinished();
  }

  @Override
  public boolean hasPassed(Base base) {
    return changes.hasPassed(base);
  }

  @Override
  public long eventsBehind() {
    if (countedVersion != version()) { // Each member of a pool asks.
      countedVersion = version();
      eventsBehind = changes.eventsBehind();
    }
    return isDormant() ? 0 : eventsBehind;
  }

  @Override
  public String waitingFor() {
    String costly = proposer.wantsSplits() ? proposer.waitingFor() : "";
    return costly.isEmpty() ? decider.waitingFor() : costly;
  }

  @Override
  public List<KeptInterval> recentIntervals() {
    if (holds != null) {
      return searched(holds.lastMiss());
    }
    List<KeptInterval> values = gauges == null ? List.of() : searched(gauges.lastMiss());
    values = values.isEmpty() && once != null ? once.terms.lastMiss() : values;
    return values.isEmpty() ? index.lastMiss().intervals(pattern, index, changes::through) : values;
  }

  private List<KeptInterval> searched(List<KeptInterval> kept) {
    return kept.stream()
        .map(each -> each.searchedThrough(changes.through(each.timeline())))
        .toList();
  }

  @Override
  public void close() {
    changes.close();
    decider.close();
  }

  @Override
  public void save(Saver out) {
    changes.save(out.put(processesSeen));
    balance.save(out);
    index.save(out);
    if (gauges != null) {
      gauges.save(out);
    }
    if (once != null) {
      once.save(out);
    }
    families.save(out);
    if (holds != null) {
      holds.save(out);
    }
    quorums.forEach(each -> each.save(out));
    decider.save(out);
    outset.save(out);
    proposer.save(out.put(splitsSeen, splitsSeen.length));
  }

  @Override
  public void load(Loader in) {
    processesSeen = in.nextInt();
    changes.load(in);
    balance.load(in);
    index.load(in);
    if (gauges != null) {
      gauges.load(in);
    }
    if (once != null) {
      once.load(in);
    }
    families.load(in);
    if (holds != null) {
      holds.load(in);
    }
    quorums.forEach(each -> each.load(in));
    decider.load(in);
    outset.load(in, changes::through);
    splitsSeen = in.nextLongs();
    proposer.load(in);
  }
}
