package io.cutwatch.checker.match.families;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Hashes;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.match.pattern.Lookup;
import io.cutwatch.checker.scratch.Allocator;
import io.cutwatch.checker.scratch.HashIndex;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Prefetch;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.Arrays;

/**
 * A row in scratch for each family of one table.
 *
 * <pre>
 * row:   the name's length, the name backwards, its length again, the least rank that has no track, and then the
 *        header of its {@link Entries}, whose address stands for the family
 * name:  the timeline if that is fixed, then each fixed part's number and words
 * </pre>
 */
final class FamilyRows {
  private static final int UNTRACKED_FROM = -1;
  private static final int LENGTH = -2;

  private final Scratch scratch;
  private final Allocator space;
  private final Lookup lookup;
  private final int headerWords;
  private final HashIndex index;
  private long[] name = new long[4];
  private int length;

  FamilyRows(Scratch scratch, Allocator space, Lookup lookup, int headerWords) {
    this.headerWords = headerWords;
    this.scratch = scratch;
    this.space = space;
    this.lookup = lookup;
    index = new HashIndex(scratch);
  }

  /** NULL if there is none. Only what is fixed counts. */
  long find(int timeline, Key[] parts) {
    return index.find(hash(timeline, parts), this::hasName);
  }

  long findOrCreate(int timeline, Key[] parts) {
    long family = find(timeline, parts);
    if (family == NULL) {
      family = allocate();
      scratch.set(family + UNTRACKED_FROM, Long.MIN_VALUE);
      index.add(hashOfName(), family);
    }
    return family;
  }

  long hash(int timeline, Key[] parts) {
    length = 0;
    if (lookup.fixesProcess()) {
      add(timeline);
    }
    for (int places = lookup.fixedPlaces(); places != 0; places &= places - 1) {
      Key part = parts[Integer.numberOfTrailingZeros(places)];
      add(part.number());
      for (int i = 0; i < part.wordCount(); i++) {
        add(part.word(i));
      }
    }
    return hashOfName();
  }

  /** Replaces each {@link #hash} by its family's likely address, and loads that row. */
  void lookUp(Prefetch hashes) {
    hashes.lookUpIn(index);
    hashes.load(1);
  }

  private void add(long word) {
    if (length == name.length) {
      name = Arrays.copyOf(name, 2 * length);
    }
    name[length++] = word;
  }

  private long hashOfName() {
    long hash = length;
    for (int i = 0; i < length; i++) {
      hash = Hashes.mix(hash + name[i]);
    }
    return hash;
  }

  private boolean hasName(long family) {
    boolean same = scratch.get(family + LENGTH) == length;
    for (int i = 0; same && i < length; i++) {
      same = scratch.get(family + LENGTH - 1 - i) == name[i];
    }
    return same;
  }

  private long allocate() {
    long row = space.allocate(Arena.GROUPS, 1L + length - LENGTH + headerWords);
    scratch.set(row, length);
    long family = familyIn(row);
    scratch.set(family + LENGTH, length);
    for (int i = 0; i < length; i++) {
      scratch.set(family + LENGTH - 1 - i, name[i]);
    }
    return family;
  }

  /** That of the row with this address, which may be NULL. */
  long familyIn(long row) {
    return row == NULL ? NULL : row + 1 + scratch.get(row) - LENGTH;
  }

  /** False only if no key of the family that has this rank has a track. */
  boolean mayHaveTrack(long family, long rank) {
    return rank == Long.MAX_VALUE || rank < scratch.get(family + UNTRACKED_FROM);
  }

  void noteTrack(long family, long rank) {
    if (!mayHaveTrack(family, rank)) {
      scratch.set(family + UNTRACKED_FROM, rank + 1);
    }
  }

  /** A row with the same name and no entry. It is not found until it {@link #replace}s this one. */
  long copyEmpty(long family) {
    readName(family);
    return allocate();
  }

  /** The places that are not fixed have {@link Key#NONE}. */
  Key[] fixedParts(long family) {
    readName(family);
    Key[] parts = new Key[lookup.shape().size()];
    Arrays.fill(parts, Key.NONE);
    int at = lookup.fixesProcess() ? 1 : 0;
    for (int places = lookup.fixedPlaces(); places != 0; places &= places - 1) {
      long number = name[at++];
      Key part =
          number >= 0
              ? Key.of(number)
              : Key.ofWords(Arrays.copyOfRange(name, at, at + Key.wordCount(name[at])));
      parts[Integer.numberOfTrailingZeros(places)] = part;
      at += part.wordCount();
    }
    return parts;
  }

  private void readName(long family) {
    length = 0;
    while (length < scratch.get(family + LENGTH)) {
      add(scratch.get(family + LENGTH - 1 - length));
    }
  }

  /** For the row with the lowest address. NULL removes it. Returns the address after it. */
  long replace(long family, long copy) {
    readName(family);
    index.removeLowest(family);
    if (copy != NULL) {
      scratch.set(copy + UNTRACKED_FROM, scratch.get(family + UNTRACKED_FROM));
      index.add(hashOfName(), copy);
    }
    return family + headerWords;
  }

  void save(Saver out) {
    index.save(out);
  }

  void load(Loader in) {
    index.load(in);
  }
}
