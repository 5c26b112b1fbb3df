package io.cutwatch.verify;

import static io.cutwatch.history.HistoryDecoder.HEARD;
import static io.cutwatch.history.HistoryFormat.DAMAGE;
import static io.cutwatch.history.HistoryFormat.GAP;
import static io.cutwatch.history.HistoryFormat.LOWER;
import static io.cutwatch.history.HistoryFormat.LOWER_KEY;
import static io.cutwatch.history.HistoryFormat.MARK;
import static io.cutwatch.history.HistoryFormat.MARK_ALIVE;
import static io.cutwatch.history.HistoryFormat.MARK_CLOSED;
import static io.cutwatch.history.HistoryFormat.OPEN_SCRIPTED;
import static io.cutwatch.history.HistoryFormat.OPEN_UNBORN;
import static io.cutwatch.history.HistoryFormat.RAISE;
import static io.cutwatch.history.HistoryFormat.RAISE_KEY;
import static io.cutwatch.history.HistoryFormat.RESTART;
import static io.cutwatch.history.HistoryFormat.RESTART_UNBORN;
import static io.cutwatch.history.HistoryFormat.RESUME;
import static io.cutwatch.history.HistoryFormat.RESUME_KEYS_MISSING;
import static io.cutwatch.history.HistoryFormat.SKIP;
import static io.cutwatch.history.HistoryFormat.TAINT;

import io.cutwatch.history.CorruptHistoryException;
import io.cutwatch.history.Death;
import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.verify.Parts.FlagId;
import io.cutwatch.verify.Parts.Need;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds any number of {@link StoredInterval}s of one history, in one pass. */
final class IntervalReader {
  /** A local part, and those of its intervals that have started and not yet ended. */
  private record Followed(PartState state, List<StoredInterval> running) {}

  private final HistoryBytes tape;
  private final List<StoredInterval> intervals;
  private final Queue<StoredInterval> waiting =
      new PriorityQueue<>(Comparator.comparingLong(interval -> interval.entry.from()));

  /** Those that ended by themselves, and whose process has yet to be seen to live long enough. */
  private final Queue<StoredInterval> surviving =
      new PriorityQueue<>(Comparator.comparingLong(interval -> interval.livesUntil));

  /** Those whose part does not hold at their position, but would once the process had died. */
  private final List<StoredInterval> dying = new ArrayList<>();

  /** By part, or by the claim of a hold or of ONCE. */
  private final Map<Object, Followed> parts = new HashMap<>();

  private final Map<FlagId, List<Followed>> partsByFlag = new HashMap<>();
  private final Map<String, List<Followed>> overAllKeys = new HashMap<>();
  private final Set<String> flagNames = new HashSet<>();
  private int running;
  private String process = "";
  private boolean scripted;
  private long wallBefore;

  /** What the record before the cursor says, if it closes or seals the history. */
  private @Nullable Death ended;

  private boolean tainted;
  private boolean afterGap;

  IntervalReader(HistoryBytes tape, List<StoredInterval> intervals) {
    this.tape = tape;
    this.intervals = intervals;
    waiting.addAll(intervals);
    intervals.forEach(this::followed);
  }

  private Followed followed(StoredInterval interval) {
    Need once = interval.once;
    if (once != null) {
      return parts.computeIfAbsent(once, absent -> follow(new OnceState(once), Set.of(once)));
    }
    HoldState.Claim hold = interval.hold;
    return hold == null
        ? parts.computeIfAbsent(
            interval.part, absent -> follow(new PartState(interval.part), interval.part))
        : parts.computeIfAbsent(hold, absent -> follow(hold));
  }

  private Followed follow(HoldState.Claim hold) {
    PartState state = hold.entry().inRing() ? new ArcState(hold) : new HoldState(hold);
    Followed followed = new Followed(state, new ArrayList<>());
    if (hold.overAllKeys()) {
      overAllKeys.computeIfAbsent(hold.flag().name(), name -> new ArrayList<>()).add(followed);
    } else {
      partsByFlag.computeIfAbsent(hold.flag(), flag -> new ArrayList<>()).add(followed);
    }
    flagNames.add(hold.flag().name());
    return followed;
  }

  private Followed follow(PartState state, Set<Need> part) {
    Followed followed = new Followed(state, new ArrayList<>());
    for (FlagId source :
        part.stream().flatMap(need -> need.flag().sources().stream()).distinct().toList()) {
      partsByFlag.computeIfAbsent(source, flag -> new ArrayList<>()).add(followed);
      flagNames.add(source.name());
    }
    return followed;
  }

  void read() {
    try {
      HistoryCursor cursor = new HistoryCursor(tape, null);
      String problem =
          cursor.hasRecord()
              ? "the stored history of %s ends before its interval"
              : "the history of %s is not in the store";
      walk(cursor);
      parts.values().forEach(part -> finish(part, cursor));
      endLife(cursor);
      waiting.addAll(dying);
      waiting.forEach(
          left -> left.giveUp(Objection.unproven(problem.formatted(left.entry.process()))));
    } catch (CorruptHistoryException e) {
      intervals.forEach(interval -> interval.giveUp(Objection.unreadable(e)));
    }
  }

  private void walk(HistoryCursor cursor) {
    HistoryDecoder record = cursor.record;
    process = record.text();
    scripted = (record.argument() & OPEN_SCRIPTED) != 0;
    if ((record.argument() & OPEN_UNBORN) != 0) {
      parts.values().forEach(part -> part.state.awaitBirth());
    }
    for (; cursor.hasRecord() && wantsMore(); cursor.next()) {
      if (cursor.type() == HEARD) {
        cursor.skipReceives(Long.MAX_VALUE, (peer, heardAt, sentAt) -> {});
        continue;
      }
      if (cursor.type() == RESTART && !dying.isEmpty()) {
        meetDeath(cursor, record.time() - 1, record.position() - 1, deathAt(cursor));
      }
      apply(cursor);
      while (!waiting.isEmpty() && waiting.element().entry.from() <= record.position()) {
        begin(waiting.remove(), startAt(record, record.time(), record.position(), record.wall()));
      }
      wallBefore = record.wall();
      boolean ends = cursor.type() == MARK && record.argument() != MARK_ALIVE;
      ended = ends ? new Death(record.wall(), record.deadBy()) : null;
      if (!dying.isEmpty()) {
        meetDeath(cursor, record.time(), record.position(), ended);
      }
      if (ends && record.argument() == MARK_CLOSED) {
        surviving.removeIf(interval -> interval.excusesClose);
      }
      while (!surviving.isEmpty() && surviving.element().livesUntil <= record.wall()) {
        surviving.remove();
      }
    }
  }

  private StoredInterval.Start startAt(HistoryDecoder record, long time, long position, long wall) {
    return new StoredInterval.Start(
        process, record.direct(), scripted, tainted, afterGap, time, position, wall);
  }

  /** Those that a death may start must see it before any further event. */
  private void meetDeath(HistoryCursor cursor, long time, long position, @Nullable Death death) {
    // With vector stamps, what a seal records was heard after the last event.
    StoredInterval.Start start =
        startAt(cursor.record, time + (cursor.record.direct() ? 0 : 1), position, wallBefore);
    for (StoredInterval interval : List.copyOf(dying)) {
      PartState state = followed(interval).state;
      if (start.position() > interval.entry.from()) {
        dying.remove(interval);
        interval.begin(start, state);
      } else if (death != null) {
        dying.remove(interval);
        interval.beginAtDeath(start, state, cursor, death);
        if (!interval.holdsWhileDown) {
          awaitEnd(interval);
        }
      }
    }
  }

  private boolean wantsMore() {
    return running > 0 || !waiting.isEmpty() || !surviving.isEmpty() || !dying.isEmpty();
  }

  /** If the cursor is at a death, it came too soon for all that are still surviving. */
  private void endLife(HistoryCursor cursor) {
    Death death = deathAt(cursor);
    if (death != null) {
      surviving.forEach(interval -> interval.died(cursor, death));
      surviving.clear();
    }
  }

  private void begin(StoredInterval interval, StoredInterval.Start start) {
    Followed part = followed(interval);
    if (interval.mayStartAtDeath(part.state) && !part.state.holds()) {
      dying.add(interval);
      return;
    }
    interval.begin(start, part.state);
    awaitEnd(interval);
  }

  private void awaitEnd(StoredInterval interval) {
    if (interval.objection() == null && !interval.neverEnds()) {
      followed(interval).running.add(interval);
      running++;
    }
  }

  private void apply(HistoryCursor cursor) {
    int type = cursor.type();
    long position = cursor.record.position();
    tainted |= type == DAMAGE || type == TAINT;
    afterGap |= type == GAP || type == SKIP;
    switch (type) {
      case RAISE, LOWER -> change(cursor, false, type == RAISE);
      case RAISE_KEY, LOWER_KEY -> change(cursor, true, type == RAISE_KEY);
      case GAP, RESTART -> {
        for (Followed part : parts.values()) {
          if (!(part.state instanceof OnceState once) || once.takeSplit(type == GAP)) {
            finish(part, cursor);
          }
          part.state.forget(
              type == RESTART && cursor.record.argument() != RESTART_UNBORN, position);
        }
        endLife(cursor);
      }
      case RESUME -> {
        boolean keysMissing = cursor.record.argument() == RESUME_KEYS_MISSING;
        parts.values().forEach(part -> part.state.resume(keysMissing, position));
      }
      default -> {
        // No other record changes what is known of a flag.
      }
    }
  }

  private void change(HistoryCursor cursor, boolean keyed, boolean value) {
    if (flagNames.contains(cursor.flag())) {
      FlagId flag = new FlagId(cursor.flag(), keyed ? cursor.record.key() : null);
      change(partsByFlag.getOrDefault(flag, List.of()), flag, value, cursor);
      if (keyed) {
        change(overAllKeys.getOrDefault(flag.name(), List.of()), flag, value, cursor);
      }
    }
  }

  private void change(List<Followed> affected, FlagId flag, boolean value, HistoryCursor cursor) {
    for (Followed part : affected) {
      part.state.change(flag, value, cursor.record);
      if (!part.state.holds() || part.state.startedAt() == cursor.record.position()) {
        finish(part, cursor);
      }
    }
  }

  /** A live process that nobody sealed was found dead by its successor. A trace hides nothing. */
  private @Nullable Death deathAt(HistoryCursor cursor) {
    if (cursor.type() != RESTART) {
      return cursor.hasRecord() ? null : ended;
    }
    return ended != null
        ? ended
        : new Death(wallBefore, scripted ? wallBefore : cursor.record.wall());
  }

  private void finish(Followed part, HistoryCursor cursor) {
    part.running.forEach(interval -> interval.finish(cursor, wallBefore, deathAt(cursor)));
    part.running.stream()
        .filter(interval -> interval.once == null && interval.end().byItself())
        .forEach(surviving::add);
    running -= part.running.size();
    part.running.clear();
  }
}
