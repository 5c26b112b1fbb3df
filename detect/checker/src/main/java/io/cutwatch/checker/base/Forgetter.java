package io.cutwatch.checker.base;

import java.util.function.Consumer;
import org.agrona.collections.LongHashSet;

/** For a base that forgets: tells the bindings in use from those that have rested. */
final class Forgetter {
  private final Counts parent;
  private final RecentBindings recent;
  private final Consumer<byte[]> neverForgotten;
  private final LongHashSet forgettable = new LongHashSet();

  /** If it is the run's first forgetting, {@code neverForgotten} gets each binding in use. */
  Forgetter(Counts parent, long seed, Consumer<byte[]> neverForgotten) {
    this.parent = parent;
    this.neverForgotten = parent.ages().hasForgotten() ? binding -> {} : neverForgotten;
    recent = new RecentBindings(CountLayer.bytesOf(parent.layers()), seed);
    forgettable.add(Counts.NEVER_FORGOTTEN);
  }

  void mayForget(long table) {
    forgettable.add(table);
  }

  void inUse(byte[] binding) {
    recent.add(binding);
    neverForgotten.accept(binding);
  }

  /** Call once, before {@link #keeps}. */
  void readYoungLayers(BaseBytes bytes) {
    for (CountLayer layer : parent.young()) {
      for (CountLayer.Cursor entry = layer.scan(bytes); entry.next(); ) {
        inUse(entry.binding());
      }
    }
  }

  boolean keeps(CountLayer.Cursor entry) {
    return !forgettable.contains(entry.table) || recent.mayHave(entry.binding());
  }
}
