package io.cutwatch.model;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One process's interval in a detection. Positions count the events of a history, from 1.
 *
 * @param process the name; {@code name#history} when two processes of the cut share a name
 * @param intervalIsBound the number is a lower bound, because history was trimmed before the watch
 *     was added, or while its key rested
 * @param from the position of the starting event, or 0 if the part held from the start
 * @param until the first position at which the part is not known to hold
 * @param clock the vector clock at the start, without zeros; empty when the cut has only a join
 * @param clockIsBound the clock is an upper bound, because history that it needs is missing
 * @param open no ending event was known at detection
 * @param exited the process had closed or died with the interval open
 * @param startMicros the wall time of the start, if it has one
 * @param endMicros the wall time of the end; if open or exited, the last at which the process is
 *     known to have been alive
 * @param note what the application attached to the starting event
 * @param unstamped how many messages had reached the process with no stamp
 * @param values by gauge, as a watch spells it: its value in the interval or, in a comparison
 *     within the process, when that came to hold
 * @param inGroup true or null. The entries of a group match each other, and only their starts
 *     matter to the rest
 */
public record CutEntry(
    String process,
    String history,
    long interval,
    boolean intervalIsBound,
    long from,
    long until,
    Map<String, Long> clock,
    boolean clockIsBound,
    boolean open,
    boolean exited,
    @Nullable Long startMicros,
    @Nullable Long endMicros,
    @Nullable String note,
    long unstamped,
    Map<String, Long> values,
    @Nullable Hold hold,
    @Nullable Once once,
    @Nullable Boolean inGroup) {

  /**
   * The entry is a hold, and its process may have further entries.
   *
   * @param flag as a watch spells it, with its key
   * @param endless under TWICE or CYCLE ONCE, it is taken never to end
   * @param arc under CYCLE, where the entry is an interval of the flag: its place in the ring, from
   *     1
   */
  public record Hold(String flag, boolean endless, @Nullable Integer arc) {
    public Hold(String flag, boolean endless) {
      this(flag, endless, null);
    }
  }

  /**
   * The entry is a term with ONCE, and its process may have further entries. It is the stretch from
   * the flag's first rise on or, if {@code negated}, the stretch before that.
   *
   * @param flag as a watch spells it, with its key and any comparison, as in {@code depth > 100}
   */
  public record Once(String flag, boolean negated) {
    /** The term, without its process. */
    @Override
    public String toString() {
      return (negated ? "NOT ONCE " : "ONCE ") + flag;
    }
  }

  public CutEntry {
    values = Objects.requireNonNullElse(values, Map.of()); // JSON leaves out an empty one.
  }

  /** For a local part or a hold. */
  public CutEntry(
      String process,
      String history,
      long interval,
      boolean intervalIsBound,
      long from,
      long until,
      Map<String, Long> clock,
      boolean clockIsBound,
      boolean open,
      boolean exited,
      @Nullable Long startMicros,
      @Nullable Long endMicros,
      @Nullable String note,
      long unstamped,
      Map<String, Long> values,
      @Nullable Hold hold) {
    this(
        process,
        history,
        interval,
        intervalIsBound,
        from,
        until,
        clock,
        clockIsBound,
        open,
        exited,
        startMicros,
        endMicros,
        note,
        unstamped,
        values,
        hold,
        null,
        null);
  }

  /** With an exact number, and no gauge. */
  public CutEntry(
      String process,
      String history,
      long interval,
      long from,
      long until,
      Map<String, Long> clock,
      boolean clockIsBound,
      boolean open,
      boolean exited,
      @Nullable Long startMicros,
      @Nullable Long endMicros,
      @Nullable String note,
      long unstamped) {
    this(
        process,
        history,
        interval,
        false,
        from,
        until,
        clock,
        clockIsBound,
        open,
        exited,
        startMicros,
        endMicros,
        note,
        unstamped,
        Map.of(),
        null,
        null,
        null);
  }

  public Copy copy() {
    return new Copy(this);
  }

  public CutEntry withClock(Map<String, Long> other, boolean isBound) {
    return copy().clock(other, isBound).make();
  }

  /** The same interval, within the group or else as that of a watch of its own. */
  public CutEntry grouped(boolean isInGroup) {
    return copy().inGroup(isInGroup).make();
  }

  public boolean standsInGroup() {
    return inGroup != null;
  }

  /** Whether the other's start must not follow this one's end. */
  public boolean mustOutlast(CutEntry other) {
    return !neverEnds() && (!standsInGroup() || other.standsInGroup());
  }

  public boolean inRing() {
    return hold != null && hold.arc != null;
  }

  public boolean neverEnds() {
    return (hold != null && hold.endless) || (once != null && !once.negated);
  }

  /** Whether it is an interval of its process's local part, of which a cut has at most one. */
  public boolean showsLocalPart() {
    return hold == null && once == null && inGroup == null;
  }

  /** What a detection calls a process beside another of its name. */
  public static String label(String process, long history) {
    return process + "#" + HistoryIds.format(history);
  }

  /** Without the history, which a cut adds to a name that two of its processes share. */
  public String processName() {
    String suffix = "#" + history;
    return process.endsWith(suffix)
        ? process.substring(0, process.length() - suffix.length())
        : process;
  }

  /** Makes an entry that is as another, but for what is set. */
  public static final class Copy {
    private final CutEntry of;
    private long interval;
    private boolean intervalIsBound;
    private long from;
    private long until;
    private Map<String, Long> clock;
    private boolean clockIsBound;
    private boolean open;
    private boolean exited;
    private @Nullable Long startMicros;
    private @Nullable Long endMicros;
    private @Nullable String note;
    private Map<String, Long> values;
    private @Nullable Boolean inGroup;

    private Copy(CutEntry of) {
      this.of = of;
      interval = of.interval;
      intervalIsBound = of.intervalIsBound;
      from = of.from;
      until = of.until;
      clock = of.clock;
      clockIsBound = of.clockIsBound;
      open = of.open;
      exited = of.exited;
      startMicros = of.startMicros;
      endMicros = of.endMicros;
      note = of.note;
      values = of.values;
      inGroup = of.inGroup;
    }

    public Copy interval(long number, boolean isBound) {
      interval = number;
      intervalIsBound = isBound;
      return this;
    }

    public Copy start(long position, @Nullable Long micros, Map<String, Long> ofGauges) {
      from = position;
      startMicros = micros;
      values = ofGauges;
      return this;
    }

    public Copy end(long position, @Nullable Long micros, boolean isOpen, boolean hasExited) {
      until = position;
      endMicros = micros;
      open = isOpen;
      exited = hasExited;
      return this;
    }

    public Copy clock(Map<String, Long> other, boolean isBound) {
      clock = other;
      clockIsBound = isBound;
      return this;
    }

    public Copy note(@Nullable String text) {
      note = text;
      return this;
    }

    private Copy inGroup(boolean isInGroup) {
      inGroup = isInGroup ? true : null;
      return this;
    }

    public CutEntry make() {
      return new CutEntry(
          of.process,
          of.history,
          interval,
          intervalIsBound,
          from,
          until,
          clock,
          clockIsBound,
          open,
          exited,
          startMicros,
          endMicros,
          note,
          of.unstamped,
          values,
          of.hold,
          of.once,
          inGroup);
    }
  }
}
