package io.cutwatch.checker.match.once;

import static io.cutwatch.checker.scratch.Scratch.NULL;
import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.derived.DerivedFlag;
import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.Intervals;
import io.cutwatch.checker.match.elimination.KeptInterval;
import io.cutwatch.checker.match.elimination.Share;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.keys.KeyIndex;
import io.cutwatch.checker.match.keys.Newcomer;
import io.cutwatch.checker.match.keys.TrackedIntervals;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.LeastBinding;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link FirstRises} of one pattern, and says what they mean for a binding. */
public final class OnceTerms {
  private static final int RISE_EFFORT = 10;
  private static final int EVENTS_SEARCHED_FOR_AN_END = 10_000;

  private final WatchContext watch;
  private final RunIndex run;
  private final Share share;
  private final Pattern pattern;
  private final KeyIndex index;
  private final @Nullable Group group;
  private final FirstRises rises;

  /** By the flag of the histories, the one that is derived from it. */
  private final Int2IntHashMap derived = new Int2IntHashMap(FlagNames.NONE);

  private final BitSet plainFlags = new BitSet();

  /** The terms without NOT whose history a binding gives, and all the others. */
  private final List<Atom> bound = new ArrayList<>();

  private final List<Scope> scopes = new ArrayList<>();
  private final List<Scope> scopesInGroup = new ArrayList<>();

  // The last near miss, which is in no snapshot: a rise that came too soon for a newcomer.
  private @Nullable Atom missedTerm;
  private Key missedKey = Key.NONE;
  private long missedRise;
  private long missedBy;

  public OnceTerms(WatchContext watch, Pattern pattern, Share share, KeyIndex index) {
    this.watch = watch;
    this.pattern = pattern;
    this.share = share;
    this.index = index;
    run = watch.run();
    rises = new FirstRises(watch.shard().scratch());
    group = watch.origin().condition().hasGroup() ? new Group(watch, pattern, index) : null;
    for (Atom atom : pattern.allAtoms().toList()) {
      if (atom.isOnce()) {
        add(atom);
      } else if (!isInGroup(atom)) {
        plainFlags.set(atom.flag());
      }
    }
  }

  private void add(Atom atom) {
    String source = requireNonNull(DerivedFlag.named(atom.flagName())).sources().get(0);
    derived.put(run.flagNames().find(source, FlagNames.isKeyed(atom.flag())), atom.flag());
    if (atom.negated() || pattern.isLoose(atom)) {
      (isInGroup(atom) ? scopesInGroup : scopes).add(new Scope(run, atom, pattern.termOf(atom)));
    } else {
      bound.add(atom);
    }
  }

  private boolean isInGroup(Atom atom) {
    return pattern.termOf(atom).group() != null;
  }

  /** For a rise that the group needs, and that may not be the first, returns the same as take. */
  public @Nullable Change takeForGroup(Change change, LongConsumer fell) {
    int flag = derived.get(change.flag());
    return group != null && group.take(change, fell) && share.needs(flag, change.key())
        ? change.derive(flag, change.key(), true)
        : null;
  }

  /** If the change is a first rise, returns it as one of the derived flag. */
  public @Nullable Change take(Change change) {
    int flag = derived.get(change.flag());
    boolean isFirst =
        flag != FlagNames.NONE
            && change.raises()
            && share.needs(flag, change.key())
            && rises.add(flag, change);
    return isFirst ? change.derive(flag, change.key(), true) : null;
  }

  /** Whether only terms under ONCE are about the change's flag. */
  public boolean usesUp(Change change) {
    int flag = change.flag();
    return !plainFlags.get(flag)
        && (derived.containsKey(flag) || (group != null && group.reads(flag)));
  }

  /**
   * Loads what these changes will need into the processor's cache. Returns those that the index may
   * get, given the derived flags that it wants.
   */
  public List<Change> prefetch(List<Change> changes, BitSet indexed) {
    List<Change> left = new ArrayList<>();
    for (Change change : changes) {
      int flag = derived.get(change.flag());
      if (change.raises()) {
        expect(change, flag);
      }
      if (change.raises() && indexed.get(flag)) {
        left.add(change.derive(flag, change.key(), true));
      }
      if (!usesUp(change)) {
        left.add(change);
      }
    }
    rises.prefetch();
    return left;
  }

  /** A plain flag's rise mostly asks about its own key. */
  private void expect(Change rise, int flag) {
    if (flag != FlagNames.NONE) {
      rises.expect(flag, rise.key());
    } else if (scopes.size() == 1) {
      rises.expect(scopes.get(0).atom.flag(), rise.key());
    }
  }

  /** Whether too few have risen for a match with the newcomer, or too many before it. */
  public boolean ruleOut(Binding binding, Newcomer newcomer) {
    for (int i = 0; i < scopes.size(); i++) {
      Scope scope = scopes.get(i);
      Key key = keyOf(scope.atom, binding);
      long row = rises.row(scope.atom.flag(), key);
      if (!scope.atom.negated() && rises.count(row) < scope.needed(binding)) {
        return true;
      }
      long rise =
          scope.atom.negated() && row != NULL ? oneTooSoon(scope, row, binding, newcomer) : NULL;
      if (rise != NULL) {
        missedTerm = scope.atom;
        missedKey = key;
        missedRise = rises.point(rise);
        missedBy = newcomer.point();
        return true;
      }
    }
    return false;
  }

  private Key keyOf(Atom atom, Binding binding) {
    watch.shard().effort().spend(RISE_EFFORT);
    return Key.of(requireNonNull(binding.keyOf(atom)));
  }

  private long rowOf(Atom atom, Binding binding) {
    return rises.row(atom.flag(), keyOf(atom, binding));
  }

  /** The rise that is one too many before the newcomer, or NULL. */
  private long oneTooSoon(Scope scope, long row, Binding binding, Newcomer newcomer) {
    Set<String> names = scope.names(binding);
    if (names.size() == 1 && rises.count(row) > 1) {
      return run.named(names.iterator().next()).stream()
          .mapToLong(process -> rises.on(row, process.number()))
          .filter(rise -> rise != NULL && isTooSoon(rise, newcomer))
          .findFirst()
          .orElse(NULL);
    }
    Set<String> failed = scope.spared() == 0 ? null : new HashSet<>();
    for (long rise = row; rise != NULL; rise = rises.next(rise)) {
      Timeline process = run.numbered(rises.timeline(rise));
      if (scope.admits(process, binding)
          && isTooSoon(rise, newcomer)
          && (failed == null
              || (failed.add(process.process()) && failed.size() > scope.spared()))) {
        return rise;
      }
    }
    return NULL;
  }

  /** The interval of NOT ONCE that last ended too soon, and the one that it missed; or none. */
  public List<KeptInterval> lastMiss() {
    Atom term = missedTerm;
    if (term == null || PackedPoint.time(missedBy) == 0) {
      return List.of();
    }
    Timeline riser = run.numbered(PackedPoint.timeline(missedRise));
    Timeline starter = run.numbered(PackedPoint.timeline(missedBy));
    long start = PackedPoint.time(missedBy);
    if (start <= watch.origin().floor(starter) || !isRiseOfAFlag(starter, start)) {
      return List.of();
    }
    var unrisen = new Literal(riser, true, term.flag(), term.flagName(), missedKey.text());
    return List.of(
        new KeptInterval(riser, Literal.spell(List.of(unrisen)), 0, PackedPoint.time(missedRise)),
        startedAt(starter, start));
  }

  private boolean isRiseOfAFlag(Timeline process, long time) {
    int flag = EventCursor.after(process, time - 1).flag();
    return plainFlags.get(flag) || derived.containsKey(flag);
  }

  /** It is read from the history, since the index may not have it. */
  private KeptInterval startedAt(Timeline process, long time) {
    EventCursor event = EventCursor.after(process, time - 1);
    int source = event.flag();
    Key key = event.key();
    int flag = plainFlags.get(source) ? source : derived.get(source);
    var term = new Literal(process, false, flag, run.flagNames().name(flag), key.text());
    long end = KeptInterval.OPEN;
    for (int left = flag == source ? EVENTS_SEARCHED_FOR_AN_END : 0;
        left > 0 && event.hasNext();
        left--, event.skip()) {
      if (event.splits()
          || (event.flag() == source && !event.raises() && event.key().equals(key))) {
        end = event.time();
        break;
      }
    }
    return new KeptInterval(process, Literal.spell(List.of(term)), time, end);
  }

  private boolean isTooSoon(long rise, Newcomer newcomer) {
    watch.shard().effort().spend(RISE_EFFORT);
    Timeline process = run.numbered(rises.timeline(rise));
    long time = rises.time(rise);
    return watch.limits().excludesAlive(rises.wall(rise), newcomer.wall())
        || time <= watch.origin().floor(process)
        || (process == newcomer.process()
            ? time <= newcomer.start()
            : newcomer.follows(rises.point(rise)));
  }

  /** The intervals of an instance: its local parts, and those of its terms under ONCE. */
  public OnceCut cutOf(Binding binding, List<TrackedIntervals> parts) {
    var cut = new OnceCut(watch, parts);
    fill(cut, binding, false);
    if (group != null) {
      var inner = new OnceCut(group.watch, group.partsOf(binding));
      fill(inner, binding, true);
      cut.needGroup(group, inner);
    }
    return cut;
  }

  private void fill(OnceCut cut, Binding binding, boolean ofGroup) {
    for (Atom atom : bound) {
      if (isInGroup(atom) == ofGroup && !isOnlyForJoins(atom)) {
        Literal term = binding.ground(atom);
        long rise = rises.on(rowOf(atom, binding), term.process().number());
        cut.need(1, rise == NULL ? List.of() : List.of(List.of(from(term, rise))));
      }
    }
    for (Scope scope : ofGroup ? scopesInGroup : scopes) {
      if (scope.atom.negated()) {
        addUnrisen(scope, binding, cut);
      } else {
        addRisen(scope, binding, cut);
      }
    }
  }

  /** It comes from a plain term of the group, and only says that the flag has risen. */
  private boolean isOnlyForJoins(Atom atom) {
    return isInGroup(atom) && !pattern.termOf(atom).once();
  }

  private OnceInterval from(Literal term, long rise) {
    watch.shard().effort().spend(RISE_EFFORT);
    return OnceInterval.from(term, rises.time(rise), rises.wall(rise));
  }

  private void addRisen(Scope scope, Binding binding, OnceCut cut) {
    List<OnceInterval> risen = new ArrayList<>();
    for (long rise = rowOf(scope.atom, binding); rise != NULL; rise = rises.next(rise)) {
      Timeline process = run.numbered(rises.timeline(rise));
      if (scope.admits(process, binding)) {
        risen.add(from(scope.on(process, binding), rise));
      }
    }
    risen.sort(
        Comparator.comparingLong(Intervals::startWall)
            .thenComparing(Intervals::timeline, LeastBinding.BY_NAME));
    Map<Object, List<OnceInterval>> byCounted = new LinkedHashMap<>();
    for (OnceInterval each : risen) {
      Object counted = scope.countsProcesses() ? each.timeline() : each.timeline().process();
      byCounted.computeIfAbsent(counted, first -> new ArrayList<>()).add(each);
    }
    cut.needAnyOfEach(scope.needed(binding), List.copyOf(byCounted.values()));
  }

  private void addUnrisen(Scope scope, Binding binding, OnceCut cut) {
    long row = rowOf(scope.atom, binding);
    List<List<OnceInterval>> byName = new ArrayList<>();
    for (String name : scope.names(binding)) {
      List<Literal> terms = run.named(name).stream().map(each -> scope.on(each, binding)).toList();
      if (terms.stream()
          .noneMatch(term -> watch.origin().mayLackFirstRise(term.process(), term.term()))) {
        byName.add(terms.stream().map(term -> until(term, row)).toList());
      }
    }
    cut.need(scope.needed(binding), byName);
  }

  private OnceInterval until(Literal term, long row) {
    watch.shard().effort().spend(RISE_EFFORT);
    long rise = rises.on(row, term.process().number());
    return OnceInterval.until(
        term, rise == NULL ? Breaks.NEVER : rises.time(rise), index.through(term.process()));
  }

  public void save(Saver out) {
    rises.save(out);
    if (group != null) {
      group.save(out);
    }
  }

  public void load(Loader in) {
    rises.load(in);
    if (group != null) {
      group.load(in);
    }
  }
}
