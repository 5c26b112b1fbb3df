package io.cutwatch.store;

import io.cutwatch.store.partitions.MirrorCache;
import io.cutwatch.store.partitions.Partition;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Page;
import io.cutwatch.wire.PageCursor;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The ranges that mirrors want from one peer. Those of a partition go in one question, so a hole in
 * thousands of histories takes a few round trips. For the store's thread.
 */
final class RangeQueue {
  /** Its {@code answer} gets the first {@code needed} bytes, or null if the peer sent none. */
  record Wish(
      Partition partition, Message.Range range, int needed, Consumer<byte @Nullable []> answer) {}

  private static final int MAX_OPEN = 8;

  /** The peer's pages wait behind an answer. */
  private static final int MAX_ANSWER_BYTES = 512 << 10;

  private final Store store;
  private final FollowedStore peer;

  @SuppressWarnings("JdkObsolete") // Wishes are taken from its middle.
  private final List<Wish> waiting = new LinkedList<>();

  private long unansweredBytes;
  private int open;

  RangeQueue(Store store, FollowedStore peer) {
    this.store = store;
    this.peer = peer;
  }

  /** It is sent after the thread's other tasks, which may add more. */
  void add(Wish wish) {
    if (waiting.isEmpty()) {
      store.thread.execute(this::send);
    }
    waiting.add(wish);
    unansweredBytes += wish.range.length();
  }

  long unansweredBytes() {
    return unansweredBytes;
  }

  private void send() {
    while (!waiting.isEmpty() && open < MAX_OPEN) {
      Partition partition = waiting.get(0).partition;
      Map<Long, Wish> asked = take(partition);
      open++;
      if (peer.isUp()) {
        peer.fetchBytes(
            partition.run.name,
            asked.values().stream().map(Wish::range).toList(),
            page -> answered(partition, asked, page));
      } else {
        store.thread.execute(() -> answered(partition, asked, FollowedStore.NO_BYTES));
      }
    }
  }

  /** By history, since a question has each only once, and in order. */
  private Map<Long, Wish> take(Partition partition) {
    Map<Long, Wish> taken = new TreeMap<>();
    long bytes = 0;
    for (Iterator<Wish> each = waiting.iterator(); each.hasNext(); ) {
      Wish wish = each.next();
      boolean fits = taken.isEmpty() || bytes + wish.range.length() <= MAX_ANSWER_BYTES;
      if (wish.partition == partition
          && fits
          && taken.putIfAbsent(wish.range.history(), wish) == null) {
        bytes += wish.range.length();
        each.remove();
      }
    }
    return taken;
  }

  private void answered(Partition partition, Map<Long, Wish> asked, Page page) {
    open--;
    asked.values().forEach(wish -> unansweredBytes -= wish.range.length());
    MirrorCache cache = partition.run.cache;
    if (cache != null) {
      cache.add(page);
    }
    for (PageCursor piece = new PageCursor(page); piece.next(); ) {
      Wish met = Objects.requireNonNull(asked.remove(piece.history()));
      met.answer.accept(
          Arrays.copyOfRange(page.bytes(), piece.start(), piece.start() + met.needed));
    }
    asked.values().forEach(unmet -> unmet.answer.accept(null));
    send();
  }
}
