package io.cutwatch.checker.match.once;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.derived.DerivedFlag;
import io.cutwatch.checker.derived.GroupFlag;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.match.elimination.Elimination;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.keys.KeyIndex;
import io.cutwatch.checker.match.keys.TrackedIntervals;
import io.cutwatch.checker.match.pattern.Atom;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.scratch.HashIndex;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * The plain terms within {@code ONCE (...)}. The cuts at which a group holds have a least one, that
 * of its earliest match, so to the rest of the watch the group is the starts of that match.
 *
 * <p>Any later rise may need that match, so the places to which its elimination has got are kept.
 */
final class Group {
  /** A flag of the histories, and its copy for the terms that want it up, or for the others. */
  private record Copy(int source, int flag, boolean isWantedUp) {}

  final WatchContext watch;
  final Elimination elimination;

  private final KeyIndex index;
  private final Scratch scratch;
  private final List<Atom> atoms = new ArrayList<>();
  private final Set<Copy> copies = new LinkedHashSet<>();

  /** By the id of the group's instance: its low half, and the place of each part. */
  private final HashIndex places;

  Group(WatchContext outer, Pattern pattern, KeyIndex index) {
    this.index = index;
    watch = new WatchContext(outer, outer.origin().condition().group());
    elimination = new Elimination(watch);
    scratch = outer.shard().scratch();
    places = new HashIndex(scratch);
    for (Atom atom : pattern.allAtoms().toList()) {
      if (DerivedFlag.named(atom.flagName()) instanceof GroupFlag own && !own.once()) {
        atoms.add(atom);
        int source = outer.run().flagNames().find(own.source(), FlagNames.isKeyed(atom.flag()));
        copies.add(new Copy(source, atom.flag(), !own.negated()));
      }
    }
  }

  boolean reads(int flag) {
    return copies.stream().anyMatch(copy -> copy.source == flag);
  }

  /** Returns whether it raises a flag that the group needs. */
  boolean take(Change change, LongConsumer fell) {
    boolean isNeeded = false;
    for (Copy copy : copies) {
      if (copy.source == change.flag() && change.raises()) {
        isNeeded |=
            index.raise(change.derive(copy.flag, change.key(), true)) != NULL && copy.isWantedUp;
      } else if (copy.source == change.flag()) {
        index.lower(change.derive(copy.flag, change.key(), false), fell);
      }
    }
    return isNeeded;
  }

  /** Its local parts under a binding. */
  List<TrackedIntervals> partsOf(Binding binding) {
    List<Literal> terms = new ArrayList<>();
    for (Atom atom : atoms) {
      Literal term = binding.ground(atom);
      terms.add(
          new Literal(
              term.process(), term.term().negated(), term.flag(), term.flagName(), term.key()));
    }
    return Instance.partsOf(terms).stream()
        .map(part -> new TrackedIntervals(part, index, index.through(part.get(0).process())))
        .toList();
  }

  /** Moves the parts to where the last try left them. */
  void resume(Instance instance, List<TrackedIntervals> parts) {
    long record = find(instance);
    for (int i = 0; i < parts.size(); i++) {
      parts.get(i).moveTo(record == NULL ? 0 : scratch.get(record + 1 + i));
      parts.get(i).paceBy(watch.shard().effort());
    }
  }

  void suspend(Instance instance, List<TrackedIntervals> parts) {
    long record = find(instance);
    if (record == NULL && parts.stream().anyMatch(part -> part.from() > 0)) {
      record = scratch.allocate(Scratch.Arena.INSTANCES, 1L + parts.size());
      scratch.set(record, instance.idLow());
      places.add(instance.idHigh(), record);
    }
    for (int i = 0; record != NULL && i < parts.size(); i++) {
      scratch.set(record + 1 + i, parts.get(i).from());
    }
  }

  private long find(Instance instance) {
    return places.find(instance.idHigh(), record -> scratch.get(record) == instance.idLow());
  }

  void save(Saver out) {
    places.save(out);
  }

  void load(Loader in) {
    places.load(in);
  }
}
