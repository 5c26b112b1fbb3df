package io.cutwatch.checker.match;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.scratch.HashIndex;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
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
  private long newest = NULL;
  private long stamps;

  /** For each visitor, a stamp up to which it is done with every entry. */
  private final Long2LongHashMap doneThrough = new Long2LongHashMap(0);

  Overlaps(Shard shard, int[] variables) {
    scratch = shard.scratch();
    bindings = new StoredBindings(shard, variables);
    index = new HashIndex(scratch);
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
      entry = scratch.allocate(Arena.INSTANCES, BINDING + bindings.wordsFor(binding));
      scratch.set(entry, check);
      bindings.write(entry + BINDING, binding);
      index.add(hash, entry);
    } else {
      link(scratch.get(entry + NEWER), scratch.get(entry + OLDER));
    }
    link(entry, newest);
    link(NULL, entry);
    scratch.set(entry + STAMP, ++stamps);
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
    index.save(out.put(newest).put(stamps));
  }

  void load(Loader in) {
    newest = in.nextLong();
    stamps = in.nextLong();
    index.load(in);
  }
}
