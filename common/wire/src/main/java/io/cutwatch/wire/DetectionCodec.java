package io.cutwatch.wire;

import io.cutwatch.model.ArrayClock;
import io.cutwatch.model.ArrayClock.Axes;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The form in which a detection is stored, and sent to clients, without its instance: a version,
 * then the fields in their order. A process's name is spelled out once and then given by number,
 * since each clock repeats them all.
 */
public final class DetectionCodec {
  private static final int PLAIN = 1;

  /** Added to the version for a detection that is {@link Detection#allAlive}. */
  private static final int ALL_ALIVE = 1;

  /** Added if some {@link CutEntry#intervalIsBound}. Each entry then has that field. */
  private static final int BOUND_NUMBERS = 2;

  /** Added for a detection that is {@link Detection#exitsCounted}. */
  private static final int EXITS_COUNTED = 4;

  /** Added if some entry has {@link CutEntry#values}. Each then has that field. */
  private static final int VALUES = 8;

  /** Added if some entry is a {@link CutEntry#hold}. Each then says whether it is. */
  private static final int HOLDS = 16;

  /** Added if the holds are the arcs of a ring. Each then has its place. */
  private static final int ARCS = 32;

  /** Added if some entry is a {@link CutEntry#once} or in a group. Each then says which. */
  private static final int ONCE = 64;

  private static final int NEW_NAME = 0;

  private DetectionCodec() {}

  public static byte[] encode(Detection detection) {
    var out = new Encoder();
    var names = new WrittenNames();
    boolean bounds = detection.cut().stream().anyMatch(CutEntry::intervalIsBound);
    boolean allAlive = Boolean.TRUE.equals(detection.allAlive());
    int exits = Boolean.TRUE.equals(detection.exitsCounted()) ? EXITS_COUNTED : 0;
    int values = detection.cut().stream().allMatch(entry -> entry.values().isEmpty()) ? 0 : VALUES;
    int holds = detection.cut().stream().allMatch(entry -> entry.hold() == null) ? 0 : HOLDS;
    int once =
        detection.cut().stream().allMatch(entry -> entry.once() == null && !entry.standsInGroup())
            ? 0
            : ONCE;
    int arcs = detection.cut().stream().anyMatch(CutEntry::inRing) ? ARCS : 0;
    out.number(
        arcs
            + once
            + holds
            + PLAIN
            + (allAlive ? ALL_ALIVE : 0)
            + (bounds ? BOUND_NUMBERS : 0)
            + exits
            + values);
    out.text(detection.watch()).number(detection.bindings().size());
    detection.bindings().forEach((variable, value) -> out.text(variable).text(value));
    out.number(detection.cut().size());
    for (CutEntry entry : detection.cut()) {
      writeEntry(out, names, entry, bounds);
      if (values != 0) {
        out.number(entry.values().size());
        entry.values().forEach((gauge, value) -> out.text(gauge).signed(value));
      }
      if (holds != 0) {
        writeHold(out, entry.hold());
      }
      if (once != 0) {
        writeOnce(out, entry.once());
        out.flag(entry.standsInGroup());
      }
    }
    Map<String, Long> join = detection.join();
    out.flag(join != null);
    if (join != null) {
      writeClock(out, names, join);
    }
    Boolean overlapped = detection.overlappedOnWallClock();
    out.flag(overlapped != null);
    if (overlapped != null) {
      out.flag(overlapped);
    }
    out.number(detection.afterGaps().size());
    for (Gap gap : detection.afterGaps()) {
      out.text(gap.process()).text(gap.reason()).flag(gap.lost());
      writeOptional(out, gap.history());
      writeOptional(out, gap.fromMicros());
      writeOptional(out, gap.toMicros());
    }
    return out.toBytes();
  }

  /** Reads only the name of its watch. */
  public static String watchOf(byte[] bytes) {
    var in = new Decoder(bytes);
    in.number();
    return text(in);
  }

  public static Detection decode(String instance, byte[] bytes) {
    var in = new Decoder(bytes);
    long added = in.number() - PLAIN;
    if (added < 0
        || added > ALL_ALIVE + BOUND_NUMBERS + EXITS_COUNTED + VALUES + HOLDS + ARCS + ONCE) {
      throw new UncheckedIOException(
          new IOException("not a version of a detection's format that this program knows"));
    }
    var names = new Axes();
    String watch = text(in);
    Map<String, String> bindings = new LinkedHashMap<>();
    for (int left = count(in); left > 0; left--) {
      bindings.put(text(in), text(in));
    }
    List<CutEntry> cut = new ArrayList<>();
    for (int left = count(in); left > 0; left--) {
      cut.add(readEntry(in, names, added));
    }
    @Nullable Map<String, Long> join = in.flag() ? readClock(in, names) : null;
    @Nullable Boolean overlapped = in.flag() ? in.flag() : null;
    List<Gap> gaps = new ArrayList<>();
    for (int left = count(in); left > 0; left--) {
      gaps.add(
          new Gap(
              text(in),
              text(in),
              in.flag(),
              optionalText(in),
              optionalNumber(in),
              optionalNumber(in)));
    }
    return new Detection(
        watch,
        instance,
        bindings,
        cut,
        join,
        overlapped,
        (added & ALL_ALIVE) != 0 ? true : null,
        (added & EXITS_COUNTED) != 0 ? true : null,
        gaps);
  }

  private static void writeEntry(Encoder out, WrittenNames names, CutEntry entry, boolean bounds) {
    names.write(out, entry.process());
    out.text(entry.history()).number(entry.interval());
    if (bounds) {
      out.flag(entry.intervalIsBound());
    }
    out.number(entry.from()).number(entry.until());
    writeClock(out, names, entry.clock());
    out.flag(entry.clockIsBound()).flag(entry.open()).flag(entry.exited());
    writeOptional(out, entry.startMicros());
    writeOptional(out, entry.endMicros());
    writeOptional(out, entry.note());
    out.number(entry.unstamped());
  }

  private static CutEntry readEntry(Decoder in, Axes names, long added) {
    return new CutEntry(
        names.name(readName(in, names)),
        text(in),
        in.number(),
        (added & BOUND_NUMBERS) != 0 && in.flag(),
        in.number(),
        in.number(),
        readClock(in, names),
        in.flag(),
        in.flag(),
        in.flag(),
        optionalNumber(in),
        optionalNumber(in),
        optionalText(in),
        in.number(),
        (added & VALUES) == 0 ? Map.of() : readValues(in),
        (added & HOLDS) != 0 && in.flag()
            ? new CutEntry.Hold(text(in), in.flag(), (added & ARCS) == 0 ? null : count(in))
            : null,
        (added & ONCE) != 0 && in.flag() ? new CutEntry.Once(text(in), in.flag()) : null,
        ((added & ONCE) != 0 && in.flag()) ? true : null);
  }

  private static void writeOnce(Encoder out, CutEntry.@Nullable Once once) {
    out.flag(once != null);
    if (once != null) {
      out.text(once.flag()).flag(once.negated());
    }
  }

  private static void writeHold(Encoder out, CutEntry.@Nullable Hold hold) {
    out.flag(hold != null);
    if (hold != null) {
      out.text(hold.flag()).flag(hold.endless());
    }
    if (hold != null && hold.arc() != null) {
      out.number(hold.arc());
    }
  }

  private static Map<String, Long> readValues(Decoder in) {
    Map<String, Long> values = new LinkedHashMap<>();
    for (int left = count(in); left > 0; left--) {
      values.put(text(in), in.signed());
    }
    return values;
  }

  private static void writeClock(Encoder out, WrittenNames names, Map<String, Long> clock) {
    out.number(clock.size());
    if (clock instanceof ArrayClock array) {
      for (int place = 0; place < array.size(); place++) {
        names.write(out, array.axes(), array.axisAt(place));
        out.number(array.positionAt(place));
      }
    } else {
      clock.forEach(
          (process, position) -> {
            names.write(out, process);
            out.number(position);
          });
    }
  }

  private static ArrayClock readClock(Decoder in, Axes names) {
    int[] numbers = new int[count(in)];
    long[] positions = new long[numbers.length];
    for (int place = 0; place < numbers.length; place++) {
      numbers[place] = readName(in, names);
      positions[place] = in.number();
    }
    return new ArrayClock(names, numbers, positions);
  }

  private static int readName(Decoder in, Axes names) {
    int known = in.upTo(names.size());
    return known == NEW_NAME ? names.add(text(in)) : known - 1;
  }

  /** The names that have been spelled out so far. */
  private static final class WrittenNames {
    private final Axes written = new Axes();
    private @Nullable Axes source;

    /** By axis of the source: how its name is written from now on, or {@link #NEW_NAME}. */
    private int[] codes = new int[0];

    int write(Encoder out, String name) {
      int known = written.size();
      int code = written.add(name) + 1;
      if (code > known) {
        out.number(NEW_NAME).text(name);
      } else {
        out.number(code);
      }
      return code;
    }

    /** Looks each name up only once for all clocks that share their axes. */
    void write(Encoder out, Axes axes, int axis) {
      if (axes != source) {
        source = axes;
        codes = new int[axes.size()];
      }
      if (codes[axis] == NEW_NAME) {
        codes[axis] = write(out, axes.name(axis));
      } else {
        out.number(codes[axis]);
      }
    }
  }

  private static void writeOptional(Encoder out, @Nullable Long value) {
    out.flag(value != null);
    if (value != null) {
      out.number(value);
    }
  }

  private static void writeOptional(Encoder out, @Nullable String value) {
    out.flag(value != null);
    if (value != null) {
      out.text(value);
    }
  }

  private static @Nullable Long optionalNumber(Decoder in) {
    return in.flag() ? in.number() : null;
  }

  private static @Nullable String optionalText(Decoder in) {
    return in.flag() ? text(in) : null;
  }

  /** Of any length: what has been committed must never be refused. */
  private static String text(Decoder in) {
    return in.text(Integer.MAX_VALUE);
  }

  private static int count(Decoder in) {
    return in.upTo(Integer.MAX_VALUE);
  }
}
