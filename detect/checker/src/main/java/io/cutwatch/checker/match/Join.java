package io.cutwatch.checker.match;

import static io.cutwatch.checker.scratch.Scratch.NULL;
import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the bindings that a newcomer could complete: those in which every other flag that must be
 * up has an interval that may overlap it. Each match is proposed when the last of its flags rises,
 * in whatever order they are read. A proposal need not match.
 */
final class Join {
  private static final int LOOKUP_EFFORT = 10;

  /** A holder that has overlapped so many others makes a poor barrier. */
  private static final int MANY_DONE = 16;

  private static final int TERM_BITS = 16;
  private static final BitSet NOBODY = new BitSet();

  @FunctionalInterface
  interface Proposals {
    /** Returns true if the instance need never be proposed again. */
    boolean take(Binding binding);
  }

  private final RunIndex run;
  private final Effort effort;
  private final JoinPlan plan;
  private final KeyIndex index;
  private final Tracks tracks;
  private final Newcomer newcomer;
  private final Binding binding;
  private final Proposals proposals;

  private final DoneWith doneWith = new DoneWith();
  private final Exhausted exhausted = new Exhausted();

  /** The newcomer's track, as the trigger that is being tried. */
  private long newcomerKey;

  private boolean lastWasDone;
  private long doneCount;
  private boolean allDone;

  Join(Shard shard, Pattern pattern, JoinPlan plan, KeyIndex index, Proposals proposals) {
    run = shard.run();
    effort = shard.effort();
    this.plan = plan;
    this.index = index;
    this.proposals = proposals;
    tracks = index.tracks();
    newcomer = index.newcomer();
    binding = new Binding(pattern);
  }

  /**
   * Tries the newcomer, which is the rise of this process's track of this key, as this atom.
   *
   * @param gate one that does not have the trigger, if there is any
   */
  void propose(Atom trigger, Timeline process, String key, long track, @Nullable Gate gate) {
    newcomerKey = track << TERM_BITS | trigger.term();
    if (binding.bind(trigger, process, key)) {
      Atom[] others = plan.after(trigger);
      doneCount = 0;
      allDone = true;
      if (!exhausted.isStill(newcomerKey, others)) {
        if (gate == null) {
          extend(others, 0);
        } else {
          long visitor = (long) process.number() << TERM_BITS | trigger.term();
          gate.overlaps().forEach(visitor, binding, () -> extendOverlap(gate, trigger));
        }
      }
      if (allDone && doneCount >= Exhausted.MIN_PROPOSALS && track != NULL) {
        exhausted.add(newcomerKey, others);
      }
    }
    binding.undo(0);
  }

  /** Call for every rise, proposed or not. */
  void countRise(int flag) {
    exhausted.countRise(flag);
  }

  /**
   * Returns true if no later rise of this trigger on the newcomer's process need try this overlap.
   */
  private boolean extendOverlap(Gate gate, Atom trigger) {
    effort.spend(LOOKUP_EFFORT);
    if (!gate.atoms().stream().allMatch(this::mayOverlap)) {
      return true;
    }
    Atom[] others = plan.after(trigger);
    lastWasDone = false;
    extend(others, 0);
    boolean onlyInstance =
        others.length == gate.atoms().size() && trigger.keyVariable() == Atom.NO_VARIABLE;
    return lastWasDone && onlyInstance;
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

  private void extend(Atom[] order, int from) {
    for (int at = from; at < order.length; at++) {
      Atom atom = order[at];
      Timeline process = binding.processOf(atom);
      String key = binding.keyOf(atom);
      effort.spend(LOOKUP_EFFORT);
      if (process == null) {
        chooseProcess(order, at);
        return;
      }
      if (key == null) {
        chooseKey(order, at, process);
        return;
      }
      if (!mayOverlap(atom)) {
        return;
      }
    }
    lastWasDone = proposals.take(binding);
    allDone &= lastWasDone;
    doneCount++;
  }

  private void chooseProcess(Atom[] order, int at) {
    Atom atom = order[at];
    String key = binding.keyOf(atom);
    String name = binding.text(atom.processVariable());
    int mark = binding.mark();
    if (key == null || name != null || atom.flag() == Atom.EXISTS) {
      List<Timeline> processes = name == null ? run.opened() : run.named(name);
      for (Timeline process : processes) {
        if (binding.bindProcess(atom.processVariable(), process)) {
          extend(order, at);
        }
        binding.undo(mark);
      }
      return;
    }
    boolean isPair = order.length == 1 && newcomerKey >>> TERM_BITS != NULL;
    BitSet done = isPair ? doneWith.of(newcomerKey) : NOBODY;
    index.forEachRival(
        atom.flag(),
        key,
        done,
        track -> {
          effort.spend(LOOKUP_EFFORT);
          Timeline holder = tracks.timeline(track);
          if (!binding.bind(atom, holder, key)) {
            if (!done.isEmpty()) {
              doneWith.add(newcomerKey, holder.number());
            }
          } else if (newcomer.mayOverlap(track)) {
            extend(order, at + 1);
            if (isPair && lastWasDone) {
              doneWith.add(newcomerKey, holder.number());
            }
          } else if (done.cardinality() < MANY_DONE) {
            index.succession().visitedInVain(track);
          }
          binding.undo(mark);
        });
  }

  private void chooseKey(Atom[] order, int at, Timeline process) {
    Atom atom = order[at];
    int mark = binding.mark();
    long[] lists = {tracks.firstUp(process, atom.flag()), tracks.lastLowered(process, atom.flag())};
    for (long first : lists) {
      long track = first;
      for (; track != NULL && newcomer.mayOverlap(track); track = tracks.next(track)) {
        binding.bindText(atom.keyVariable(), index.keyOf(track));
        extend(order, at + 1);
        binding.undo(mark);
      }
    }
  }
}
