package io.cutwatch.checker.match.variables;

import static io.cutwatch.checker.match.pattern.Atom.NO_VARIABLE;
import static io.cutwatch.checker.scratch.Scratch.NULL;
import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.Hashes;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.Reading;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.holds.Occupants;
import io.cutwatch.checker.match.keys.KeyIndex;
import io.cutwatch.checker.match.keys.Newcomer;
import io.cutwatch.checker.match.keys.Tracks;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.HistoryFormat;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Spares a watch with {@code ALL NOT flag[$k]@glob} a look at every process. One process that has
 * the key up, and raised it too soon for a match, rules the instance out until it lets go: the
 * key's <em>owner</em>. Its fall is then a <em>pivot</em>, which is a start that any match left
 * must reach. The next holder whose rise is too soon for that becomes the owner.
 *
 * <p>So a pending instance is <em>brief</em>: one point in place of a place for each part. The
 * {@link Decider} gets it only if a pivot finds no owner while a match could have lasted.
 */
final class Owners {
  // The words of a brief entry. No part's place is negative.
  private static final int STATE = 0;
  private static final int POINT = 1;
  private static final int WALL = 2;
  private static final int WORDS = 3;

  /** The point is the owner's rise. */
  private static final long OWNED = -1;

  /** The point is the pivot, which counts as no sooner than the wall time. */
  private static final long VACANT = -2;

  private static final int VISIT_EFFORT = 40;
  private static final int LEAST_PROCESSES = 8;

  private final WatchContext watch;
  private final KeyIndex index;
  private final Tracks tracks;
  private final PendingInstances pending;
  private final RetryQueues retries;
  private final Atom term;
  private final BitSet members = new BitSet();
  private final List<Atom> others;
  private final List<Atom> raised;
  private final Occupants occupants;
  private final Newcomer pivot;

  /** Null unless the pattern has such a term, of many processes. */
  static @Nullable Owners of(
      WatchContext watch,
      Pattern pattern,
      KeyIndex index,
      PendingInstances pending,
      RetryQueues retries) {
    int crowd = Math.max(2, watch.run().thresholds().cap(LEAST_PROCESSES));
    return pattern.atoms().stream()
        .filter(atom -> atom.negated() && atom.keyVariable() != NO_VARIABLE)
        .collect(Collectors.groupingBy(Atom::term))
        .values()
        .stream()
        .filter(atoms -> atoms.size() >= crowd && hasOneKey(pattern, atoms.get(0)))
        .findFirst()
        .map(atoms -> new Owners(watch, pattern, atoms, index, pending, retries))
        .orElse(null);
  }

  /** Otherwise two bindings with different keys for the term could give the same instance. */
  private static boolean hasOneKey(Pattern pattern, Atom term) {
    return pattern
        .allAtoms()
        .filter(atom -> atom.negated() && atom.flag() == term.flag())
        .allMatch(
            atom -> atom.keyVariable() == NO_VARIABLE || atom.keyVariable() == term.keyVariable());
  }

  private Owners(
      WatchContext watch,
      Pattern pattern,
      List<Atom> atoms,
      KeyIndex index,
      PendingInstances pending,
      RetryQueues retries) {
    this.watch = watch;
    this.index = index;
    this.pending = pending;
    this.retries = retries;
    tracks = index.tracks();
    term = atoms.get(0);
    atoms.forEach(atom -> members.set(requireNonNull(atom.process()).number()));
    others = pattern.atoms().stream().filter(atom -> atom.term() != term.term()).toList();
    raised = others.stream().filter(atom -> !atom.negated()).toList();
    occupants = new Occupants(watch.shard());
    pivot = new Newcomer(watch, tracks, index.lastMiss(), null);
  }

  /**
   * What the binding's entry is filed under, brief or not. The whole instance is costly to hash.
   */
  Instance idOf(Binding binding) {
    return new Instance(
        new Instance(others.stream().map(binding::ground).toList()), hashOf(keyOf(binding)));
  }

  /** All entries of one key have this as the high half of their ids. */
  private static long hashOf(String key) {
    return Hashes.of(0, key);
  }

  private String keyOf(Binding binding) {
    return requireNonNull(binding.keyOf(term));
  }

  private Literal literal(Timeline process, String key) {
    return new Literal(process, true, term.flag(), term.flagName(), key);
  }

  boolean isBrief(long entry) {
    return pending.isPending(entry) && pending.place(entry, STATE) < 0;
  }

  /** Returns false if the index's newcomer must be proposed with all parts after all. */
  boolean propose(Binding binding) {
    watch.shard().effort().spend(VISIT_EFFORT);
    Instance id = idOf(binding);
    long entry = pending.find(id);
    Newcomer newcomer = index.newcomer();
    if (entry == NULL) {
      entry = pending.create(id, binding, WORDS);
      suspend(entry, VACANT, newcomer.point(), newcomer.wall());
      review(entry);
      return true;
    }
    // A later interval of the same part brings no earlier match.
    return isBrief(entry)
        && (raised.stream().allMatch(atom -> binding.processOf(atom) == newcomer.process())
            || (pending.place(entry, STATE) == OWNED
                && newcomer.excludes(processOf(entry), timeOf(entry))));
  }

  /** Call for each change, once the index has it. */
  void take(Change change) {
    if (change.clearsFlags() || change.flag() != term.flag() || !members.get(change.timeline())) {
      return;
    }
    if (change.raises()) {
      occupants.add(change.key(), change.timeline());
    } else {
      occupants.remove(change.key(), change.timeline());
    }
    for (long entry : pending.allWith(hashOf(change.key().text()))) {
      if (isBrief(entry)
          && (pending.place(entry, STATE) == OWNED
              ? processOf(entry) == change.process()
              : change.raises())) {
        review(entry);
      }
    }
  }

  private void review(long entry) {
    retries.renew(entry);
    if (isDue(entry)) {
      retries.makeReady(entry);
    }
  }

  /** Whether a brief entry needs all its parts now. If not, it has been closed or told to wait. */
  boolean isDue(long entry) {
    watch.shard().effort().spend(VISIT_EFFORT);
    Binding binding = pending.binding(entry);
    String key = keyOf(binding);
    long owned = trackIfOwned(entry, key);
    if (owned != NULL) {
      retries.hang(entry, owned);
      return false;
    }
    pivotOf(entry);
    suspend(entry, VACANT, pivot.point(), pivot.wall());
    // A rise proposes it again.
    if (!raised.stream().map(binding::ground).allMatch(each -> pivot.mayOverlap(trackOf(each)))) {
      pending.close(entry);
      return false;
    }
    long owner = findOwner(key);
    if (owner != NULL) {
      noteMiss(binding, owner);
      own(entry, owner);
      return false;
    }
    Reading needed = sightingNeeded();
    if (needed != null) {
      retries.park(entry);
      retries.wakeAt(entry, needed);
    }
    return needed == null;
  }

  /** Whether a brief entry's owner is still there. */
  boolean isOwned(long entry) {
    return trackIfOwned(entry, keyOf(pending.binding(entry))) != NULL;
  }

  private long trackIfOwned(long entry, String key) {
    long track =
        pending.place(entry, STATE) == OWNED ? trackOf(literal(processOf(entry), key)) : NULL;
    return isHeld(track) && tracks.lastTime(track) == timeOf(entry) ? track : NULL;
  }

  private boolean isHeld(long track) {
    return tracks.isUp(track) && !hasDied(tracks.timeline(track));
  }

  /** Whether its death has been reached, and may begin an interval though the flag stays up. */
  private boolean hasDied(Timeline process) {
    return watch.limits().seesDeaths()
        && process.hasEnded()
        && index.through(process) == process.known();
  }

  /** No interval that this start excludes is in a match that the brief entry stands for. */
  Newcomer pivotOf(long entry) {
    Timeline process = processOf(entry);
    long time = timeOf(entry);
    pivot.arrive(process, time, pending.place(entry, WALL));
    if (pending.place(entry, STATE) == OWNED) {
      long track = trackOf(literal(process, keyOf(pending.binding(entry))));
      long passed = tracks.countWhile(track, change -> change <= time);
      long fall = passed < tracks.count(track) ? tracks.time(track, passed) : Breaks.NEVER;
      if (fall == Breaks.NEVER ? hasDied(process) : process.breaks().isRestart(fall)) {
        // What a death starts comes before any restart, but not before the life was last seen.
        pivot.arrive(process, time, process.lifeAfter(time).aliveMicros());
      } else if (fall != Breaks.NEVER && process.breaks().lastSplit(fall) != fall) {
        pivot.arrive(process, fall);
      }
    }
    return pivot;
  }

  private long findOwner(String key) {
    for (int timeline : occupants.of(Key.of(key))) {
      Timeline process = watch.run().numbered(timeline);
      long track = trackOf(literal(process, key));
      if (!isHeld(track)) {
        occupants.remove(Key.of(key), timeline);
      } else if (pivot.excludes(process, tracks.lastTime(track))) {
        return track;
      }
    }
    return NULL;
  }

  /** Under FOR, no match comes before the pivot's process has been seen for so long. */
  private @Nullable Reading sightingNeeded() {
    Timeline process = pivot.process();
    long lasting = -watch.limits().slackMicros();
    boolean mayWait =
        lasting > 0
            && pivot.wall() != HistoryFormat.NO_WALL
            && !watch.run().facts().finished()
            && !process.hasEnded()
            && !process.isSpent();
    return mayWait && process.lastAliveWall() - pivot.wall() < lasting
        ? new Reading(process, pivot.wall() + lasting)
        : null;
  }

  private void noteMiss(Binding binding, long owner) {
    List<Literal> literals = new ArrayList<>(raised.stream().map(binding::ground).toList());
    literals.add(literal(pivot.process(), keyOf(binding)));
    literals.add(literal(tracks.timeline(owner), keyOf(binding)));
    literals.removeIf(each -> each.negated() && !members.get(each.process().number()));
    index.lastMiss().starved(literals, pivot.start());
  }

  /**
   * For an instance whose elimination has run out of intervals at this track, which is up. If that
   * is an owner, returns true, and a brief entry has replaced the one given.
   */
  boolean takeBack(long entry, Binding binding, long track) {
    Timeline process = tracks.timeline(track);
    if (!members.get(process.number()) || track != trackOf(literal(process, keyOf(binding)))) {
      return false;
    }
    pending.close(entry);
    own(pending.create(idOf(binding), binding, WORDS), track);
    return true;
  }

  private void own(long entry, long track) {
    long rise = PackedPoint.of(tracks.timeline(track).number(), tracks.lastTime(track));
    suspend(entry, OWNED, rise, HistoryFormat.NO_WALL);
    retries.hang(entry, track);
  }

  private void suspend(long entry, long state, long point, long wall) {
    pending.suspend(entry, new long[] {state, point, wall});
  }

  private long trackOf(Literal literal) {
    return index.track(literal.process(), literal.flag(), literal.key());
  }

  private Timeline processOf(long entry) {
    return watch.run().numbered(PackedPoint.timeline(pending.place(entry, POINT)));
  }

  private long timeOf(long entry) {
    return PackedPoint.time(pending.place(entry, POINT));
  }

  void save(Saver out) {
    occupants.save(out);
  }

  void load(Loader in) {
    occupants.load(in);
  }
}
