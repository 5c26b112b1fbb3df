package io.cutwatch.checker.base;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Writes the {@link Counts} of a new base: what has changed, as new layers beside those of its
 * parent. Its heap has a bound, whatever the number of keys.
 *
 * <p>Once the young layers span a {@link Forgetting#restMicros rest}, all layers become old. If the
 * old ones are large by then, each binding that no young one has is forgotten.
 */
final class CountsWriter {
  private final Counts parent;
  private final BaseBytes bytes;
  private final Output out;
  private final boolean ages;
  private final List<CountLayer> spilled = new ArrayList<>();
  private final LongHashSet live = new LongHashSet();

  /** Null unless this base forgets. */
  private final @Nullable Forgetter forgetter;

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
    forgetter = forgets ? new Forgetter(parent, parentWall, this::markNeverForgotten) : null;
    live.add(Counts.NEVER_FORGOTTEN);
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
    if (mayForget && forgetter != null) {
      forgetter.mayForget(table);
    }
  }

  void add(long history, long table, String binding, long more) {
    byte[] stored = CountKey.binding(binding);
    buffer.add(history, table, stored, more);
    spillIfFull();
    if (forgetter != null) {
      forgetter.inUse(stored);
    }
  }

  /** Adds one, for the binding of one variable to a key that is this number. */
  void addOne(long history, long table, long key) {
    buffer.addOne(history, table, key);
    spillIfFull();
    if (forgetter != null) {
      forgetter.inUse(CountKey.binding(key));
    }
  }

  /** Adds one, for a binding of a table that is never forgotten. */
  void addOne(long history, long table, byte[] binding) {
    buffer.add(history, table, binding, 1);
    spillIfFull();
  }

  /** A binding that may hold at the parent's cut is not at rest, though it gets no new count. */
  void stillHeld(List<String> binding) {
    if (parent.young().isEmpty()) {
      add(Counts.NO_HISTORY, Counts.STILL_HELD, PartShape.spell(binding), 1);
    }
  }

  private void markNeverForgotten(byte[] binding) {
    buffer.add(Counts.NO_HISTORY, Counts.NEVER_FORGOTTEN, binding, 1);
    spillIfFull();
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
    var merger = new LayerMerger(bytes, out);
    List<CountLayer> layers = new ArrayList<>();
    if (forgetter != null) {
      forgetter.readYoungLayers(bytes);
      Predicate<CountLayer.Cursor> remembered = forgetter::keeps;
      layers.addAll(merger.mergeAll(parent.old(), new CountBuffer(), remembered.and(this::isLive)));
    } else if (!ages) {
      layers.addAll(tidy(merger, parent.old(), new CountBuffer(), dropped));
    }
    int old = layers.size();
    layers.addAll(spilled);
    layers.addAll(
        tidy(
            merger, ages && forgetter == null ? parent.layers() : parent.young(), buffer, dropped));
    var after =
        ages
            ? new Counts.Ages(layers.size(), wall, before.hasForgotten() || forgetter != null)
            : new Counts.Ages(old, before.youngSinceWall(), before.hasForgotten());
    return new Counts(tables, layers, after, Map.of());
  }

  private List<CountLayer> tidy(
      LayerMerger merger, List<CountLayer> written, CountBuffer changes, boolean dropped) {
    return dropped
        ? merger.mergeAll(written, changes, this::isLive)
        : merger.mergeSmaller(written, changes, this::isLive);
  }

  private boolean isLive(CountLayer.Cursor entry) {
    return live.contains(entry.table);
  }
}
