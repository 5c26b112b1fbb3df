package io.cutwatch.checker.match.gauges;

import static io.cutwatch.checker.match.pattern.Atom.NO_VARIABLE;
import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.keys.KeyIndex;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Pattern;
import java.util.BitSet;
import java.util.List;

/**
 * The flags that a watch wants raised beside a side of its comparison, on the same process and with
 * the same key. A value can match only while they are, so each rise of one counts as a new value.
 */
final class Guards {
  private final KeyIndex index;
  private final ValueTracks values;
  private final List<Atom> sides;
  private final List<List<Atom>> bySide;

  /** The flags that no other term has. */
  private final BitSet onlyGuards = new BitSet();

  Guards(Pattern pattern, KeyIndex index, ValueTracks values) {
    this.index = index;
    this.values = values;
    sides = pattern.pairedAtoms();
    bySide =
        sides.stream()
            .map(side -> pattern.atoms().stream().filter(atom -> guards(atom, side)).toList())
            .toList();
    bySide.forEach(guards -> guards.forEach(guard -> onlyGuards.set(guard.flag())));
    pattern.atoms().stream()
        .filter(atom -> bySide.stream().noneMatch(guards -> guards.contains(atom)))
        .forEach(atom -> onlyGuards.clear(atom.flag()));
  }

  private boolean guards(Atom atom, Atom side) {
    return !atom.negated()
        && !sides.contains(atom)
        && atom.process() == side.process()
        && atom.processVariable() == side.processVariable()
        && atom.keyVariable() == side.keyVariable();
  }

  boolean isOnlyAGuard(int flag) {
    return onlyGuards.get(flag);
  }

  /** The track of this side that the rise is a guard of, or NULL. */
  long guardedBy(Change rise, int side) {
    Atom gauge = sides.get(side);
    for (Atom guard : bySide.get(side)) {
      if (guard.flag() == rise.flag()) {
        boolean isKeyed = gauge.keyVariable() != NO_VARIABLE;
        return values.find(rise.timeline(), side, isKeyed ? rise.key() : Key.of(gauge.key()));
      }
    }
    return NULL;
  }

  /**
   * As {@link ValueTracks#end}, but sooner if a guard is down then. It is 0 if one was never up.
   */
  long end(long track, long entry) {
    long end = values.end(track, entry);
    for (Atom guard : bySide.get(values.slot(track))) {
      String key = guard.keyVariable() == NO_VARIABLE ? guard.key() : values.key(track).text();
      long flag = index.track(values.process(track), guard.flag(), key);
      long until = end;
      long changes = index.tracks().countWhile(flag, time -> time < until);
      if (changes % 2 == 0) {
        end = changes == 0 ? 0 : index.tracks().time(flag, changes - 1);
      }
    }
    return end;
  }
}
