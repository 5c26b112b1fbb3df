package io.cutwatch.checker.match.families;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch.Arena;
import io.cutwatch.checker.scratch.SemiSpaces;

/**
 * Frees a table's entries that ended by the watch's floor, and the families that this leaves with
 * none, by copying the others. One family may have millions, so it is copied in slices, and is used
 * where it is meanwhile.
 */
final class FamilyCollector {
  private final FamilyTable table;
  private final SemiSpaces spaces;
  private final Entries entries;

  /** The floor has moved since the last collection began. */
  private boolean due;

  private long copiedWords;

  /** The family that is being copied, or NULL between collections. */
  private long family = NULL;

  private long nextEntry;

  FamilyCollector(FamilyTable table) {
    this.table = table;
    spaces = table.spaces;
    entries = table.entries;
  }

  void floorMoved() {
    due = true;
  }

  /** Looks at about so many entries. No search may be under way. */
  boolean collectSome(long most) {
    // Waiting for twice what was last copied bounds the copying by what has been added.
    if (family == NULL && due && spaces.words() > 2 * copiedWords) {
      due = false;
      spaces.flip();
      copiedWords = 0;
      family = firstFrom(NULL);
    }
    long left = most;
    while (left > 0 && family != NULL) {
      long wordsBefore = spaces.words();
      left -= copySome(left);
      copiedWords += spaces.words() - wordsBefore;
      if (nextEntry == entries.size(family)) {
        moveOn();
      }
    }
    return family != NULL;
  }

  private long copySome(long most) {
    Key[] fixed = table.rows.fixedParts(family);
    long count = Math.min(most, entries.size(family) - nextEntry);
    for (long last = nextEntry + count; nextEntry < last; nextEntry++) {
      long entry = entries.at(family, nextEntry);
      if (isAlive(entry, fixed)) {
        if (entries.copy() == NULL) {
          entries.copyTo(table.rows.copyEmpty(family));
        }
        entries.addToCopy(entry, entries.parts(entry, fixed));
      }
    }
    return count;
  }

  private boolean isAlive(long entry, Key[] fixed) {
    long end = table.endOf(entry);
    return end == Entries.TRACKED
        ? table.index.collector().isAlive(table.track(entry, fixed))
        : end == Entries.OPEN || end > table.watch.origin().floor(table.holder(entry));
  }

  private long firstFrom(long address) {
    return table.rows.familyIn(spaces.firstOld(Arena.GROUPS, address));
  }

  private void moveOn() {
    family = firstFrom(table.rows.replace(family, entries.copy()));
    nextEntry = 0;
    entries.copyTo(NULL);
    if (family == NULL) {
      spaces.freeOld();
    }
  }

  void save(Saver out) {
    spaces.save(out.put(due).put(copiedWords).put(family).put(nextEntry).put(entries.copy()));
    table.rows.save(out);
  }

  void load(Loader in) {
    due = in.nextBoolean();
    copiedWords = in.nextLong();
    family = in.nextLong();
    nextEntry = in.nextLong();
    entries.copyTo(in.nextLong());
    spaces.load(in);
    table.rows.load(in);
  }
}
