package io.cutwatch.checker.match;

import static io.cutwatch.checker.match.Atom.NO_VARIABLE;
import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.Ripeness;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.MergedEvents.Feed;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Checks a pattern with variables without listing its instances. Each change of a flag goes into
 * the {@link KeyIndex}; each rise is joined with what it may overlap; and only the instances that
 * this proposes are checked.
 */
final class VariableMatcher implements Matcher {
  private static final int EVENT_EFFORT = 30;

  /** A watch that sees more than one event in this time does far better to wait for the causes. */
  private static final long QUIET_NANOS_PER_EVENT = 200_000;

  private static final long QUIET_WINDOW_NANOS = 500_000_000;

  private final WatchContext watch;
  private final RunIndex run;
  private final Pattern pattern;
  private final BitSet flags = new BitSet();

  /** The flags whose key is always the variable by which instances are shared out. */
  private final BitSet sharedOut = new BitSet();

  private final int shareVariable;
  private final Int2ObjectHashMap<List<Atom>> triggers = new Int2ObjectHashMap<>();
  private final MergedEvents events;
  private final KeyIndex index;
  private final LongConsumer fell;
  private final Decider decider;
  private final Join join;
  private final List<Gate> gates;
  private int processesSeen;
  private long eventsSeen;
  private long lastStepNanos;

  /** Positive while events have lately been few. */
  private long quietNanos;

  VariableMatcher(WatchContext watch, Pattern pattern) {
    this.watch = watch;
    this.pattern = pattern;
    run = watch.run();
    JoinPlan plan = new JoinPlan(pattern.triggers());
    shareVariable =
        pattern.atoms().stream()
            .mapToInt(Atom::keyVariable)
            .filter(variable -> variable != NO_VARIABLE)
            .findFirst()
            .orElse(NO_VARIABLE);
    pattern.atoms().forEach(atom -> flags.set(atom.flag()));

    sharedOut.or(flags);
    pattern.atoms().stream()
        .filter(atom -> shareVariable == NO_VARIABLE || atom.keyVariable() != shareVariable)
        .forEach(atom -> sharedOut.clear(atom.flag()));
    for (Atom atom : pattern.triggers()) {
      triggers.computeIfAbsent(atom.flag(), flag -> new ArrayList<>()).add(atom);
    }
    events = new MergedEvents(run, flags, watch.limits().withinMicros() != null);
    List<List<Atom>> gated = Gate.atomsFor(pattern);
    index = new KeyIndex(watch, plan, flags, !gated.isEmpty());

    decider = new Decider(watch, pattern, index, events::through);
    fell = decider.agenda()::fell;
    join = new Join(run, pattern, plan, index, this::propose);
    gates = gated.stream().map(atoms -> new Gate(run, pattern, index, atoms)).toList();
  }

  @Override
  public boolean step(long nowNanos, Ripeness ripeness) {
    events.poll(ripeness);
    while (processesSeen < run.opened().size()) {
      Timeline process = run.opened().get(processesSeen++);
      join.countRise(Atom.EXISTS);
      index.newcomer().arrive(process, 0);
      proposeAs(Atom.EXISTS, process, "", NULL);
    }
    if (decider.retry()) {
      return true;
    }
    quietNanos = Math.min(QUIET_WINDOW_NANOS, quietNanos + Math.max(0, nowNanos - lastStepNanos));
    lastStepNanos = nowNanos;
    boolean finished = run.facts().finished();
    boolean hurry = ripeness.isOverdue() && !finished;
    while (!run.effort().exhausted() && watch.hasRoom()) {
      Feed feed = hurry && quietNanos > 0 ? events.takeAny() : events.takeRipe();
      if (feed == null) {
        break;
      }
      quietNanos = Math.max(-QUIET_WINDOW_NANOS, quietNanos - QUIET_NANOS_PER_EVENT);
      take(feed, ripeness);
    }
    boolean allSeen = ripeness.isAllRipe() && events.isDrained();
    if (!finished || allSeen) {
      decider.agenda().startRounds(version(), finished);
    }
    return decider.retry() || (finished && allSeen && watch.hasRoom() && !isSettled());
  }

  private void take(Feed feed, Ripeness ripeness) {
    run.effort().spend(EVENT_EFFORT);
    eventsSeen++;
    EventCursor event = feed.cursor;
    Timeline process = feed.timeline;
    long time = event.time();
    int flag = event.flag();
    long wall = event.wall();
    boolean raises = event.raises();
    boolean clears = event.clearsFlags();
    String key = event.key();
    events.pass(feed, ripeness);
    if (clears) {
      flags.stream().forEach(cleared -> index.lowerAll(process, cleared, time, wall, fell));
    } else if (flags.get(flag) && (!sharedOut.get(flag) || ownsKey(key))) {
      if (raises) {
        raise(process, flag, key, time, wall);
      } else {
        index.lower(process, flag, key, time, wall, fell);
      }
    }
  }

  private void raise(Timeline process, int flag, String key, long time, long wall) {
    join.countRise(flag);
    long track = index.raise(process, flag, key, time, wall);
    if (track != NULL) {
      proposeAs(flag, process, key, track);
      index.succession().advance(track);
    }
  }

  private void proposeAs(int flag, Timeline process, String key, long track) {
    List<Atom> atoms = triggers.getOrDefault(flag, List.of());
    boolean possible = true;
    for (Gate gate : gates) {
      possible &= atoms.stream().anyMatch(atom -> gate.admits(atom, process, key, track));
    }
    for (int i = 0; possible && i < atoms.size(); i++) {
      join.propose(atoms.get(i), process, key, track);
    }
  }

  private boolean propose(Binding binding) {
    Instance instance = new Instance(pattern, binding);
    boolean owned =
        shareVariable == NO_VARIABLE
            ? watch.owns(instance.idHigh())
            : ownsKey(Objects.requireNonNull(binding.text(shareVariable)));
    return !owned || decider.propose(instance, binding);
  }

  private boolean ownsKey(String key) {
    return watch.owns(Hashes.of(0, key));
  }

  private long version() {
    return run.version() + eventsSeen;
  }

  @Override
  public boolean isSettled() {
    return events.isDrained() && decider.agenda().isSettled(version());
  }

  @Override
  public long eventsBehind() {
    return events.eventsBehind();
  }

  @Override
  public String waitingFor() {
    Timeline awaited = decider.awaited();
    return awaited == null ? "" : "more history from " + awaited.describe();
  }

  @Override
  public List<Holding> recentIntervals() {
    return index.lastMiss().intervals(index, events::through);
  }

  @Override
  public void save(Saver out) {
    events.save(out.put(processesSeen));
    index.save(out);
    decider.save(out);
    gates.forEach(gate -> gate.save(out));
  }

  @Override
  public void load(Loader in) {
    processesSeen = in.nextInt();
    events.load(in);
    index.load(in);
    decider.load(in);
    gates.forEach(gate -> gate.load(in));
  }
}
