package io.cutwatch.checker.base;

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
record Counts(long tables, List<CountLayer> layers, Map<Long, FormatOneTable> formatOne) {
  static final Counts NONE = new Counts(0, List.of(), Map.of());

  long get(BaseBytes bytes, long history, long table, String binding) {
    FormatOneTable old = formatOne.get(table);
    if (old != null) {
      return old.get(bytes, binding);
    }
    byte[] room = new byte[CountKey.MAX_BYTES];
    byte[] key = Arrays.copyOf(room, CountKey.write(table, binding, room, 0));
    return layers.stream().mapToLong(layer -> layer.get(bytes, history, key)).sum();
  }
}
