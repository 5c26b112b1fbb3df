package io.cutwatch.checker.match.gauges;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.derived.Sought;
import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.Hashes;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.KeptInterval;
import io.cutwatch.checker.match.elimination.WallLimits;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.families.Families;
import io.cutwatch.checker.match.families.FamilySearch;
import io.cutwatch.checker.match.keys.Barrier;
import io.cutwatch.checker.match.keys.Newcomer;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.match.pattern.Site;
import io.cutwatch.checker.match.variables.Join;
import io.cutwatch.checker.scratch.HashIndex;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Prefetch;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.watch.GaugeComparison;
import io.cutwatch.watch.Relation;
import io.cutwatch.watch.Term;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.LongHashSet;

/**
 * Follows the two sides of a comparison between processes. A new value is set against one value of
 * each rival: the last that would make the comparison hold. If that had ended before the new one
 * began, so had all earlier ones, and nothing is proposed. Otherwise both are <em>suspects</em>.
 */
final class Pairing implements ValueTracks.Holder, Rivals.Visitor {
  static final int LEFT = 0;
  static final int RIGHT = 1;

  /** In a track: how many entries it had up to its last suspect, or 0. */
  private static final int SUSPECTS = Rivals.TRACK_END;

  private static final int MAX_SETTLED = 1 << 16;
  private static final int BINDING_EFFORT = 60;

  /** A {@link HashIndex} has its own uses for the values below this. */
  private static final int INDEX_OFFSET = 2;

  private final WatchContext watch;
  private final Pattern pattern;
  private final Scratch scratch;
  private final Newcomer newcomer;
  private final ValueTracks tracks;
  private final Gauges.Listener listener;
  private final GaugeComparison comparison;
  private final List<Atom> atoms;
  private final int[] sources;
  private final int[] sharedVariables;
  private final boolean mayShareAProcess;
  private final boolean comparesKeys;
  private final Families families;
  private final Binding binding;
  private final Rivals rivals;
  private final Guards guards;
  private final PairMiss miss;
  private final Prefetch prefetch;

  /** Under =, where ranges say little: each track's last entry with each value. */
  private final HashIndex byValue;

  /** Hashes of pairs of tracks that give no instance, or one that was detected. */
  private final LongHashSet settled = new LongHashSet();

  private boolean hasSuspects;

  Pairing(Join.Context context, Term term, ValueTracks tracks, Gauges.Listener listener) {
    watch = context.watch();
    pattern = context.pattern();
    newcomer = context.index().newcomer();
    this.tracks = tracks;
    this.listener = listener;
    scratch = watch.shard().scratch();
    comparison = Objects.requireNonNull(term.comparison());
    atoms = pattern.pairedAtoms();
    sources = term.sides().stream().mapToInt(side -> Gauges.flagOf(watch.run(), side)).toArray();
    long left = pattern.variablesOf(atoms.get(LEFT));
    long right = pattern.variablesOf(atoms.get(RIGHT));
    sharedVariables = BitSet.valueOf(new long[] {left & right}).stream().toArray();
    mayShareAProcess = atoms.stream().anyMatch(atom -> atom.process() != null);
    families = context.families();
    comparesKeys =
        atoms.stream().allMatch(pattern::hasFamilies)
            && pattern
                .shapeOf(atoms.get(LEFT))
                .isComparedWith(pattern.shapeOf(atoms.get(RIGHT)), pattern.constraints());
    binding = new Binding(pattern);
    rivals = new Rivals(watch.shard(), tracks, newcomer, this);
    guards = new Guards(pattern, context.index(), tracks);
    miss = new PairMiss(tracks, term);
    prefetch = new Prefetch(scratch);
    byValue = new HashIndex(scratch);
  }

  void prefetch(List<Change> changes) {
    for (int side = LEFT; side <= RIGHT; side++) {
      tracks.prefetch(prefetch, changes, sources[side], side);
      rivals.prefetch(prefetch, side);
      tracks.prefetchLatest(prefetch);
    }
  }

  /** Takes a change of any gauge. One gauge can be on both sides. */
  void take(Change change) {
    long left = record(change, LEFT);
    long right = record(change, RIGHT);
    visitRivals(left, change);
    visitRivals(right, change);
  }

  /** Call once the index has the rise of any flag. */
  void rose(Change rise) {
    for (int side = LEFT; side <= RIGHT; side++) {
      long track = guards.guardedBy(rise, side);
      if (track != NULL && tracks.isSet(track)) {
        widen(track);
        visitRivals(track, rise);
      }
    }
  }

  private long valueOf(long track) {
    return tracks.value(track, tracks.count(track) - 1);
  }

  /** Where conjuncts compare the two keys, as with tokens, those rule out more than values do. */
  private void visitRivals(long track, Change change) {
    if (track == NULL || guards.end(track, tracks.count(track) - 1) != Breaks.NEVER) {
      return;
    }
    newcomer.arrive(change);
    int facing = LEFT + RIGHT - tracks.slot(track);
    Sought sought = sought(facing, valueOf(track));
    binding.undo(0);
    FamilySearch search =
        comparesKeys && siteOf(track).bind(binding)
            ? families.search(atoms.get(facing), binding)
            : null;
    if (search == null) {
      rivals.visit(track, sought);
    }
    while (search != null && !search.isFinished()) {
      long rival =
          search.step()
              ? tracks.find(search.holder().number(), facing, Key.of(search.key()))
              : NULL;
      if (rival != NULL) {
        visit(track, rival, sought, false);
      }
    }
  }

  Sought sought(int side, long otherValue) {
    return new Sought(comparison, side == LEFT, otherValue);
  }

  /** Returns the track if it has a new value, or else NULL. */
  private long record(Change change, int side) {
    if (change.flag() != sources[side]) {
      return NULL;
    }
    long track = tracks.find(change.timeline(), side, change.key());
    track = track == NULL && change.hasValue() ? create(change, side) : track;
    Atom atom = atoms.get(side);
    if (track == NULL
        && pattern.hasFamilies(atom)
        && pattern.shapeOf(atom).lacksOnlyANumber(change.key(), pattern.constraints())) {
      // It is in no instance, but may be a gap.
      listener.changed(change.derive(atom.flag(), change.key(), change.hasValue()));
    }
    boolean wasSet = track != NULL && tracks.isSet(track);
    if (track == NULL || (wasSet && change.hasValue() && change.value() == valueOf(track))) {
      return NULL;
    }
    if (change.hasValue()) {
      set(track, change);
    } else if (wasSet) {
      tracks.clear(track, change.time());
    }
    if (wasSet != change.hasValue()) {
      listener.changed(change.derive(atoms.get(side).flag(), change.key(), !wasSet));
    }
    return change.hasValue() ? track : NULL;
  }

  /** NULL if no instance has this process and key on the side. */
  private long create(Change change, int side) {
    binding.undo(0);
    if (!binding.bind(atoms.get(side), change.process(), change.key().text())) {
      return NULL;
    }
    long hash = 0;
    for (int variable : sharedVariables) {
      hash = Hashes.of(hash, Objects.requireNonNull(binding.text(variable)));
    }
    long track = tracks.create(change.timeline(), side, change.key());
    rivals.add(track, hash);
    return track;
  }

  private void widen(long track) {
    long value = valueOf(track);
    Relation relation = comparison.relation();
    // An end of the range that no search looks at is left open, so that it never has to grow.
    switch (tracks.slot(track) == LEFT ? relation : relation.mirrored()) {
      case LESS, LESS_OR_EQUAL -> rivals.widen(track, value, Long.MAX_VALUE);
      case GREATER, GREATER_OR_EQUAL -> rivals.widen(track, Long.MIN_VALUE, value);
      case EQUAL, UNEQUAL -> rivals.widen(track, value, value);
    }
  }

  private void set(long track, Change change) {
    long value = change.value();
    tracks.set(track, change.time(), value);
    widen(track);
    if (comparison.relation() == Relation.EQUAL) {
      long earlier = lastWith(track, value);
      if (earlier != ValueLists.NONE) {
        entryGoes(track, earlier);
      }
      byValue.add(hash(track, value), tracks.count(track) - 1 + INDEX_OFFSET);
    }
  }

  private static long hash(long track, long other) {
    return Hashes.mix(Hashes.mix(track) + other);
  }

  private long lastWith(long track, long value) {
    long found =
        byValue.find(
            hash(track, value),
            each ->
                each - INDEX_OFFSET >= tracks.first(track)
                    && each - INDEX_OFFSET < tracks.count(track)
                    && tracks.value(track, each - INDEX_OFFSET) == value);
    return found == NULL ? ValueLists.NONE : found - INDEX_OFFSET;
  }

  /** The track's last entry with a sought value, or NONE. */
  long last(long track, Sought sought) {
    if (comparison.relation() != Relation.EQUAL) {
      return tracks.last(track, tracks.first(track), tracks.count(track), sought);
    }
    return sought.has(sought.equalValue()) ? lastWith(track, sought.equalValue()) : ValueLists.NONE;
  }

  @Override
  public long visit(long track, long rival, Sought sought, boolean remembered) {
    if ((!mayShareAProcess && tracks.timeline(track) == tracks.timeline(rival))
        || (!settled.isEmpty() && settled.contains(hash(track, rival)))) {
      return tracks.count(rival);
    }
    long index = last(rival, sought);
    if (index == ValueLists.NONE) {
      return remembered ? countFollowed(rival) : 0;
    }
    if (isExcluded(rival, index)) {
      if (guards.end(rival, index) == tracks.end(rival, index)) {
        miss.note(track, rival, index);
      }
      return index + 1;
    }
    if (needsNoProposal(track, rival)) {
      if (settled.size() >= MAX_SETTLED) {
        settled.clear();
      }
      settled.add(hash(track, rival));
      return tracks.count(rival);
    }
    hasSuspects = true;
    scratch.set(track + SUSPECTS, tracks.count(track));
    scratch.set(rival + SUSPECTS, Math.max(index + 1, scratch.get(rival + SUSPECTS)));
    listener.suspected(siteOf(track), siteOf(rival));
    return 0;
  }

  /** Under =, a range can have the value though no entry does, so all that can go should. */
  private long countFollowed(long rival) {
    int holder = tracks.timeline(rival);
    return comparison.relation() == Relation.EQUAL
        ? Math.max(
            0,
            tracks.countWhile(rival, at -> newcomer.plainlyFollows(PackedPoint.of(holder, at))) - 1)
        : 0;
  }

  @Override
  public long setAside(long rival, Sought sought, Barrier barrier) {
    long index = last(rival, sought);
    index = index == ValueLists.NONE ? countFollowed(rival) - 1 : index;
    if (index < tracks.first(rival)) {
      return 0;
    }
    long end = guards.end(rival, index);
    if (end == 0) {
      return index + 1;
    }
    Timeline holder = tracks.process(rival);
    WallLimits limits = watch.limits();
    boolean added =
        end == Breaks.NEVER
            ? barrier.add(Barrier.OPEN, limits.deadlineOfLife(holder, tracks.time(rival, index)))
            : barrier.add(
                PackedPoint.of(holder.number(), end), limits.deadline(holder, end, end, false));
    return added ? index + 1 : 0;
  }

  private boolean isExcluded(long track, long index) {
    long end = guards.end(track, index);
    return end == Breaks.NEVER
        ? newcomer.excludesOpen(tracks.process(track), tracks.time(track, index))
        : newcomer.excludes(tracks.process(track), end);
  }

  private boolean needsNoProposal(long track, long rival) {
    watch.shard().effort().spend(BINDING_EFFORT);
    binding.undo(0);
    return !siteOf(track).bind(binding)
        || !siteOf(rival).bind(binding)
        || (pattern.atoms().stream().allMatch(binding::covers)
            && watch.isDetected(new Instance(pattern, binding)));
  }

  private Site siteOf(long track) {
    return new Site(atoms.get(tracks.slot(track)), tracks.process(track), tracks.key(track).text());
  }

  private boolean isSide(int flag) {
    return atoms.get(LEFT).flag() == flag || atoms.get(RIGHT).flag() == flag;
  }

  /** NULL if the literal is no side, or has had no value. */
  long trackOf(Literal literal) {
    int side = literal.flag() == atoms.get(LEFT).flag() ? LEFT : RIGHT;
    return isSide(literal.flag())
        ? tracks.find(literal.process().number(), side, Key.of(literal.key()))
        : NULL;
  }

  /** False if only a suspect could follow from this flag's change. */
  boolean mayComplete(int flag) {
    return hasSuspects && !isSide(flag) && !guards.isOnlyAGuard(flag);
  }

  /** The tracks of the sides that are in this part, the left first. */
  long[] tracksIn(List<Literal> part) {
    return atoms.stream()
        .flatMap(side -> part.stream().filter(literal -> literal.flag() == side.flag()))
        .mapToLong(this::trackOf)
        .toArray();
  }

  /** Whether each side has a suspect that may be in a match with the newcomer. */
  boolean hasSuspects(Binding complete) {
    for (Atom atom : atoms) {
      long track = trackOf(complete.ground(atom));
      long suspects = track == NULL ? 0 : scratch.get(track + SUSPECTS);
      if (suspects == 0 || suspects <= tracks.first(track) || isExcluded(track, suspects - 1)) {
        return false;
      }
    }
    return true;
  }

  ValueTracks tracks() {
    return tracks;
  }

  List<KeptInterval> lastMiss() {
    return miss.intervals();
  }

  @Override
  public void entryGoes(long track, long index) {
    if (comparison.relation() == Relation.EQUAL
        && lastWith(track, tracks.value(track, index)) == index) {
      byValue.remove(hash(track, tracks.value(track, index)), index + INDEX_OFFSET);
    }
  }

  @Override
  public void trackGoes(long track) {
    if (tracks.slot(track) <= RIGHT) {
      rivals.remove(track);
      miss.forget(track);
      settled.clear(); // Another track may get its address.
    }
  }

  void save(Saver out) {
    rivals.save(out.put(hasSuspects));
    byValue.save(out);
    miss.save(out);
  }

  void load(Loader in) {
    hasSuspects = in.nextBoolean();
    rivals.load(in);
    byValue.load(in);
    miss.load(in);
  }
}
