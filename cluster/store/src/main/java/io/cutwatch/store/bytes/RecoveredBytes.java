package io.cutwatch.store.bytes;

import io.cutwatch.wire.Message;
import io.cutwatch.wire.Page;
import io.cutwatch.wire.PageCursor;
import io.cutwatch.wire.StreamId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The bytes of a partition that were in the log at the start, and are not known to be confirmed
 * yet. They may have been all the same, and this may be their last copy. Thread-safe.
 */
public final class RecoveredBytes {
  private final Map<StreamId, List<Message.Range>> byStream = new HashMap<>();

  public synchronized void add(StreamId stream, Page page) {
    List<Message.Range> ranges = byStream.computeIfAbsent(stream, id -> new ArrayList<>());
    for (PageCursor piece = new PageCursor(page); piece.next(); ) {
      ranges.add(new Message.Range(piece.history(), piece.offset(), piece.length()));
    }
  }

  /** Call once the partition has them. It alone can then say whether it still does. */
  public synchronized void remove(StreamId stream) {
    byStream.remove(stream);
  }

  /**
   * The confirmed copies, with these bytes as further parts. It asks for those last, so that it
   * misses no bytes that move there meanwhile.
   */
  public List<Copy> addedTo(Supplier<List<Copy>> confirmed) {
    Map<Long, Ranges> byHistory = byHistory();
    Map<Long, Copy> copies = new HashMap<>();
    confirmed.get().forEach(copy -> copies.put(copy.history(), copy));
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

  private synchronized Map<Long, Ranges> byHistory() {
    Map<Long, Ranges> byHistory = new HashMap<>();
    byStream.values().stream()
        .flatMap(List::stream)
        .forEach(
            range ->
                byHistory
                    .computeIfAbsent(range.history(), history -> new Ranges())
                    .add(range.offset(), range.offset() + range.length()));
    return byHistory;
  }
}
