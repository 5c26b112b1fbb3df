package io.cutwatch.verify;

import static io.cutwatch.history.HistoryFormat.GAP;
import static io.cutwatch.history.HistoryFormat.GAP_NO_SPACE;
import static io.cutwatch.history.HistoryFormat.NO_WALL;
import static io.cutwatch.history.HistoryFormat.RESTART;
import static java.util.Objects.requireNonNull;

import io.cutwatch.history.Death;
import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.verify.Parts.Need;
import io.cutwatch.watch.Condition;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The interval that an entry of a cut names, as an {@link IntervalReader} finds it. */
final class StoredInterval {
  /**
   * The history at the position where the entry says that the interval starts.
   *
   * @param tainted it follows a doubt
   */
  record Start(
      String process,
      boolean direct,
      boolean scripted,
      boolean tainted,
      boolean afterGap,
      long time,
      long position,
      long wall) {}

  /**
   * The ending event or, while there is none, the last record.
   *
   * @param byItself a change of a flag ended it
   * @param aliveMicros the last wall time at which the interval was seen to hold
   * @param heldMicros a wall time that is no later than the true end
   * @param death that of its process, if the interval lasted until then
   */
  record End(
      long time,
      long until,
      boolean open,
      boolean never,
      boolean byItself,
      long aliveMicros,
      long heldMicros,
      @Nullable Death death) {
    /** The same ending event, for an interval that held on while its process was down. */
    End lasting(long wallMicros) {
      return new End(time, until, open, never, byItself, wallMicros, heldMicros, null);
    }
  }

  final CutEntry entry;
  final long history;
  final Set<Need> part;

  /** For a hold, whose part is empty. */
  final HoldState.@Nullable Claim hold;

  /** For a term with ONCE, whose part is empty too. */
  final @Nullable Need once;

  /** The wall time until which its process must be seen alive, if its life has ended. */
  final long livesUntil;

  /** As earlier releases had it: a process that closed its probe need not have lived so long. */
  final boolean excusesClose;

  /** Under FOR, a part of NOT terms alone does. */
  final boolean holdsWhileDown;

  final boolean seesGaugesDie;

  /** The values that it has of a comparison between two processes. */
  Map<GaugeState.Side, Long> sides = Map.of();

  private boolean startsAtDeath;
  private @Nullable Start start;
  private @Nullable End end;
  private @Nullable End diedTooSoon;
  private @Nullable Objection objection;

  StoredInterval(
      CutEntry entry,
      Set<Need> part,
      HoldState.@Nullable Claim hold,
      @Nullable Need once,
      long livesUntil,
      boolean excusesClose,
      Condition condition) {
    this.excusesClose = excusesClose;
    this.hold = hold;
    this.once = once;
    boolean onlyNot = entry.showsLocalPart() && part.stream().noneMatch(Need::value);
    holdsWhileDown = onlyNot && condition.findsOutages();
    seesGaugesDie = onlyNot && condition.seesGaugesDie();
    this.livesUntil = livesUntil;
    this.entry = entry;
    this.part = part;
    history = HistoryIds.parse(entry.history());
  }

  /**
   * Why the entry misdescribes the interval, or cannot be checked. If null, both ends are known.
   */
  @Nullable Objection objection() {
    return objection;
  }

  /** To the rest of the cut, an interval of the group is only its start. */
  boolean neverEnds() {
    return entry.neverEnds() || entry.standsInGroup();
  }

  /** Whether a death does not end it. */
  boolean outlastsItsProcess() {
    return holdsWhileDown || once != null;
  }

  Start start() {
    return requireNonNull(start);
  }

  End end() {
    return requireNonNull(end);
  }

  @Nullable Long startMicros() {
    return entry.from() == 0 || start().wall == NO_WALL ? null : start().wall;
  }

  void begin(Start found, PartState state) {
    start = found;
    require(found.process.equals(Parts.nameOf(entry)), "is in the history of " + found.process);
    require(found.position == entry.from() && state.holds(), "starts where the part does not hold");
    requireStartWall();
    sides = state.gauges.sides();
    if (neverEnds()) {
      end =
          new End(
              found.time, Long.MAX_VALUE, true, true, false, Long.MAX_VALUE, Long.MAX_VALUE, null);
    }
    // How many intervals a gap hides, and where the present one began, is unknown.
    if (!found.afterGap && !entry.standsInGroup()) {
      require(state.startedAt() == entry.from(), "starts at position " + state.startedAt());
      require(state.intervalNumber() == entry.interval(), "is number " + state.intervalNumber());
      require(
          state.gauges.shown().entrySet().containsAll(entry.values().entrySet()),
          "has the values " + state.gauges.shown());
    }
  }

  /** Whether the entry would fit an interval that a death began in this state. */
  boolean mayStartAtDeath(PartState state) {
    boolean holds = holdsWhileDown ? entry.open() : seesGaugesDie && state.holdsWithoutGauges();
    return holds && entry.exited() && entry.until() == entry.from() + 1;
  }

  boolean startsAtDeath() {
    return startsAtDeath;
  }

  /** The part does not hold as its life ends, which the cursor's record says. */
  void beginAtDeath(Start found, PartState state, HistoryCursor cursor, Death death) {
    startsAtDeath = true;
    start = found;
    long seen = death.lastSeenMicros();
    long held = Objects.requireNonNullElse(entry.endMicros(), seen);
    end = new End(cursor.record.time(), entry.until(), true, false, false, seen, held, death);
    require(found.process.equals(Parts.nameOf(entry)), "is in the history of " + found.process);
    long number = state.intervalNumber() + 1;
    require(found.afterGap || number == entry.interval(), "is number " + number);
    requireStartWall();
  }

  private void requireStartWall() {
    require(
        holdsWhileDown || Objects.equals(startMicros(), entry.startMicros()),
        "starts at another wall time");
  }

  /** The latest time of its own history that these starts can follow. */
  long heardAtMost(long time, List<StoredInterval> starts) {
    if (startsAtDeath && holdsWhileDown) {
      return Math.min(time, end().time);
    }
    // With vector stamps, a death has the time of any restart after it.
    List<StoredInterval> own = starts.stream().filter(each -> each.history == history).toList();
    return !start().direct && own.stream().anyMatch(StoredInterval::startsAtDeath)
        ? Math.min(
            time,
            own.stream()
                .mapToLong(each -> each.start().time - (each.startsAtDeath ? 1 : 0))
                .max()
                .orElseThrow())
        : time;
  }

  /** The cursor is on the ending event, or past the last record. */
  void finish(HistoryCursor cursor, long wallBefore, @Nullable Death death) {
    HistoryDecoder record = cursor.record;
    boolean open = !cursor.hasRecord();
    long until = open ? record.position() + 1 : record.position();
    // A shipper's sightings of a live process are not part of its history.
    long sighted =
        entry.open() && !entry.exited() && !start().scripted
            ? Objects.requireNonNullElse(entry.endMicros(), NO_WALL)
            : NO_WALL;
    long recorded = death == null ? record.wall() : death.lastSeenMicros();
    long aliveMicros = open || death != null ? Math.max(sighted, recorded) : recorded;
    boolean byItself = !open && cursor.type() != GAP && cursor.type() != RESTART;
    // Only a full spool is recorded as it happens. Other gaps may stand for earlier changes.
    boolean belated = cursor.type() == GAP && record.argument() != GAP_NO_SPACE;
    long down =
        holdsWhileDown && open ? Objects.requireNonNullElse(entry.endMicros(), NO_WALL) : NO_WALL;
    long held = Math.max(Math.max(sighted, down), belated ? wallBefore : record.wall());
    end = new End(record.time(), until, open, cursor.isFinal(), byItself, aliveMicros, held, death);
    require(
        entry.from() < entry.until() && entry.until() <= until,
        "is known to hold until position " + until);
    require(
        entry.open() || (!open && entry.until() == until),
        "does not end at position " + entry.until());
  }

  /** The end of its process's life, if that was last seen before {@link #livesUntil}. */
  @Nullable End diedTooSoon() {
    return diedTooSoon;
  }

  /** The cursor is on the restart after the death, or past the last record. */
  void died(HistoryCursor cursor, Death death) {
    boolean last = !cursor.hasRecord();
    long until = cursor.record.position() + (last ? 1 : 0);
    diedTooSoon =
        new End(
            cursor.record.time(),
            until,
            last,
            cursor.isFinal(),
            false,
            death.lastSeenMicros(),
            death.lastSeenMicros(),
            death);
  }

  /** The history gives out before this interval has been read. */
  void giveUp(Objection why) {
    if (objection == null && end == null) {
      objection = why;
    }
  }

  private void require(boolean right, String otherwise) {
    if (!right && objection == null) {
      objection =
          Objection.refuted(
              "interval " + entry.interval() + " of " + entry.process() + " " + otherwise);
    }
  }
}
