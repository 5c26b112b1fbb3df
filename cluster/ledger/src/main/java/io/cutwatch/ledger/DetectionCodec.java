package io.cutwatch.ledger;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.wire.Decoder;
import io.cutwatch.wire.Encoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a detection, without its instance: a version, then the fields in their order.
 * A process's name is spelled out once and then given by number, since each clock repeats them all.
 */
final class DetectionCodec {
  private static final int VERSION = 1;
  private static final int NEW_NAME = 0;

  private DetectionCodec() {}

  static byte[] encode(Detection detection) {
    var out = new Encoder();
    Map<String, Integer> names = new HashMap<>();
    out.number(VERSION).text(detection.watch()).number(detection.bindings().size());
    detection.bindings().forEach((variable, value) -> out.text(variable).text(value));
    out.number(detection.cut().size());
    detection.cut().forEach(entry -> writeEntry(out, names, entry));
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

  static Detection decode(String instance, Decoder in) {
    if (in.number() != VERSION) {
      throw new UncheckedIOException(new IOException(Codec.UNKNOWN_VERSION));
    }
    List<String> names = new ArrayList<>();
    String watch = text(in);
    Map<String, String> bindings = new LinkedHashMap<>();
    for (int left = count(in); left > 0; left--) {
      bindings.put(text(in), text(in));
    }
    List<CutEntry> cut = new ArrayList<>();
    for (int left = count(in); left > 0; left--) {
      cut.add(readEntry(in, names));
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
    return new Detection(watch, instance, bindings, cut, join, overlapped, gaps);
  }

  private static void writeEntry(Encoder out, Map<String, Integer> names, CutEntry entry) {
    writeName(out, names, entry.process());
    out.text(entry.history()).number(entry.interval()).number(entry.from()).number(entry.until());
    writeClock(out, names, entry.clock());
    out.flag(entry.clockIsBound()).flag(entry.open()).flag(entry.exited());
    writeOptional(out, entry.startMicros());
    writeOptional(out, entry.endMicros());
    writeOptional(out, entry.note());
    out.number(entry.unstamped());
  }

  private static CutEntry readEntry(Decoder in, List<String> names) {
    return new CutEntry(
        readName(in, names),
        text(in),
        in.number(),
        in.number(),
        in.number(),
        readClock(in, names),
        in.flag(),
        in.flag(),
        in.flag(),
        optionalNumber(in),
        optionalNumber(in),
        optionalText(in),
        in.number());
  }

  private static void writeClock(Encoder out, Map<String, Integer> names, Map<String, Long> clock) {
    out.number(clock.size());
    for (Map.Entry<String, Long> entry : clock.entrySet()) {
      writeName(out, names, entry.getKey());
      out.number(entry.getValue());
    }
  }

  private static Map<String, Long> readClock(Decoder in, List<String> names) {
    Map<String, Long> clock = new LinkedHashMap<>();
    for (int left = count(in); left > 0; left--) {
      clock.put(readName(in, names), in.number());
    }
    return clock;
  }

  private static void writeName(Encoder out, Map<String, Integer> names, String name) {
    Integer known = names.get(name);
    if (known == null) {
      names.put(name, names.size() + 1);
      out.number(NEW_NAME).text(name);
    } else {
      out.number(known);
    }
  }

  private static String readName(Decoder in, List<String> names) {
    int known = count(in);
    if (known != NEW_NAME) {
      return names.get(known - 1);
    }
    String name = text(in);
    names.add(name);
    return name;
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
  static String text(Decoder in) {
    return in.text(Integer.MAX_VALUE);
  }

  private static int count(Decoder in) {
    return in.upTo(Integer.MAX_VALUE);
  }
}
