package io.cutwatch.store;

import io.cutwatch.wire.Stretch;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Gives the log's stretches to their streams. A stream takes none behind a hole until it knows the
 * hole to be confirmed, and only a later record may say so.
 */
final class LogReplay implements Consumer<Stretch> {
  private final StoreCatalog catalog;
  private final Map<Stream, Queue<Stretch>> behindHoles = new HashMap<>();

  LogReplay(StoreCatalog catalog) {
    this.catalog = catalog;
  }

  @Override
  public void accept(Stretch stretch) {
    Stream stream = catalog.stream(stretch.stream());
    Queue<Stretch> waiting =
        behindHoles.computeIfAbsent(
            stream, same -> new PriorityQueue<>(Comparator.comparingLong(Stretch::first)));
    waiting.add(stretch);
    long confirmed = Math.max(stream.confirmed, stretch.confirmed());
    while (!waiting.isEmpty() && waiting.element().first() <= Math.max(stream.next(), confirmed)) {
      Stretch next = waiting.remove();
      stream.replay(new Stretch(stream.id, confirmed, next.first(), next.pages()));
    }
    if (!waiting.isEmpty()) {
      stream.replay(stretch); // It may confirm the pages before the hole.
    }
  }
}
