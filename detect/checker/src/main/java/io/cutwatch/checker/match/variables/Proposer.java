package io.cutwatch.checker.match.variables;

import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.holds.HoldProposer;
import io.cutwatch.checker.match.keys.KeyIndex;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.JoinPlan;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.match.pattern.Site;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Takes each newcomer through the gates and the join, as every trigger that it can be. */
final class Proposer {
  /** What a newcomer is. Only a pattern that sweeps its starts asks about the last two. */
  enum Kind {
    RISE,
    /** A history has appeared. */
    OPENING,
    FALL,
    /** A restart, or the end of a gap. */
    SPLIT
  }

  /** One event can change several flags that are derived from its gauge. */
  private record Task(Kind kind, int flag, String key, long track, @Nullable Site rival) {}

  private final RunIndex run;
  private final List<Atom> pairedAtoms;
  private final KeyIndex index;
  private final Join join;

  /** If given, it takes the place of the join. */
  private final @Nullable HoldProposer holds;

  private final List<Gate> gates;
  private final Int2ObjectHashMap<List<Atom>> byRise = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<List<Atom>> byFall = new Int2ObjectHashMap<>();
  private final List<Atom> bySplit;
  // The newcomer, until it has been through every join.
  private @Nullable Timeline process;
  private final Queue<Task> tasks = new ArrayDeque<>();
  private List<Atom> atoms = List.of();

  /** Counts through the atoms once for each gate, and then for the whole pattern. */
  private int step;

  private @Nullable Join running;

  Proposer(
      Join.Context context,
      JoinPlan plan,
      List<List<Atom>> gated,
      Join.Proposals proposals,
      @Nullable HoldProposer holds) {
    this.holds = holds;
    run = context.watch().run();
    index = context.index();
    join = new Join(context, plan, proposals);
    gates = gated.stream().map(own -> new Gate(context, own)).toList();
    Pattern pattern = context.pattern();
    pairedAtoms = pattern.pairedAtoms();
    pattern.triggers().forEach(atom -> add(byRise, atom));
    if (pattern.sweepsStarts()) {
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
    gates.forEach(gate -> gate.join().forgetSettled());
  }

  boolean wantsRises(int risen) {
    return byRise.containsKey(risen);
  }

  boolean wantsFalls(int fallen) {
    return !bySplit.isEmpty() && byFall.containsKey(fallen);
  }

  boolean wantsSplits() {
    return !bySplit.isEmpty();
  }

  /** For the index's newcomer. Then call {@link #advance} until it is true. */
  void begin(Kind kind, int flag, String key, long track) {
    if (holds == null) {
      queue(new Task(kind, flag, key, track, null));
    } else {
      if (track != Scratch.NULL) {
        index.succession().advance(track);
      }
      holds.started(flag, key, index.newcomer().process(), index.newcomer().start());
    }
  }

  /** The same for a new value, which may match one of this rival's. */
  void begin(Site value, Site rival) {
    queue(new Task(Kind.RISE, value.atom().flag(), value.key(), Scratch.NULL, rival));
  }

  private void queue(Task task) {
    tasks.add(task);
    if (process == null) {
      process = index.newcomer().process();
      start(task.kind, task.flag);
    }
  }

  private void finishTask() {
    long track = tasks.remove().track;
    if (track != Scratch.NULL) {
      index.succession().advance(track);
    }
    if (tasks.isEmpty()) {
      process = null;
    } else {
      start(tasks.element().kind, tasks.element().flag);
    }
  }

  private void start(Kind kind, int flag) {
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
    return process == null && (holds == null || holds.isIdle());
  }

  /** In plain words, if a new life has taken more than a turn to propose; or else empty. */
  String waitingFor() {
    Task task = tasks.peek();
    return process != null && task != null && (task.kind == Kind.SPLIT || task.kind == Kind.OPENING)
        ? "its look at every key, since " + process.process() + " started"
        : "";
  }

  /** Returns false if the effort, or the room for findings, ran out first. */
  boolean advance() {
    if (holds != null) {
      return holds.advance();
    }
    while (process != null) {
      if (running != null && !running.advance()) {
        return false;
      }
      running = null;
      if (step < atoms.size() * (gates.size() + 1)) {
        running = beginJoin(step / atoms.size(), atoms.get(step % atoms.size()), process);
        step++;
      } else {
        finishTask();
      }
    }
    return true;
  }

  private @Nullable Join beginJoin(int stage, Atom atom, Timeline newcomer) {
    Task task = tasks.element();
    if (stage < gates.size()) {
      Gate gate = gates.get(stage);
      if (!gate.has(atom)) {
        return null;
      }
      gate.join().begin(atom, newcomer, task.key, task.track, null, null);
      return gate.join();
    }
    Gate other = null;
    for (Gate gate : gates) {
      if (!gate.admits(atom)) {
        return null;
      }
      other = gate.has(atom) ? other : gate;
    }
    join.begin(atom, newcomer, task.key, task.track, other, task.rival);
    return join;
  }

  /** A newcomer that is under way starts again when it is loaded. Proposing twice does no harm. */
  void save(Saver out) {
    gates.forEach(gate -> gate.save(out));
    out.put(process != null);
    if (process != null) {
      out.put(process.number()).put(index.newcomer().start());
      out.put(tasks.size());
      for (Task task : tasks) {
        Site rival = task.rival;
        out.put(task.kind.name()).put(task.flag).put(task.key).put(task.track).put(rival != null);
        if (rival != null) {
          out.put(pairedAtoms.indexOf(rival.atom())).put(rival.process().number()).put(rival.key());
        }
      }
    }
  }

  void load(Loader in) {
    gates.forEach(gate -> gate.load(in));
    if (in.nextBoolean()) {
      index.newcomer().arrive(run.numbered(in.nextInt()), in.nextLong());
      for (int left = in.nextInt(); left > 0; left--) {
        queue(
            new Task(
                Kind.valueOf(in.nextText()),
                in.nextInt(),
                in.nextText(),
                in.nextLong(),
                loadRival(in)));
      }
    }
  }

  private @Nullable Site loadRival(Loader in) {
    return in.nextBoolean()
        ? new Site(pairedAtoms.get(in.nextInt()), run.numbered(in.nextInt()), in.nextText())
        : null;
  }
}
