package io.cutwatch.checker.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.KeyPrint;
import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.watch.Term;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the holds of a term with TWICE that began in a base's cut, in no order. Each is a binding
 * in a table of {@link Counts}.
 *
 * <pre>
 * binding:  key, time, position, wall
 * key:      its number; or -1 minus the length of its text, and then that text if it is short
 * </pre>
 *
 * A long text's words are the counts of a second table. Before format 6, a text has only its {@link
 * KeyPrint} and route.
 */
public final class TrimmedHolds {
  private static final int MAX_SHORT_BYTES = 80;

  /** Below this, a key's first number is a hash. */
  private static final long LEAST_OF_A_TEXT = -(1 << 20);

  /**
   * A hold's start, with its key's {@link KeyPrint} and {@link Key#route}.
   *
   * @param key null if it is a text that was trimmed before format 6
   */
  public record Hold(
      long history,
      @Nullable Key key,
      long printHigh,
      long printLow,
      int route,
      long time,
      long position,
      long wall) {}

  private final Base base;
  private final String longKeys;

  private final Map<Long, Long> historyByTable = new HashMap<>();
  private final Queue<CountLayer.Cursor> layers = new ArrayDeque<>();
  private @Nullable Hold hold;

  public TrimmedHolds(Base base, Term term) {
    this.base = base;
    longKeys = HoldCounts.longKeysTable(term);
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

  /** Those that have any such hold. */
  public Collection<Long> histories() {
    return historyByTable.values();
  }

  /** Gives each word with its binding in the second table. */
  static void forEachWordOfALongKey(Key key, long time, ObjLongConsumer<String> words) {
    for (int i = 0; key.wordCount() > Key.wordCount(MAX_SHORT_BYTES) && i < key.wordCount(); i++) {
      words.accept(placeOfWord(time, i), key.word(i));
    }
  }

  private static String placeOfWord(long time, int index) {
    return time + " " + index;
  }

  static byte[] binding(Key key, HistoryDecoder start) {
    var out = new Packing();
    if (key.wordCount() == 0) {
      out.signed(key.number());
    } else {
      byte[] text = key.text().getBytes(UTF_8);
      out.signed(-1L - text.length).writeBytes(text.length > MAX_SHORT_BYTES ? new byte[0] : text);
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

  private Hold read(long history, Unpacking in) {
    long head = in.signed();
    if (head < LEAST_OF_A_TEXT) {
      return new Hold(
          history,
          null,
          in.signed(),
          head,
          (int) in.number(),
          in.number(),
          in.number(),
          in.signed());
    }
    int length = head < 0 ? (int) (-1 - head) : 0;
    String text = in.text(length > MAX_SHORT_BYTES ? 0 : length);
    long time = in.number();
    Key key =
        head >= 0
            ? Key.of(head)
            : length > MAX_SHORT_BYTES ? longKey(history, time, length) : Key.of(text);
    return new Hold(
        history,
        key,
        KeyPrint.high(key),
        KeyPrint.low(key),
        key.route(),
        time,
        in.number(),
        in.signed());
  }

  private Key longKey(long history, long time, int length) {
    long[] words = new long[Key.wordCount(length)];
    Arrays.setAll(words, index -> base.count(history, longKeys, placeOfWord(time, index)));
    return Key.ofWords(words);
  }
}
