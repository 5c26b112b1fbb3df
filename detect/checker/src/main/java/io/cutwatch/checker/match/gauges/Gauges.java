package io.cutwatch.checker.match.gauges;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.derived.DerivedFlag;
import io.cutwatch.checker.derived.FlagsOnly;
import io.cutwatch.checker.derived.LocalTest;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.KeptInterval;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.keys.KeyIndex;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.match.pattern.Site;
import io.cutwatch.checker.match.variables.Decisions;
import io.cutwatch.checker.match.variables.Join;
import io.cutwatch.checker.match.variables.Outset;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.watch.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Takes the changes of one pattern's gauges, and turns them into those of its derived flags. */
public final class Gauges {
  /** One change of a gauge can bring any number of calls. */
  public interface Listener {
    void changed(Change derived);

    /** The newcomer's value and one of its rival's may match. */
    void suspected(Site newcomer, Site rival);
  }

  private final KeyIndex index;
  private final ValueTracks tracks;
  private final BitSet sources = new BitSet();
  private final List<LocalComparison> locals = new ArrayList<>();
  private final @Nullable Pairing pairing;

  public Gauges(Join.Context context, Listener listener) {
    WatchContext watch = context.watch();
    Pattern pattern = context.pattern();
    index = context.index();
    tracks = new ValueTracks(watch);
    pattern
        .recorded()
        .allAtoms()
        .filter(atom -> HistoryFormat.isGaugeFlag(atom.flagName()))
        .forEach(atom -> sources.set(atom.flag()));
    var seen = new BitSet();
    for (Atom atom : pattern.allAtoms().toList()) {
      if (!seen.get(atom.flag()) && DerivedFlag.named(atom.flagName()) instanceof LocalTest test) {
        locals.add(
            new LocalComparison(watch.shard(), test, atom.flag(), tracks, listener::changed));
      }
      seen.set(atom.flag());
    }
    for (Term term : FlagsOnly.testsUnderOnce(watch.origin().condition())) {
      int flag = watch.run().flagNames().find(term.flag(), term.key() != null);
      if (!seen.get(flag) && DerivedFlag.named(term.flag()) instanceof LocalTest test) {
        locals.add(new LocalComparison(watch.shard(), test, flag, tracks, listener::changed));
      }
      seen.set(flag);
    }
    Term paired = pattern.pairedTerm();
    pairing = paired == null ? null : new Pairing(context, paired, tracks, listener);
    index.showValuesBy(this::valuesOf);
  }

  static int flagOf(RunIndex run, Term gauge) {
    return run.flagNames().find(HistoryFormat.gaugeFlag(gauge.flag()), gauge.key() != null);
  }

  /**
   * Loads what the changes of gauges will need into the processor's cache, and returns the others.
   */
  public List<Change> prefetch(List<Change> changes) {
    locals.forEach(local -> local.prefetch(changes));
    if (pairing != null) {
      pairing.prefetch(changes);
    }
    return changes.stream().filter(change -> !sources.get(change.flag())).toList();
  }

  /** Returns whether the change is of a gauge, and so of no use to anything else. */
  public boolean take(Change change) {
    if (change.clearsFlags()) {
      tracks.clearAll(change.timeline(), change.time());
      locals.forEach(local -> local.clearAll(change.timeline()));
    }
    if (!sources.get(change.flag())) {
      return false;
    }
    for (int i = 0; i < locals.size(); i++) {
      locals.get(i).take(change);
    }
    if (pairing != null) {
      pairing.take(change);
    }
    return true;
  }

  /** Call once the index has the rise of any flag. */
  public void rose(Change rise) {
    if (pairing != null) {
      pairing.rose(rise);
    }
  }

  /** False if only a {@link Listener#suspected suspect} could follow from this flag's change. */
  public boolean mayComplete(int flag) {
    return pairing == null || pairing.mayComplete(flag);
  }

  /** For a pattern that compares two processes. */
  public Decisions decider(Join.Context context, Outset outset) {
    return new PairDecider(context, Objects.requireNonNull(pairing), outset);
  }

  /** A comparison within the process shows the values with which it came to hold. */
  private Map<String, Long> valuesOf(List<Literal> part, long start) {
    Map<String, Long> values = new TreeMap<>();
    List<Literal> raised = part.stream().filter(literal -> !literal.negated()).toList();
    for (Literal literal :
        raised.stream().sorted(Comparator.comparingLong(each -> riseOf(each, start))).toList()) {
      locals.stream()
          .filter(local -> local.flag() == literal.flag())
          .forEach(local -> local.addValues(literal, riseOf(literal, start), values));
    }
    for (Literal literal : raised) {
      long track = pairing == null ? NULL : pairing.trackOf(literal);
      if (track != NULL) {
        values.put(literal.term().spellFlag(), tracks.value(track, tracks.indexAt(track, start)));
      }
    }
    return values;
  }

  private long riseOf(Literal literal, long start) {
    long track = index.track(literal.process(), literal.flag(), literal.key());
    return index.tracks().time(track, index.tracks().countWhile(track, time -> time <= start) - 1);
  }

  /** Empty if no two values have missed each other. */
  public List<KeptInterval> lastMiss() {
    return pairing == null ? List.of() : pairing.lastMiss();
  }

  public void floorMoved() {
    tracks.floorMoved();
  }

  /** Frees about so many values that ended by the floor. Returns whether there was any work. */
  public boolean collectSome(long most) {
    return tracks.collectSome(most, pairing == null ? ValueTracks.Holder.NONE : pairing);
  }

  public void save(Saver out) {
    tracks.save(out);
    locals.forEach(local -> local.save(out));
    if (pairing != null) {
      pairing.save(out);
    }
  }

  public void load(Loader in) {
    tracks.load(in);
    locals.forEach(local -> local.load(in));
    if (pairing != null) {
      pairing.load(in);
    }
  }
}
