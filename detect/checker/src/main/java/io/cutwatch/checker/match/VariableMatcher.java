package io.cutwatch.checker.match;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.index.Watermark;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks a pattern with variables without listing its instances. Each change of a flag goes into
 * the {@link KeyIndex}; each rise is joined with what it may overlap; and only the instances that
 * this proposes are checked.
 */
final class VariableMatcher implements Matcher {
  private static final int CHANGE_EFFORT = 20;

  private final WatchContext watch;
  private final RunIndex run;
  private final Effort effort;
  private final Pattern pattern;
  private final BitSet flags = new BitSet();
  private final Share share;
  private final Int2ObjectHashMap<List<Atom>> triggers = new Int2ObjectHashMap<>();
  private final ChangeQueue changes;
  private final KeyIndex index;
  private final LongConsumer fell;
  private final Decider decider;
  private final Join join;
  private final List<Gate> gates;
  private int processesSeen;

  /** By timeline: all that is left to see of it came after the arming had ended. */
  private final BitSet passed = new BitSet();

  private long dormantVersion = -1;

  VariableMatcher(WatchContext watch, Pattern pattern) {
    this.watch = watch;
    this.pattern = pattern;
    run = watch.run();
    Shard shard = watch.shard();
    effort = shard.effort();
    JoinPlan plan = new JoinPlan(pattern.triggers());
    share = new Share(watch, pattern);
    pattern.atoms().forEach(atom -> flags.set(atom.flag()));
    for (Atom atom : pattern.triggers()) {
      triggers.computeIfAbsent(atom.flag(), flag -> new ArrayList<>()).add(atom);
    }
    boolean byWall = watch.limits().withinMicros() != null;
    changes = new ChangeQueue(shard, new MergedEvents(shard, flags, share, byWall));
    List<List<Atom>> gated = Gate.atomsFor(pattern);
    index = new KeyIndex(watch, plan, flags, !gated.isEmpty());

    decider = new Decider(watch, pattern, index, changes::through);
    fell = decider.agenda()::fell;
    join = new Join(shard, pattern, plan, index, this::propose);
    gates = gated.stream().map(atoms -> new Gate(shard, pattern, index, atoms)).toList();
  }

  @Override
  public boolean step(long nowNanos, Watermark watermark) {
    changes.poll(nowNanos, watermark);
    dormantVersion = mayRest() ? run.version() : -1;
    if (isDormant()) {
      return false;
    }
    while (processesSeen < run.opened().size()) {
      Timeline process = run.opened().get(processesSeen++);
      join.countRise(Atom.EXISTS);
      index.newcomer().arrive(process, 0);
      proposeAs(Atom.EXISTS, process, "", NULL);
    }
    if (decider.retry()) {
      return true;
    }
    takeChanges(watermark);
    boolean finished = run.facts().finished();
    boolean allSeen = watermark.isAllReady() && changes.isDrained();
    if (!finished || allSeen) {
      decider.agenda().startRounds(version(), finished);
    }
    return decider.retry() || (finished && allSeen && watch.hasRoom() && !isSettled());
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
        && processesSeen == run.opened().size()
        && run.opened().stream().allMatch(this::hasNothingForArming)
        && decider.isIdle();
  }

  private boolean hasNothingForArming(Timeline process) {
    long seen = changes.through(process);
    if (!passed.get(process.number()) && watch.endedBefore(process, seen)) {
      passed.set(process.number());
    }
    return passed.get(process.number()) || seen == process.known();
  }

  private void takeChanges(Watermark watermark) {
    while (!effort.exhausted() && watch.hasRoom()) {
      if (changes.hasDrawn()) {
        take(changes.take());
      } else if (changes.draw(watermark)) {
        index.prefetch(changes.batch());
      } else {
        return;
      }
    }
  }

  private void take(Change change) {
    effort.spend(CHANGE_EFFORT);
    if (change.clearsFlags()) {
      flags.stream().forEach(cleared -> index.lowerAll(change, cleared, fell));
    } else if (change.raises()) {
      raise(change);
    } else {
      index.lower(change, fell);
    }
  }

  private void raise(Change rise) {
    join.countRise(rise.flag());
    long track = index.raise(rise);
    if (track != NULL) {
      proposeAs(rise.flag(), rise.process(), rise.key().text(), track);
      index.succession().advance(track);
    }
  }

  private void proposeAs(int flag, Timeline process, String key, long track) {
    List<Atom> atoms = triggers.getOrDefault(flag, List.of());
    gates.forEach(gate -> gate.show(atoms, process, key, track));
    for (Atom atom : atoms) {
      boolean admitted = true;
      Gate other = null;
      for (Gate gate : gates) {
        admitted &= gate.admits(atom);
        other = gate.has(atom) ? other : gate;
      }
      if (admitted) {
        join.propose(atom, process, key, track, other);
      }
    }
  }

  private boolean propose(Binding binding) {
    Instance instance = new Instance(pattern, binding);
    return !share.owns(instance, binding) || decider.propose(instance, binding);
  }

  private long version() {
    return run.version() + changes.passed();
  }

  @Override
  public boolean isSettled() {
    return isDormant() || (changes.isDrained() && decider.agenda().isSettled(version()));
  }

  @Override
  public boolean need(Spare spare) {
    boolean decided = processesSeen == run.opened().size() && decider.need(spare);
    if (decided) {
      new CommonPast(watch, pattern, flags, changes::through).limit(spare);
    }
    return decided;
  }

  @Override
  public long eventsBehind() {
    return isDormant() ? 0 : changes.eventsBehind();
  }

  @Override
  public String waitingFor() {
    Timeline awaited = decider.awaited();
    return awaited == null ? "" : "more history from " + awaited.describe();
  }

  @Override
  public List<Holding> recentIntervals() {
    return index.lastMiss().intervals(index, changes::through);
  }

  @Override
  public void save(Saver out) {
    changes.save(out.put(processesSeen));
    index.save(out);
    decider.save(out);
    gates.forEach(gate -> gate.save(out));
  }

  @Override
  public void load(Loader in) {
    processesSeen = in.nextInt();
    changes.load(in);
    index.load(in);
    decider.load(in);
    gates.forEach(gate -> gate.load(in));
  }
}
