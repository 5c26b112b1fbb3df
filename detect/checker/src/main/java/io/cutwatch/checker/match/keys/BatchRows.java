package io.cutwatch.checker.match.keys;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.scratch.Prefetch;
import io.cutwatch.checker.scratch.Scratch;
import java.util.List;

/**
 * Finds the rows of a batch of changes, and loads what they will need into the processor's cache.
 * Each level has a loop of its own, so that its misses overlap. Rises and falls come in no order
 * that a processor could predict, so those loops do not branch on them.
 */
final class BatchRows {
  private final Columns columns;
  private final Groups groups;
  private final Prefetch rows;
  private final TurnList turns;
  private final Prefetch notes;
  private List<Change> changes = List.of();
  private int next;

  BatchRows(Scratch scratch, Columns columns, Groups groups, TurnList turns) {
    this.columns = columns;
    this.groups = groups;
    rows = new Prefetch(scratch);
    this.turns = turns;
    notes = new Prefetch(scratch);
  }

  /** As {@link KeyIndex#prefetch}. */
  void find(List<Change> batch, boolean allCome) {
    changes = batch;
    next = 0;
    int count = batch.size();
    rows.clear();
    int rowWords = 0;
    for (int i = 0; i < count; i++) {
      Change change = batch.get(i);
      Column column = columns.of(change.flag());
      rows.add(Groups.hash(column, change.key()));
      rowWords = Math.max(rowWords, groups.textAt(column) + change.key().wordCount());
    }
    groups.loadSlots(rows);
    for (int i = 0; i < count; i++) {
      long row = groups.likelyRow(rows.address(i));
      rows.replace(i, row == NULL && allCome ? rowIfRaised(batch.get(i)) : row);
    }
    rows.load(rowWords);
    loadNotes();
  }

  private long rowIfRaised(Change change) {
    Column column = columns.of(change.flag());
    return change.raises() && column.hasRivals ? groups.createRow(column, change.key()) : NULL;
  }

  private void loadNotes() {
    notes.clear();
    for (int i = 0; i < rows.size(); i++) {
      Change change = changes.get(i);
      Column own = columns.of(change.flag());
      for (Column column : own.row) {
        long group = groups.group(rows.address(i), column);
        turns.expect(group, change.raises(), column == own, notes);
      }
    }
    notes.load(1);
  }

  /** NULL if the key has no row. */
  long rowOf(Change change, Column column) {
    int count = Math.min(changes.size(), rows.size());
    while (next < count && changes.get(next).time() != change.time()) {
      next++;
    }
    return groups.findRow(column, change.key(), next < count ? rows.address(next++) : NULL);
  }
}
