package io.cutwatch.checker.match.variables;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.pattern.Binding;
import io.cutwatch.checker.scratch.FreeLists;
import io.cutwatch.checker.scratch.HashIndex;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.function.Predicate;
import org.agrona.collections.Long2LongHashMap;

/**
 * The bindings under which a {@link Gate}'s flags may have overlapped, in a list in scratch with
 * the latest overlap first.
 *
 * <pre>
 * entry:  a second hash, stamp, older entry, newer entry, {@link StoredBindings binding}
 * </pre>
 */
final class Overlaps {
  private static final int STAMP = 1;
  private static final int OLDER = 2;
  private static final int NEWER = 3;
  private static final int BINDING = 4;

  private static final int MAX_VISITORS = 16_384;

  private final Scratch scratch;
  private final StoredBindings bindings;
  private final HashIndex index;
  private final FreeLists records;
  private long newest = NULL;

  /** The next entry of a sweep for those that are over, or NULL. */
  private long swept = NULL;

  private long size;
  private long sizeAtSweep;
  private boolean sweepDue;
  private long stamps;

  /** For each visitor, a stamp up to which it is done with every entry. */
  private final Long2LongHashMap doneThrough = new Long2LongHashMap(0);

  Overlaps(Shard shard, int[] variables) {
    scratch = shard.scratch();
    bindings = new StoredBindings(shard, variables);
    index = new HashIndex(scratch);
    records = new FreeLists(scratch, Arena.INSTANCES);
  }

  boolean isEmpty() {
    return newest == NULL;
  }

  /** Adds it, or moves it to the front, where every visitor will see it again. */
  void add(Binding binding) {
    long hash = bindings.hash(1, binding);
    long check = bindings.hash(2, binding);
    long entry = index.find(hash, found -> scratch.get(found) == check);
    if (entry == NULL) {
      size++;
      entry = records.allocate(BINDING + bindings.wordsFor(binding));
      scratch.set(entry, check);
      bindings.write(entry + BINDING, binding);
      index.add(hash, entry);
    } else {
      unlink(entry);
    }
    link(entry, newest);
    link(NULL, entry);
    scratch.set(entry + STAMP, ++stamps);
  }

  private void unlink(long entry) {
    swept = swept == entry ? scratch.get(entry + OLDER) : swept;
    link(scratch.get(entry + NEWER), scratch.get(entry + OLDER));
  }

  void floorMoved() {
    sweepDue = true;
  }

  /**
   * Looks at up to so many entries, and frees those that are over. Call it between visits.
   *
   * @param spare gets each entry's binding
   */
  void collectSome(long most, Binding spare, Predicate<Binding> isOver) {
    // Waiting for twice as many as were left bounds the looking by what has been added.
    if (swept == NULL && sweepDue && size > 2 * sizeAtSweep) {
      sweepDue = false;
      swept = newest;
      sizeAtSweep = 0;
    }
    for (long left = most; left > 0 && swept != NULL; left--) {
      long entry = swept;
      spare.undo(0);
      if (bindings.read(entry + BINDING, spare) && isOver.test(spare)) {
        unlink(entry);
        index.remove(bindings.hash(1, spare), entry);
        records.free(entry, BINDING + bindings.wordsFor(spare));
        size--;
      } else {
        swept = scratch.get(entry + OLDER);
        sizeAtSweep++;
      }
    }
  }

  private void link(long newer, long older) {
    if (newer == NULL) {
      newest = older;
    } else {
      scratch.set(newer + OLDER, older);
    }
    if (older != NULL) {
      scratch.set(older + NEWER, newer);
    }
  }

  /** {@code visitor} stands for a process as one trigger. */
  Visit visit(long visitor) {
    return new Visit(visitor);
  }

  /**
   * Goes through the entries, except some that its visitor is done with until they are added again.
   */
  final class Visit {
    private final long visitor;
    private final long skipped;
    private long done = stamps;
    private long entry = NULL;

    private Visit(long visitor) {
      this.visitor = visitor;
      skipped = doneThrough.get(visitor);
    }

    /** False at the end. */
    boolean moveOn() {
      entry = entry == NULL ? newest : scratch.get(entry + OLDER);
      if (entry != NULL && stamp(entry) > skipped) {
        return true;
      }
      if (done > skipped) {
        if (doneThrough.size() == MAX_VISITORS) {
          doneThrough.clear();
        }
        doneThrough.put(visitor, done);
      }
      return false;
    }

    /** Extends the binding by the entry. False if that does not fit; then undo. */
    boolean read(Binding binding) {
      return bindings.read(entry + BINDING, binding);
    }

    /** The visitor is not done with the entry. */
    void comeBack() {
      done = stamp(entry) - 1;
    }
  }

  private long stamp(long entry) {
    return scratch.get(entry + STAMP);
  }

  void save(Saver out) {
    records.save(out.put(swept).put(size).put(sizeAtSweep).put(sweepDue));
    index.save(out.put(newest).put(stamps));
  }

  void load(Loader in) {
    swept = in.nextLong();
    size = in.nextLong();
    sizeAtSweep = in.nextLong();
    sweepDue = in.nextBoolean();
    records.load(in);
    newest = in.nextLong();
    stamps = in.nextLong();
    index.load(in);
  }
}
