package io.cutwatch.checker.base;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.agrona.collections.LongHashSet;

/**
 * Writes the {@link Counts} of a new base: what has changed as new layers, and now and then several
 * layers merged into one. Its heap does not depend on the number of keys.
 */
final class CountsWriter {
  /** A layer is merged once the smaller ones have this many times its size, all together. */
  private static final int MERGE_RATIO = 2;

  private final Counts parent;
  private final BaseBytes bytes;
  private final Output out;
  private final List<CountLayer> layers = new ArrayList<>();
  private final LongHashSet live = new LongHashSet();
  private CountBuffer buffer = new CountBuffer();
  private long tables;

  CountsWriter(Counts parent, BaseBytes bytes, Output out) {
    this.parent = parent;
    this.bytes = bytes;
    this.out = out;
    tables = parent.tables();
  }

  long newTable() {
    live.add(tables);
    return tables++;
  }

  /** The new base has this table of its parent too. */
  void keep(long history, long table) {
    live.add(table);
    FormatOneTable old = parent.formatOne().get(table);
    if (old != null) {
      old.forEach(bytes, (binding, count) -> add(history, table, binding, count));
    }
  }

  void add(long history, long table, String binding, long more) {
    buffer.add(history, table, binding, more);
    spillIfFull();
  }

  /** Adds one, for the binding of one variable to a key that is this number. */
  void addOne(long history, long table, long key) {
    buffer.addOne(history, table, key);
    spillIfFull();
  }

  private void spillIfFull() {
    if (buffer.isFull()) {
      layers.add(buffer.writeLayer(out.offset(), out::write));
      buffer = new CountBuffer();
    }
  }

  /** Call once. {@code dropped}: some of the parent's tables were not kept, so all is merged. */
  Counts finish(boolean dropped) {
    var unwritten = new ByteArrayOutputStream();
    CountLayer last = buffer.writeLayer(0, unwritten::writeBytes);
    List<CountLayer> merged = new ArrayList<>(parent.layers());
    merged.sort(Comparator.comparingLong(CountLayer::blocks).reversed());
    long smaller = last.blocks() + merged.stream().mapToLong(CountLayer::blocks).sum();
    while (!dropped && !merged.isEmpty()) {
      smaller -= merged.get(0).blocks();
      if (MERGE_RATIO * merged.get(0).blocks() <= smaller) {
        break;
      }
      layers.add(merged.remove(0));
    }
    merged.add(last);
    layers.add(merge(merged, unwritten.toByteArray()));
    layers.removeIf(layer -> layer.blocks() == 0);
    return new Counts(tables, layers, Map.of());
  }

  private CountLayer merge(List<CountLayer> sources, byte[] unwritten) {
    BaseBytes all =
        (base, at, length) ->
            base == CountLayer.OWN_BASE
                ? Arrays.copyOfRange(unwritten, (int) at, (int) at + length)
                : bytes.read(base, at, length);
    var heads = new PriorityQueue<CountLayer.Cursor>(Comparator.comparingLong(head -> head.hash));
    sources.stream().map(layer -> layer.scan(all)).filter(head -> head.next()).forEach(heads::add);
    long at = out.offset();
    var writer = new CountLayer.Writer(out::write);
    for (CountLayer.Cursor head = heads.poll(); head != null; head = heads.poll()) {
      if (live.contains(head.table)) {
        writer.add(head.chunk, head.from, head.to, head.count);
      }
      if (head.next()) {
        heads.add(head);
      }
    }
    return new CountLayer(
        CountLayer.OWN_BASE,
        at,
        writer.finish(),
        sources.stream().mapToLong(CountLayer::firstHistory).min().orElseThrow(),
        sources.stream().mapToLong(CountLayer::lastHistory).max().orElseThrow());
  }
}
