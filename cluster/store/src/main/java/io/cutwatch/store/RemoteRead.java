package io.cutwatch.store;

import io.cutwatch.model.HistoryIds;
import io.cutwatch.store.mirror.Mirror;
import io.cutwatch.store.partitions.Partition;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Message;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One read of a mirrored run whose bytes are not on this node. It asks the stores that should have
 * them in turn, and does not wait long for one before it asks the next. For the store's thread.
 */
final class RemoteRead {
  private static final long HEDGE_MILLIS = 50;

  /** It waits longer for a peer that has much to send, which it takes to be no slower than this. */
  private static final int BYTES_PER_MILLI = 16 << 10;

  private final Store store;
  private final Partition partition;
  private final Mirror mirror;
  private final Message.Range range;
  private final CompletableFuture<byte[]> result;
  private final Queue<FollowedStore> unasked;
  private int open;

  RemoteRead(
      Store store,
      Partition partition,
      Mirror mirror,
      Message.Range range,
      CompletableFuture<byte[]> result) {
    this.store = store;
    this.partition = partition;
    this.mirror = mirror;
    this.range = range;
    this.result = result;
    List<Address> owners = store.catalog.placement().storesOfGroup(partition.group);
    // A store that is paused has questions open, and so is asked last.
    unasked =
        store.repairer.peers().stream()
            .filter(peer -> owners.contains(peer.address) || mayHaveIt(peer))
            .sorted(
                Comparator.comparing((FollowedStore peer) -> offered(peer) < range.length())
                    .thenComparingInt(FollowedStore::openQuestions))
            .collect(Collectors.toCollection(ArrayDeque::new));
  }

  /** How much a peer has said that it has from the offset on. */
  private long offered(FollowedStore peer) {
    return peer.offers.firstMissing(partition, range.history(), range.offset()) - range.offset();
  }

  /** A stand-in may have bytes that are newer than its last offer. */
  private boolean mayHaveIt(FollowedStore peer) {
    Message.Holding holding = peer.offers.of(partition, range.history());
    return holding != null
        && (holding.length() > holding.start() || !holding.behindHoles().isEmpty());
  }

  void askNext() {
    if (result.isDone()) {
      return;
    }
    unasked.removeIf(peer -> !peer.isUp());
    FollowedStore peer = unasked.poll();
    if (peer != null) {
      int length = (int) Math.max(range.length(), Math.min(mirror.readAheadBytes(), offered(peer)));
      var longer = new Message.Range(range.history(), range.offset(), length);
      open++;
      peer.ranges.add(new RangeQueue.Wish(partition, longer, range.length(), this::answered));
      store.thread.after(
          HEDGE_MILLIS + peer.ranges.unansweredBytes() / BYTES_PER_MILLI, this::askNext);
    } else if (open == 0) {
      result.completeExceptionally(
          new IOException(
              "no store has history "
                  + HistoryIds.format(range.history())
                  + " at byte "
                  + range.offset()));
    }
  }

  private void answered(byte @Nullable [] bytes) {
    open--;
    if (bytes == null) {
      askNext();
    } else {
      result.complete(bytes);
    }
  }
}
