package io.cutwatch.store;

import io.cutwatch.store.bytes.Read;
import io.cutwatch.store.mirror.Mirror;
import io.cutwatch.store.partitions.Partition;
import io.cutwatch.wire.Message;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/**
 * Reads from a history of a mirrored run, and cuts the read in two where no one store has all of
 * it, as where a stand-in took over. For the store's thread.
 */
record JoinedRead(Store store, Partition partition, Mirror mirror, long history) {
  private static final long RETRY_MILLIS = 50;

  /**
   * A mirror hears first that a page is confirmed. Its stores may take a tick to learn that, and
   * five more to offer it. A read that fails closes its checker, so it is worth waiting for.
   */
  private static final long PATIENCE_MILLIS = 1_000;

  CompletableFuture<byte[]> read(long from, long to) {
    return read(from, to, (int) (PATIENCE_MILLIS / RETRY_MILLIS));
  }

  private CompletableFuture<byte[]> read(long from, long to, int retries) {
    return between(from, to)
        .exceptionallyComposeAsync(
            failure ->
                retries > 0 && !partition.run.deleted
                    ? read(from, to, retries - 1)
                    : giveUp(failure),
            retry -> store.thread.after(RETRY_MILLIS, retry));
  }

  private CompletableFuture<byte[]> giveUp(Throwable failure) {
    mirror.lower(history, partition.coverage.firstMissing(history, 0));
    partition.retellMirror();
    partition.losses.incrementAndGet();
    return CompletableFuture.failedFuture(failure);
  }

  private CompletableFuture<byte[]> between(long from, long to) {
    long own = partition.coverage.firstMissing(history, from);
    long cut = reach(from);
    if (own >= to) {
      return local(from, to);
    }
    if (cut >= to || cut == from || reach(cut) == cut) {
      return remote(from, to);
    }
    return between(from, cut)
        .thenCombine(
            between(cut, to),
            (head, rest) ->
                ByteBuffer.allocate(head.length + rest.length).put(head).put(rest).array());
  }

  /** How far any one store can serve from an offset, this one included. */
  private long reach(long offset) {
    return store.repairer.peers().stream()
        .mapToLong(peer -> peer.offers.firstMissing(partition, history, offset))
        .reduce(partition.coverage.firstMissing(history, offset), Math::max);
  }

  private CompletableFuture<byte[]> remote(long from, long to) {
    var result = new CompletableFuture<byte[]>();
    var range = new Message.Range(history, from, (int) (to - from));
    new RemoteRead(store, partition, mirror, range, result).askNext();
    return result;
  }

  private CompletableFuture<byte[]> local(long from, long to) {
    var result = new CompletableFuture<byte[]>();
    byte[] bytes = new byte[(int) (to - from)];
    store.reader.submit(
        () -> {
          partition.run.read(new Read(history, from, bytes, 0, bytes.length));
          return bytes;
        },
        result::complete,
        result::completeExceptionally);
    return result.exceptionallyCompose(damage -> remote(from, to));
  }
}
