package io.cutwatch.checker.base;

import io.cutwatch.history.HistoryFormat;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * How many intervals an event in a base's cut started, by history, part and binding. Each history
 * and shape of part has a numbered <em>table</em>. There may be billions of keys, so the tables
 * form one log-structured merge tree: a count is the sum over the layers, and a base shares most
 * layers with its parent.
 *
 * @param tables how many numbers have been given to tables
 * @param formatOne by their numbers, the tables of a base in format 1, which has no layers
 */
record Counts(
    long tables, List<CountLayer> layers, Ages ages, Map<Long, FormatOneTable> formatOne) {
  static final Counts NONE = new Counts(0, List.of(), Ages.ALL_YOUNG, Map.of());

  /** A table of the bindings that were recent at the first forgetting, and at each one since. */
  static final long NEVER_FORGOTTEN = 1L << 34;

  /** A table of the bindings that held when the young layers began. */
  static final long STILL_HELD = NEVER_FORGOTTEN + 1;

  /** The history of those two tables. */
  static final long NO_HISTORY = 0;

  /**
   * @param oldLayers so many of the first layers are old. They are not merged with young ones
   * @param youngSinceWall the latest wall time in the cut up to which the old layers count
   */
  record Ages(int oldLayers, long youngSinceWall, boolean hasForgotten) {
    static final Ages ALL_YOUNG = new Ages(0, HistoryFormat.NO_WALL, false);
  }

  List<CountLayer> old() {
    return layers.subList(0, ages.oldLayers());
  }

  List<CountLayer> young() {
    return layers.subList(ages.oldLayers(), layers.size());
  }

  boolean mayHaveForgotten(BaseBytes bytes, String binding) {
    return ages.hasForgotten() && get(bytes, NO_HISTORY, NEVER_FORGOTTEN, binding) == 0;
  }

  long get(BaseBytes bytes, long history, long table, String binding) {
    FormatOneTable old = formatOne.get(table);
    if (old != null) {
      return old.get(bytes, binding);
    }
    byte[] room = new byte[CountKey.MAX_BYTES];
    byte[] key = Arrays.copyOf(room, CountKey.write(table, CountKey.binding(binding), room, 0));
    return layers.stream().mapToLong(layer -> layer.get(bytes, history, key)).sum();
  }
}
