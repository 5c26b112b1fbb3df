package io.cutwatch.verify;

import static io.cutwatch.probe.internal.HistoryFormat.DAMAGE;
import static io.cutwatch.probe.internal.HistoryFormat.GAP;
import static io.cutwatch.probe.internal.HistoryFormat.NO_WALL;
import static io.cutwatch.probe.internal.HistoryFormat.OPEN_SCRIPTED;
import static io.cutwatch.probe.internal.HistoryFormat.RESTART;
import static io.cutwatch.probe.internal.HistoryFormat.TAINT;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.verify.Parts.Need;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The interval that an entry of a cut names, as its history has it. */
final class StoredInterval {
  final CutEntry entry;
  final long history;
  final boolean direct;

  /** The start follows a stamp that could not be read. */
  final boolean tainted;

  final long startTime;
  final @Nullable Long startMicros;

  /** The Lamport time of the ending event or, while there is none, of the last record. */
  final long endTime;

  final long endMicros;

  /** As {@link #endMicros}, but if a restart ends it, when the dead process was last seen. */
  final long aliveMicros;

  final long until;
  final boolean neverEnds;

  /** Reads the history to the interval's end, and objects if the entry misdescribes it. */
  StoredInterval(StoredRun run, CutEntry entry, Set<Need> part) {
    this.entry = entry;
    history = HistoryIds.parse(entry.history());
    Cursor cursor = new Cursor(run, history);
    HistoryDecoder record = cursor.record;
    if (!cursor.hasRecord()) {
      throw Objection.unproven("the history of " + entry.process() + " is not in the store");
    }
    require(record.text().equals(Parts.nameOf(entry)), "is in the history of " + record.text());
    direct = record.direct();
    boolean scripted = (record.argument() & OPEN_SCRIPTED) != 0;

    PartState state = new PartState(part);
    boolean afterDamage = false;
    boolean afterGap = false;
    while (record.position() < entry.from() && cursor.hasRecord()) {
      cursor.next();
      state.apply(cursor);
      afterDamage |= cursor.type() == DAMAGE || cursor.type() == TAINT;
      afterGap |= cursor.type() == GAP;
    }
    tainted = afterDamage;
    startTime = record.time();
    startMicros = entry.from() == 0 || record.wall() == NO_WALL ? null : record.wall();
    checkStart(cursor, state, afterGap);

    long wallBefore = record.wall();
    while (state.holdsSince(entry.from()) && cursor.hasRecord()) {
      wallBefore = record.wall();
      cursor.next();
      state.apply(cursor);
    }
    boolean open = !cursor.hasRecord();
    endTime = record.time();
    until = open ? record.position() + 1 : record.position();
    neverEnds = cursor.isFinal();
    // A shipper's sightings of a live process are not part of its history.
    long sighted =
        entry.open() && !scripted
            ? Objects.requireNonNullElse(entry.endMicros(), NO_WALL)
            : NO_WALL;
    endMicros = open ? Math.max(sighted, record.wall()) : record.wall();
    aliveMicros = cursor.type() == RESTART ? Math.max(sighted, wallBefore) : endMicros;
    checkEnd(open);
  }

  private void checkStart(Cursor cursor, PartState state, boolean afterGap) {
    if (!cursor.hasRecord()) {
      throw Objection.unproven(
          "the stored history of " + entry.process() + " ends before its interval");
    }
    require(
        cursor.record.position() == entry.from() && state.holdsSince(entry.from()),
        "starts where the part does not hold");
    require(Objects.equals(startMicros, entry.startMicros()), "starts at another wall time");
    // How many intervals a gap hides, and where the present one began, is unknown.
    if (!afterGap) {
      require(state.startedAt() == entry.from(), "starts at position " + state.startedAt());
      require(state.intervalNumber() == entry.interval(), "is number " + state.intervalNumber());
    }
  }

  private void checkEnd(boolean open) {
    require(
        entry.from() < entry.until() && entry.until() <= until,
        "is known to hold until position " + until);
    require(
        entry.open() || (!open && entry.until() == until),
        "does not end at position " + entry.until());
  }

  private void require(boolean right, String otherwise) {
    if (!right) {
      throw Objection.refuted(
          "interval " + entry.interval() + " of " + entry.process() + " " + otherwise);
    }
  }
}
