package io.cutwatch.checker.match.variables;

import static io.cutwatch.checker.match.pattern.Atom.NO_VARIABLE;
import static io.cutwatch.checker.scratch.Scratch.NULL;
import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.families.Families;
import io.cutwatch.checker.match.keys.KeyIndex;
import io.cutwatch.checker.match.keys.Newcomer;
import io.cutwatch.checker.match.keys.SettledHolders;
import io.cutwatch.checker.match.keys.Tracks;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.pattern.JoinPlan;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.match.pattern.Site;
import io.cutwatch.checker.match.pattern.Symmetry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Finds the bindings that a newcomer could complete: those in which every other flag that must be
 * up has an interval that may overlap it. Each match is proposed when the last of its flags rises,
 * in whatever order they are read. A proposal need not match.
 *
 * <p>The search can be left at any point, and goes on if no change has been taken meanwhile.
 */
public final class Join {
  public static final int LOOKUP_EFFORT = 10;

  /** A holder that has overlapped so many others makes a poor barrier. */
  private static final int MANY_DONE = 16;

  private static final int TERM_BITS = 16;
  private static final SettledHolders NOBODY = new SettledHolders();

  @FunctionalInterface
  interface Proposals {
    /** Returns true if the instance need never be proposed again. */
    boolean take(Binding binding);
  }

  /**
   * What the joins of one matcher read.
   *
   * @param isKnown whether an instance has been detected, or waits to be decided
   */
  public record Context(
      WatchContext watch,
      Pattern pattern,
      KeyIndex index,
      Families families,
      ToLongFunction<Timeline> indexedThrough,
      Predicate<Instance> isKnown) {}

  /** After each of the choice's values, the search goes on with the atom at {@code next}. */
  private record Level(Choice choice, int mark, int next) {}

  private final Context context;
  private final RunIndex run;
  private final Effort effort;
  private final Pattern pattern;
  private final JoinPlan plan;
  private final KeyIndex index;
  private final Tracks tracks;
  private final Newcomer newcomer;
  private final Binding binding;
  private final Vacancies vacancies;
  private final Proposals proposals;

  private SettledPairs settledPairs = new SettledPairs();
  private SettledTracks settledTracks = new SettledTracks();
  private final Deque<Level> levels = new ArrayDeque<>();

  /** The newcomer's track, as the trigger that is being tried. */
  private long newcomerKey;

  private Atom[] order = {};

  /** The instance of a pattern with no variables, once it has been needed. */
  private @Nullable Instance only;

  private boolean lastWasDone;
  private long doneCount;
  private boolean allDone;

  /** The place in an order of the atom that last ruled a binding out. */
  private int lastMissed;

  Join(Context context, JoinPlan plan, Proposals proposals) {
    this.context = context;
    run = context.watch.run();
    effort = context.watch.shard().effort();
    pattern = context.pattern;
    this.plan = plan;
    index = context.index;
    this.proposals = proposals;
    tracks = index.tracks();
    newcomer = index.newcomer();
    binding = new Binding(pattern);
    vacancies = new Vacancies(context, binding);
  }

  /**
   * Starts to try the newcomer, which is the rise of this process's track of this key, as this
   * atom. Then call {@link #advance} until it is true.
   *
   * @param gate one that does not have the trigger, if there is any
   * @param rival a further atom that is bound from the start, if any
   */
  void begin(
      Atom trigger,
      Timeline process,
      String key,
      long track,
      @Nullable Gate gate,
      @Nullable Site rival) {
    newcomerKey = track << TERM_BITS | trigger.term();
    doneCount = 0;
    allDone = true;
    binding.undo(0);
    effort.spend(plan.isLong() ? 1 : 0);
    if (plan.standsForItsPeers(trigger)
        && binding.bind(trigger, process, key)
        && (rival == null || rival.bind(binding))) {
      order = plan.after(trigger);
      if (settledTracks.isStill(newcomerKey, order)) {
        return;
      }
      if (gate == null) {
        extend(0);
      } else {
        long visitor = (long) process.number() << TERM_BITS | trigger.term();
        push(new OverlapChoice(gate, trigger, gate.overlaps().visit(visitor)), 0);
      }
    }
  }

  /** Returns false if the effort, or the room for findings, ran out first. */
  boolean advance() {
    for (Level level = levels.peek(); level != null; level = levels.peek()) {
      if (effort.exhausted() || !context.watch.hasRoom()) {
        return false;
      }
      effort.spend(1);
      binding.undo(level.mark);
      Choice.Step step = level.choice.next();
      if (step == Choice.Step.CHOSEN) {
        extend(level.next);
      } else if (step == Choice.Step.FINISHED) {
        levels.pop();
      }
    }
    if (allDone
        && doneCount >= run.thresholds().proposalsToRemember()
        && newcomerKey >>> TERM_BITS != NULL) {
      settledTracks.add(newcomerKey, order);
    }
    return true;
  }

  /** Instances that needed no further proposal may need one again. */
  void forgetSettled() {
    settledPairs = new SettledPairs();
    settledTracks = new SettledTracks();
  }

  /** Call for every rise, proposed or not. */
  void countRise(int flag) {
    settledTracks.countRise(flag);
  }

  private void push(Choice choice, int next) {
    levels.push(new Level(choice, binding.mark(), next));
  }

  /** For an atom whose variables are bound. */
  private boolean mayOverlap(Atom atom) {
    return atom.flag() == Atom.EXISTS
        || newcomer.mayOverlap(
            index.track(
                requireNonNull(binding.processOf(atom)),
                atom.flag(),
                requireNonNull(binding.keyOf(atom))));
  }

  /** Whether the next key to choose is of the newcomer's process, which has none to offer. */
  private boolean lacksOwnKey(int from) {
    Timeline own = newcomer.process();
    for (int at = from; at < order.length && !plan.isLong(); at++) {
      Atom atom = order[at];
      if (binding.keyOf(atom) == null) {
        return !pattern.isLoose(atom)
            && !pattern.hasFamilies(atom)
            && binding.processOf(atom) == own
            && !newcomer.mayOverlap(tracks.firstUp(own, atom.flag()))
            && !newcomer.mayOverlap(tracks.lastLowered(own, atom.flag()));
      }
    }
    return false;
  }

  /** While many flags rise one by one, each would otherwise go through all that are up. */
  private boolean missesAgain() {
    for (; lastMissed < order.length; lastMissed++) {
      Atom atom = order[lastMissed];
      if (pattern.isLoose(atom) || !binding.covers(atom)) {
        return false;
      }
      effort.spend(LOOKUP_EFFORT);
      if (!mayOverlap(atom)) {
        return true;
      }
    }
    return false;
  }

  /** Checks the atoms from this one on, up to the first that leaves a choice. */
  private void extend(int from) {
    if (plan.isLong() && missesAgain()) {
      return;
    }
    for (int at = from; at < order.length; at++) {
      Atom atom = order[at];
      String key = binding.keyOf(atom);
      effort.spend(LOOKUP_EFFORT);
      if (pattern.hasOnce() && chooseAmongNamesakes(at)) {
        return;
      }
      if (key == null && pattern.hasFamilies(atom)) {
        push(new FamilyChoice(context, binding, atom), at);
        return;
      }
      if (pattern.isLoose(atom)) {
        if (key == null || pattern.count(atom) > 1) {
          chooseLoose(at, key);
          return;
        }
        continue;
      }
      Timeline process = binding.processOf(atom);
      if ((process == null || key == null) && chooseForPeers(at, process, key)) {
        return;
      }
      if (process == null) {
        chooseProcess(at, key);
        return;
      }
      if (key == null) {
        push(new KeyChoice(index, binding, atom, List.of(process)), at + 1);
        return;
      }
      if (!mayOverlap(atom)) {
        lastMissed = at;
        return;
      }
    }
    lastWasDone = proposals.take(binding);
    allDone &= lastWasDone;
    doneCount++;
  }

  /** Where a proxy gives the atom's name. Returns false if the search can go straight on. */
  private boolean chooseAmongNamesakes(int at) {
    int variable = order[at].processVariable();
    boolean isFree =
        !pattern.isLoose(order[at])
            && pattern.proxies().isTied(variable)
            && binding.process(variable) == null;
    String name = isFree ? binding.nameOf(variable) : null;
    if (name != null) {
      push(new ProcessChoice(variable, run.named(name)), at);
    }
    return name != null;
  }

  private void chooseLoose(int at, @Nullable String key) {
    Atom atom = order[at];
    Predicate<Timeline> admitted = process -> pattern.admits(atom, process);
    if (key == null) {
      List<Timeline> holders = index.rivalsOfAnyKey(atom.flag());
      effort.spend(holders.size());
      push(new KeyChoice(index, binding, atom, holders.stream().filter(admitted).toList()), at);
    } else if (isBoundToKnownInstance()) {
      extend(at + 1);
    } else {
      var rivals =
          OverlapCollector.ofKey(context, atom.flag(), key, t -> admitted.test(tracks.timeline(t)));
      push(holderSets(atom, rivals, List.of(), pattern.count(atom)), at + 1);
    }
  }

  /** Counting holders only spares a proposal, which costs little if the instance is known. */
  private boolean isBoundToKnownInstance() {
    if (pattern.variables().isEmpty()) {
      only = only == null ? new Instance(pattern, binding) : only;
      return context.isKnown.test(only);
    }
    effort.spend(pattern.atoms().size() + pattern.looseAtoms().size());
    return pattern.atoms().stream().allMatch(binding::covers)
        && pattern.looseAtoms().stream().allMatch(atom -> binding.keyOf(atom) != null)
        && context.isKnown.test(new Instance(pattern, binding));
  }

  private Choice holderSets(
      Atom atom, OverlapCollector rivals, List<Symmetry.Role> roles, int size) {
    return new HolderSets(context, binding, rivals, roles, size, plan.isWholePart(atom));
  }

  /** Binds what the atom lacks together with its peers, and returns true, if several are free. */
  private boolean chooseForPeers(int at, @Nullable Timeline process, @Nullable String key) {
    Atom atom = order[at];
    var own =
        new Symmetry.Role(
            process == null ? atom.processVariable() : NO_VARIABLE,
            key == null ? atom.keyVariable() : NO_VARIABLE);
    List<Symmetry.Role> peers = plan.peersOf(own.variables());
    // One of two is the trigger's, mostly, and nothing is gained for the rest.
    if (peers.size() <= 2) {
      return false;
    }
    List<Symmetry.Role> free =
        peers.stream()
            .filter(binding::isFree)
            .map(
                role ->
                    new Symmetry.Role(
                        process == null ? role.process() : NO_VARIABLE,
                        key == null ? role.key() : NO_VARIABLE))
            .toList();
    if (!free.contains(own) || !HolderSets.needOwnTracks(free, pattern)) {
      return false;
    }
    LongPredicate fits =
        track -> {
          int mark = binding.mark();
          boolean bound = binding.bind(own, tracks.timeline(track), () -> index.keyOf(track));
          binding.undo(mark);
          return bound;
        };
    OverlapCollector rivals =
        key != null
            ? OverlapCollector.ofKey(context, atom.flag(), key, fits)
            : OverlapCollector.on(
                context,
                atom.flag(),
                process == null ? index.rivalsOfAnyKey(atom.flag()) : List.of(process),
                fits);
    push(holderSets(atom, rivals, free, free.size()), at + 1);
    return true;
  }

  private void chooseProcess(int at, @Nullable String key) {
    Atom atom = order[at];
    int variable = atom.processVariable();
    String name = binding.text(variable);
    if (name != null || atom.flag() == Atom.EXISTS) {
      push(new ProcessChoice(variable, name == null ? run.opened() : run.named(name)), at);
    } else if (key == null) {
      push(new ProcessChoice(variable, index.rivalsOfAnyKey(atom.flag())), at);
    } else if (!lacksOwnKey(at + 1) && vacancies.mayBeFilled(order, at)) {
      push(new RivalChoice(atom, key), at + 1);
    }
  }

  /** Each of some processes. */
  private final class ProcessChoice implements Choice {
    private final int variable;
    private final List<Timeline> processes;
    private int next;

    ProcessChoice(int variable, List<Timeline> processes) {
      this.variable = variable;
      this.processes = processes;
    }

    @Override
    public Step next() {
      if (next == processes.size()) {
        return Step.FINISHED;
      }
      return binding.bindProcess(variable, processes.get(next++)) ? Step.CHOSEN : Step.BUSY;
    }
  }

  /** Each holder of a key that may overlap the newcomer. */
  private final class RivalChoice implements Choice {
    private final Atom atom;
    private final String key;
    private final boolean isPair = order.length == 1 && newcomerKey >>> TERM_BITS != NULL;
    private final SettledHolders done = isPair ? settledPairs.of(newcomerKey) : NOBODY;
    private final LongArrayList rivals = new LongArrayList();
    private int next;
    private @Nullable Timeline chosen;

    RivalChoice(Atom atom, String key) {
      this.atom = atom;
      this.key = key;
      index.forEachRival(atom.flag(), key, done, rivals::addLong);
    }

    @Override
    public Step next() {
      if (chosen != null && isPair && lastWasDone) {
        settledPairs.add(newcomerKey, chosen.number());
      }
      chosen = null;
      if (next == rivals.size()) {
        return Step.FINISHED;
      }
      effort.spend(LOOKUP_EFFORT);
      long track = rivals.getLong(next++);
      Timeline holder = tracks.timeline(track);
      if (!binding.bind(atom, holder, key)) {
        if (done.count() > 0) {
          settledPairs.add(newcomerKey, holder.number());
        }
      } else if (newcomer.mayOverlap(track)) {
        chosen = holder;
        return Step.CHOSEN;
      } else if (done.count() < MANY_DONE) {
        index.succession().visitedInVain(track);
      }
      return Step.BUSY;
    }
  }

  /** Each overlap of a gate, but for those that no rise of this trigger on its process need try. */
  private final class OverlapChoice implements Choice {
    private final Gate gate;
    private final Overlaps.Visit visit;

    /** Whether an overlap gives the same one instance at every such rise. */
    private final boolean onlyInstance;

    private boolean chosen;

    OverlapChoice(Gate gate, Atom trigger, Overlaps.Visit visit) {
      this.gate = gate;
      this.visit = visit;
      onlyInstance = order.length == gate.atoms().size() && trigger.keyVariable() == NO_VARIABLE;
    }

    @Override
    public Step next() {
      if (chosen && !(lastWasDone && onlyInstance)) {
        visit.comeBack();
      }
      if (!visit.moveOn()) {
        return Step.FINISHED;
      }
      effort.spend(LOOKUP_EFFORT);
      chosen = visit.read(binding) && gate.atoms().stream().allMatch(Join.this::mayOverlap);
      lastWasDone = false;
      return chosen ? Step.CHOSEN : Step.BUSY;
    }
  }
}
