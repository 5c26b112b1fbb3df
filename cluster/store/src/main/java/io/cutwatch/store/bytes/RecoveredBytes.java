package io.cutwatch.store.bytes;

import io.cutwatch.wire.Page;
import io.cutwatch.wire.PageCursor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The bytes of a partition that were in the log at the start, with no sign of being confirmed. They
 * may have been all the same, and this may be their last copy. Any thread may read it after the
 * start.
 */
public final class RecoveredBytes {
  private final Map<Long, Ranges> byHistory = new HashMap<>();

  public void add(Page page) {
    for (PageCursor piece = new PageCursor(page); piece.next(); ) {
      byHistory
          .computeIfAbsent(piece.history(), history -> new Ranges())
          .add(piece.offset(), piece.offset() + piece.length());
    }
  }

  /** The confirmed copies, with these bytes as further parts. */
  public List<Copy> addedTo(List<Copy> confirmed) {
    Map<Long, Copy> copies = new HashMap<>();
    confirmed.forEach(copy -> copies.put(copy.history(), copy));
    byHistory.forEach(
        (history, recovered) -> {
          Copy copy = copies.getOrDefault(history, new Copy(history, 0, List.of()));
          var rest = new Ranges();
          copy.behindHoles().forEach(part -> rest.add(part.from(), part.to()));
          recovered
              .after(-1)
              .forEach(part -> rest.add(Math.max(part.from(), copy.length()), part.to()));
          copies.put(history, new Copy(history, copy.length(), rest.after(-1)));
        });
    return List.copyOf(copies.values());
  }
}
