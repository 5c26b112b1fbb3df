package io.cutwatch.checker.match.keys;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.scratch.Prefetch;
import io.cutwatch.checker.scratch.Scratch;

/**
 * Finds the rows of a batch of changes, and loads what they will need into the processor's cache.
 * Each level has a loop of its own, so that its misses overlap. Rises and falls come in no order
 * that a processor could predict, so those loops do not branch on them.
 */
final class BatchRows {
  private final Columns columns;
  private final Groups groups;
  private final Prefetch rows;
  private final Prefetch notes;
  private Change[] changes = {};

  /** Whether each row is known to be the key's, and is not just likely. */
  private boolean[] areSure = {};

  private int next;

  BatchRows(Scratch scratch, Columns columns, Groups groups) {
    this.columns = columns;
    this.groups = groups;
    rows = new Prefetch(scratch);
    notes = new Prefetch(scratch);
  }

  /** As {@link KeyIndex#prefetch}. */
  void find(Change[] batch) {
    changes = batch;
    next = 0;
    areSure = batch.length > areSure.length ? new boolean[2 * batch.length] : areSure;
    rows.clear();
    int rowWords = 0;
    for (Change change : batch) {
      Column column = columns.of(change.flag());
      rows.add(Groups.hash(column, change.key()));
      rowWords = Math.max(rowWords, groups.textAt(column) + change.key().wordCount());
    }
    groups.lookUp(rows);
    rows.load(rowWords);
    notes.clear();
    for (int i = 0; i < batch.length; i++) {
      expect(i, batch[i]);
    }
    notes.load(1);
  }

  private void expect(int index, Change change) {
    // Equal numbers have equal hashes only in rows of one kind. A word that was not loaded is 0.
    areSure[index] = change.key().number() > 0 && rows.word(index, 0) == change.key().number();
    Column own = columns.of(change.flag());
    if (own.holdersNeeded > 0) {
      notes.add(rows.word(index, groups.groupAt(own) + groups.countedAt()));
    }
    long raises = change.raises() ? 1 : 0;
    for (Column column : own.row) {
      int offset = groups.groupAt(column);
      long isOwn = column == own ? 1 : 0;
      TurnList.expect(rows, index, offset, raises & isOwn, raises | isOwn, notes);
    }
  }

  /** NULL if the key has no row. */
  @SuppressWarnings("ReferenceEquality") // A derived change has the same time, and another key.
  long rowOf(Change change, Column column) {
    while (next < changes.length && changes[next].time() != change.time()) {
      next++;
    }
    long likely = next < changes.length ? rows.address(next++) : NULL;
    return groups.isInPlace(likely) && changes[next - 1] == change && areSure[next - 1]
        ? likely
        : groups.findRow(column, change.key(), likely);
  }
}
