package io.cutwatch.checker.match.families;

import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.keys.KeyIndex;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Lookup;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tables of families that the joins of one pattern need. */
public final class Families {
  private final WatchContext watch;
  private final Pattern pattern;

  /** Those that fix most come first. */
  private final List<Lookup> lookups;

  private final List<FamilyTable> tables = new ArrayList<>();
  private final List<FamilyTable> deferring;
  private final List<FamilyCollector> collectors;

  private final Splitter splitter = new Splitter();

  public Families(WatchContext watch, Pattern pattern, KeyIndex index, Collection<Lookup> needed) {
    this.watch = watch;
    this.pattern = pattern;
    lookups =
        needed.stream()
            .sorted(
                Comparator.comparingInt((Lookup each) -> -Integer.bitCount(each.fixedPlaces()))
                    .thenComparing(each -> !each.fixesProcess()))
            .toList();
    for (Lookup lookup : lookups) {
      if (tables.stream().noneMatch(table -> table.serves(lookup))) {
        tables.add(new FamilyTable(watch, index, pattern.constraints(), lookup));
      }
    }
    deferring = tables.stream().filter(table -> mayDefer(table.flag(), index)).toList();
    collectors = tables.stream().map(FamilyCollector::new).toList();
    if (!deferring.isEmpty()) {
      index.beforeUse(this::enterInTracks);
    }
  }

  /** Only if all that read the flag's tracks ask for them by key. */
  private boolean mayDefer(int flag, KeyIndex index) {
    return (!pattern.hasQuotas() || pattern.hasOnce())
        && !index.comparesHoldersOf(flag)
        && tables.stream().filter(table -> table.flag() == flag).count() == 1
        && pattern
            .allAtoms()
            .filter(atom -> atom.flag() == flag)
            .allMatch(
                atom -> !atom.negated() && !pattern.isLoose(atom) && pattern.hasFamilies(atom));
  }

  @Nullable Timeline onlyOneNamed(String name) {
    List<Timeline> named = watch.run().named(name);
    return named.size() == 1 ? named.get(0) : null;
  }

  /** Null unless the key has so many. Any key can be one part. */
  Key @Nullable [] split(Key key, int count) {
    if (count == 1) {
      return new Key[] {key};
    }
    Key[] parts = splitter.partsOf(key);
    return parts.length == count ? parts : null;
  }

  /**
   * Loads what these changes will need into the processor's cache. Returns whether any of them is
   * likely to need the index.
   */
  boolean prefetch(List<Change> changes) {
    boolean needsIndex = tables.isEmpty();
    splitter.clear();
    for (int i = 0; !tables.isEmpty() && i < changes.size(); i++) {
      Change change = changes.get(i);
      Key[] parts = splitter.expect(change.key());
      needsIndex |= deferringFor(change.flag()) == null;
      // A rise mostly searches a family whose fixed parts are in the same places of its own key.
      for (FamilyTable table : tables) {
        if (table.parts() == parts.length && (change.raises() || table.flag() == change.flag())) {
          table.expect(change.timeline(), parts);
        }
      }
    }
    tables.forEach(FamilyTable::prefetch);
    return needsIndex;
  }

  /** Returns whether the interval is deferred. If not, the index must be told of the rise. */
  boolean add(Change rise) {
    boolean deferred = false;
    for (int i = 0; i < tables.size(); i++) {
      FamilyTable table = tables.get(i);
      Key[] parts = table.flag() == rise.flag() ? split(rise.key(), table.parts()) : null;
      deferred |= parts != null && table.add(rise, parts, deferring.contains(table));
    }
    return deferred;
  }

  /** Ends the interval, and returns true, if it is deferred. */
  boolean end(Change fall) {
    FamilyTable table = deferringFor(fall.flag());
    Key[] parts = table == null ? null : split(fall.key(), table.parts());
    return table != null && parts != null && table.end(fall, parts);
  }

  private void enterInTracks(@Nullable Timeline process, int flag, Key key) {
    FamilyTable table = deferringFor(flag);
    Key[] parts = table == null ? null : split(key, table.parts());
    if (table == null || parts == null) {
      return;
    }
    if (process == null && table.fixesProcess()) {
      watch.run().opened().forEach(each -> table.enterInTracks(each.number(), parts));
    } else {
      table.enterInTracks(process == null ? 0 : process.number(), parts);
    }
  }

  private @Nullable FamilyTable deferringFor(int flag) {
    for (int i = 0; i < deferring.size(); i++) {
      if (deferring.get(i).flag() == flag) {
        return deferring.get(i);
      }
    }
    return null;
  }

  /**
   * Begins a search for the keys that the atom can have beside the newcomer. Null if every lookup
   * of the atom needs more to be bound.
   */
  public @Nullable FamilySearch search(Atom atom, Binding binding) {
    var known = new KnownBinding(binding);
    for (Lookup lookup : lookups) {
      FamilySearch search = lookup.atom().term() == atom.term() ? newSearch(lookup) : null;
      if (search != null && search.begin(atom, known)) {
        return search;
      }
    }
    return null;
  }

  FamilySearch newSearch(Lookup lookup) {
    for (FamilyTable table : tables) {
      if (table.serves(lookup)) {
        return new FamilySearch(pattern, lookup, table);
      }
    }
    throw new IllegalStateException("no table was made for " + pattern.termOf(lookup.atom()));
  }

  public void floorMoved() {
    collectors.forEach(FamilyCollector::floorMoved);
  }

  /** Frees some of what ended by the floor, and returns whether it has more to look at. */
  public boolean collectSome(long most) {
    boolean more = false;
    for (FamilyCollector collector : collectors) {
      more |= collector.collectSome(most);
    }
    return more;
  }

  public void save(Saver out) {
    collectors.forEach(collector -> collector.save(out));
  }

  public void load(Loader in) {
    collectors.forEach(collector -> collector.load(in));
  }
}
