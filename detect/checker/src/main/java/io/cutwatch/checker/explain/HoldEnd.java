package io.cutwatch.checker.explain;

import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.model.CutEntry;
import org.jspecify.annotations.Nullable;

/** Tells the event that ends a hold. */
record HoldEnd(int flag, Key key, long number) {
  /** No hold has this number, and only the fall of its flag ends an arc. */
  private static final long OF_AN_ARC = -1L << 62;

  /** Null unless the entry is a hold that can end, and its first event says which. */
  static @Nullable HoldEnd of(CutEntry entry, Timeline process) {
    CutEntry.Hold hold = entry.hold();
    if (hold == null || hold.endless()) {
      return null;
    }
    var start = new EventCursor(process, entry.from() - 1);
    return start.hasNext() && start.position() == entry.from() && start.raises()
        ? new HoldEnd(start.flag(), start.key(), entry.inRing() ? OF_AN_ARC : start.value())
        : null;
  }

  boolean isAt(EventCursor event) {
    return event.flag() == flag
        && event.key().equals(key)
        && (!event.raises() || (event.hasValue() && event.value() == -number));
  }
}
