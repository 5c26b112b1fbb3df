package io.cutwatch.checker.base;

import io.cutwatch.checker.base.FirstHolds.End;
import io.cutwatch.checker.base.FirstHolds.Hold;
import java.util.AbstractMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** One flag's {@link FirstHolds} by key, kept as a base stores them and decoded at each use. */
final class PackedHolds extends AbstractMap<String, Hold> {
  private static final PackedHolds NONE = new PackedHolds(new byte[1]);

  private final byte[] bytes;

  private PackedHolds(byte[] bytes) {
    this.bytes = bytes;
  }

  static PackedHolds of(Map<String, Hold> byKey) {
    if (byKey instanceof PackedHolds packed) {
      return packed;
    }
    Packing out = new Packing().number(byKey.size());
    byKey.forEach((key, hold) -> writeHold(out.text(key), hold));
    return byKey.isEmpty() ? NONE : new PackedHolds(out.toByteArray());
  }

  static PackedHolds read(Unpacking in) {
    int start = in.position();
    return decode(in).isEmpty() ? NONE : new PackedHolds(in.bytesSince(start));
  }

  void write(Packing out) {
    out.writeBytes(bytes);
  }

  @Override
  public boolean isEmpty() {
    return bytes[0] == 0;
  }

  @Override
  public Set<Entry<String, Hold>> entrySet() {
    return decode(new Unpacking(bytes)).entrySet();
  }

  private static Map<String, Hold> decode(Unpacking in) {
    Map<String, Hold> byKey = new LinkedHashMap<>();
    for (int keys = in.count(); keys > 0; keys--) {
      byKey.put(in.text(), readHold(in));
    }
    return byKey;
  }

  private static void writeHold(Packing out, Hold hold) {
    String note = hold.note();
    End end = hold.end();
    out.number(hold.from()).signed(hold.startWall()).flag(note != null);
    if (note != null) {
      out.text(note);
    }
    out.flag(hold.heardNothing()).flag(end != null);
    if (end != null) {
      out.number(end.position()).signed(end.wall()).flag(end.exited());
    }
  }

  private static Hold readHold(Unpacking in) {
    return new Hold(
        in.number(),
        in.signed(),
        in.flag() ? in.text() : null,
        in.flag(),
        in.flag() ? new End(in.number(), in.signed(), in.flag()) : null);
  }
}
