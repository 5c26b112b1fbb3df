package io.cutwatch.checker.match.variables;

import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.keys.KeyIndex;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.JoinPlan;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Takes each newcomer through the gates and the join, as every trigger that it can be. */
final class Proposer {
  /** What a newcomer is. Only a pattern with quotas asks about the last two. */
  enum Kind {
    RISE,
    /** A history has appeared. */
    OPENING,
    FALL,
    /** A restart, or the end of a gap. */
    SPLIT
  }

  private final RunIndex run;
  private final KeyIndex index;
  private final Join join;
  private final List<Gate> gates;
  private final Int2ObjectHashMap<List<Atom>> byRise = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<List<Atom>> byFall = new Int2ObjectHashMap<>();
  private final List<Atom> bySplit;
  // The newcomer, until it has been through every join.
  private @Nullable Timeline process;
  private Kind kind = Kind.RISE;
  private int flag;
  private String key = "";
  private long track;
  private List<Atom> atoms = List.of();

  /** Counts through the atoms once for each gate, and then for the whole pattern. */
  private int step;

  private @Nullable Join running;

  Proposer(Join.Context context, JoinPlan plan, List<List<Atom>> gated, Join.Proposals proposals) {
    run = context.watch().run();
    index = context.index();
    join = new Join(context, plan, proposals);
    gates = gated.stream().map(own -> new Gate(context, own)).toList();
    Pattern pattern = context.pattern();
    pattern.triggers().forEach(atom -> add(byRise, atom));
    if (pattern.hasQuotas()) {
      pattern.allAtoms().filter(Atom::negated).forEach(atom -> add(byFall, atom));
    }
    bySplit = byFall.isEmpty() ? List.of() : List.of(pattern.anyStart());
    bySplit.forEach(atom -> add(byRise, atom));
  }

  private static void add(Int2ObjectHashMap<List<Atom>> byFlag, Atom atom) {
    byFlag.computeIfAbsent(atom.flag(), first -> new ArrayList<>()).add(atom);
  }

  /** Call for every rise and every opening, proposed or not. */
  void countRise(int risen) {
    join.countRise(risen);
  }

  void forgetSettled() {
    join.forgetSettled();
  }

  boolean wantsFalls(int fallen) {
    return !bySplit.isEmpty() && byFall.containsKey(fallen);
  }

  boolean wantsSplits() {
    return !bySplit.isEmpty();
  }

  /** For the index's newcomer. Then call {@link #advance} until it is true. */
  void begin(Kind newKind, int newFlag, String newKey, long newTrack) {
    process = index.newcomer().process();
    kind = newKind;
    flag = newFlag;
    key = newKey;
    track = newTrack;
    atoms =
        kind == Kind.SPLIT
            ? bySplit
            : (kind == Kind.FALL ? byFall : byRise).getOrDefault(flag, List.of());
    step = 0;
    gates.forEach(Gate::expectNewcomer);
  }

  List<Gate> gates() {
    return gates;
  }

  boolean isIdle() {
    return process == null;
  }

  /** Returns false if the effort, or the room for findings, ran out first. */
  boolean advance() {
    while (process != null) {
      if (running != null && !running.advance()) {
        return false;
      }
      running = null;
      if (step < atoms.size() * (gates.size() + 1)) {
        running = beginJoin(step / atoms.size(), atoms.get(step % atoms.size()), process);
        step++;
      } else {
        process = null;
        if (kind == Kind.RISE) {
          index.succession().advance(track);
        }
      }
    }
    return true;
  }

  private @Nullable Join beginJoin(int stage, Atom atom, Timeline newcomer) {
    if (stage < gates.size()) {
      Gate gate = gates.get(stage);
      if (!gate.has(atom)) {
        return null;
      }
      gate.join().begin(atom, newcomer, key, track, null);
      return gate.join();
    }
    Gate other = null;
    for (Gate gate : gates) {
      if (!gate.admits(atom)) {
        return null;
      }
      other = gate.has(atom) ? other : gate;
    }
    join.begin(atom, newcomer, key, track, other);
    return join;
  }

  /** A newcomer that is under way starts again when it is loaded. Proposing twice does no harm. */
  void save(Saver out) {
    gates.forEach(gate -> gate.save(out));
    out.put(process != null);
    if (process != null) {
      out.put(process.number()).put(index.newcomer().start());
      out.put(kind.name()).put(flag).put(key).put(track);
    }
  }

  void load(Loader in) {
    gates.forEach(gate -> gate.load(in));
    if (in.nextBoolean()) {
      index.newcomer().arrive(run.numbered(in.nextInt()), in.nextLong());
      begin(Kind.valueOf(in.nextText()), in.nextInt(), in.nextText(), in.nextLong());
    }
  }
}
