package io.cutwatch.checker.base;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Writes the {@link Counts} of a new base: what has changed as new layers, and now and then several
 * layers merged into one. Its heap has a bound, whatever the number of keys.
 *
 * <p>Once the young layers span a {@link Forgetting#restMicros rest}, all layers become old. If the
 * old ones are large by then, each binding that no young one has is forgotten.
 */
final class CountsWriter {
  /** A layer is merged once the smaller ones have this many times its size, all together. */
  private static final int MERGE_RATIO = 2;

  private final Counts parent;
  private final BaseBytes bytes;
  private final Output out;
  private final boolean ages;
  private final List<CountLayer> spilled = new ArrayList<>();
  private final LongHashSet live = new LongHashSet();
  private final LongHashSet forgettable = new LongHashSet();

  /** Null unless this base forgets. */
  private final @Nullable RecentBindings recent;

  private CountBuffer buffer = new CountBuffer();
  private long tables;

  /** {@code parentWall} is the latest wall time in the parent's cut. */
  CountsWriter(Counts parent, long parentWall, Forgetting forgetting, BaseBytes bytes, Output out) {
    this.parent = parent;
    this.bytes = bytes;
    this.out = out;
    tables = parent.tables();
    ages = parentWall - parent.ages().youngSinceWall() >= forgetting.restMicros();
    boolean forgets = ages && CountLayer.bytesOf(parent.old()) > forgetting.spareBytes();
    recent = forgets ? new RecentBindings(CountLayer.bytesOf(parent.layers()), parentWall) : null;
    live.add(Counts.NEVER_FORGOTTEN);
    forgettable.add(Counts.NEVER_FORGOTTEN);
    if (!ages) {
      live.add(Counts.STILL_HELD);
    }
  }

  long newTable(boolean mayForget) {
    declare(tables, mayForget);
    return tables++;
  }

  /** The new base has this table of its parent too. */
  void keep(long history, long table, boolean mayForget) {
    declare(table, mayForget);
    FormatOneTable old = parent.formatOne().get(table);
    if (old != null) {
      old.forEach(bytes, (binding, count) -> add(history, table, binding, count));
    }
  }

  private void declare(long table, boolean mayForget) {
    live.add(table);
    if (mayForget) {
      forgettable.add(table);
    }
  }

  void add(long history, long table, String binding, long more) {
    byte[] stored = CountKey.binding(binding);
    buffer.add(history, table, stored, more);
    spillIfFull();
    if (recent != null) {
      recent.add(stored);
      markIfNoneIsForgottenYet(stored);
    }
  }

  /** Adds one, for the binding of one variable to a key that is this number. */
  void addOne(long history, long table, long key) {
    if (recent == null) {
      buffer.addOne(history, table, key);
      spillIfFull();
    } else {
      add(history, table, PartShape.spell(List.of(Long.toString(key))), 1);
    }
  }

  /** A binding that may hold at the parent's cut is not at rest, though it gets no new count. */
  void stillHeld(List<String> binding) {
    if (parent.young().isEmpty()) {
      add(Counts.NO_HISTORY, Counts.STILL_HELD, PartShape.spell(binding), 1);
    }
  }

  private void markIfNoneIsForgottenYet(byte[] binding) {
    if (!parent.ages().hasForgotten()) {
      buffer.add(Counts.NO_HISTORY, Counts.NEVER_FORGOTTEN, binding, 1);
      spillIfFull();
    }
  }

  private void spillIfFull() {
    if (buffer.isFull()) {
      spilled.add(buffer.writeLayer(out.offset(), out::write));
      buffer = new CountBuffer();
    }
  }

  /**
   * Call once.
   *
   * @param dropped some of the parent's tables were not kept, so all is merged
   * @param wall the latest wall time in the new cut
   */
  Counts finish(boolean dropped, long wall) {
    Counts.Ages before = parent.ages();
    if (recent != null) {
      noteTheYoung(recent);
    }
    boolean mergesAll = dropped || recent != null;
    List<CountLayer> layers =
        ages ? new ArrayList<>() : tidy(parent.old(), new CountBuffer(), dropped);
    int old = layers.size();
    layers.addAll(spilled);
    layers.addAll(tidy(ages ? parent.layers() : parent.young(), buffer, mergesAll));
    var after =
        ages
            ? new Counts.Ages(layers.size(), wall, before.hasForgotten() || recent != null)
            : new Counts.Ages(old, before.youngSinceWall(), before.hasForgotten());
    return new Counts(tables, layers, after, Map.of());
  }

  private void noteTheYoung(RecentBindings kept) {
    forEachBinding(parent.young(), kept::add);
    if (!parent.ages().hasForgotten()) {
      forEachBinding(parent.young(), this::markIfNoneIsForgottenYet);
    }
  }

  private void forEachBinding(List<CountLayer> layers, Consumer<byte[]> action) {
    for (CountLayer layer : layers) {
      for (CountLayer.Cursor entry = layer.scan(bytes); entry.next(); ) {
        action.accept(entry.binding());
      }
    }
  }

  /** These layers and the changes, with the smaller ones merged. */
  private List<CountLayer> tidy(List<CountLayer> written, CountBuffer changes, boolean mergesAll) {
    var unwritten = new ByteArrayOutputStream();
    CountLayer last = changes.writeLayer(0, unwritten::writeBytes);
    List<CountLayer> layers = new ArrayList<>();
    List<CountLayer> merged = new ArrayList<>(written);
    merged.sort(Comparator.comparingLong(CountLayer::blocks).reversed());
    long smaller = last.blocks() + merged.stream().mapToLong(CountLayer::blocks).sum();
    while (!mergesAll && !merged.isEmpty()) {
      smaller -= merged.get(0).blocks();
      if (MERGE_RATIO * merged.get(0).blocks() <= smaller) {
        break;
      }
      layers.add(merged.remove(0));
    }
    merged.add(last);
    layers.add(merge(merged, unwritten.toByteArray()));
    layers.removeIf(layer -> layer.blocks() == 0);
    return layers;
  }

  private boolean stays(CountLayer.Cursor entry) {
    return live.contains(entry.table)
        && (recent == null
            || !forgettable.contains(entry.table)
            || recent.mayHave(entry.binding()));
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
      if (stays(head)) {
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
