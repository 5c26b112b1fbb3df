package io.cutwatch.checker.base;

import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.KeyPrint;
import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.watch.Term;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Reads the holds of a term with TWICE that began in a base's cut, in no order. Each is a binding
 * in a table of {@link Counts}.
 */
public final class TrimmedHolds {
  /** A hold's start, with its key's {@link KeyPrint} and {@link Key#route}. */
  public record Hold(
      long history,
      long printHigh,
      long printLow,
      int route,
      long time,
      long position,
      long wall) {}

  private final Map<Long, Long> historyByTable = new HashMap<>();
  private final Queue<CountLayer.Cursor> layers = new ArrayDeque<>();
  private @Nullable Hold hold;

  public TrimmedHolds(Base base, Term term) {
    String text = HoldCounts.twiceTable(term);
    for (Cutoff cutoff : base.cutoffs()) {
      Long table = base.tables(cutoff.history()).get(text);
      if (table != null) {
        historyByTable.put(table, cutoff.history());
      }
    }
    if (!historyByTable.isEmpty()) {
      layers.addAll(base.scanCounts());
    }
  }

  /** A stored format. */
  static byte[] binding(Key key, HistoryDecoder start) {
    Packing out = new Packing().signed(KeyPrint.low(key));
    if (KeyPrint.low(key) < 0) {
      out.signed(KeyPrint.high(key)).number(key.route());
    }
    return out.number(start.time()).number(start.position()).signed(start.wall()).toByteArray();
  }

  /** Reads one count of any table, or returns false if none is left. */
  public boolean advance() {
    while (!layers.isEmpty() && !layers.element().next()) {
      layers.remove();
    }
    Long history = layers.isEmpty() ? null : historyByTable.get(layers.element().table);
    hold = history == null ? null : read(history, new Unpacking(layers.element().binding()));
    return !layers.isEmpty();
  }

  /** Null if that count was of another table. */
  public @Nullable Hold hold() {
    return hold;
  }

  private static Hold read(long history, Unpacking in) {
    long low = in.signed();
    long high = low < 0 ? in.signed() : KeyPrint.high(Key.of(low));
    int route = low < 0 ? (int) in.number() : Key.of(low).route();
    return new Hold(history, high, low, route, in.number(), in.number(), in.signed());
  }
}
