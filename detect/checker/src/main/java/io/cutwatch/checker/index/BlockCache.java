package io.cutwatch.checker.index;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The old blocks that are in memory. One that was read again gets a second chance. Thread-safe. */
final class BlockCache {
  private record Place(Blocks owner, long offset, long endOffset) {
    Place(Blocks owner, Block.Extent extent) {
      this(owner, extent.offset(), extent.endOffset());
    }
  }

  private final Map<Place, Block> blocks = new HashMap<>();
  private final ArrayDeque<Block> oldestFirst = new ArrayDeque<>();

  /** An encoder's buffers are several times the size of a block. */
  private final ArrayDeque<PageEncoder> encoders = new ArrayDeque<>(0);

  private final ForgottenPeers forgottenPeers;
  private long limitBytes;
  private long bytesLeft;
  private long decodedBytes;

  BlockCache(long bytes, ForgottenPeers forgottenPeers) {
    this.forgottenPeers = forgottenPeers;
    limitBytes = bytes;
    bytesLeft = bytes;
  }

  synchronized void resize(long bytes) {
    bytesLeft += bytes - limitBytes;
    limitBytes = bytes;
    makeRoom();
  }

  synchronized @Nullable Block get(Blocks owner, Block.Extent extent) {
    Block block = blocks.get(new Place(owner, extent));
    if (block != null) {
      block.used = true;
    }
    return block;
  }

  synchronized PageEncoder lendEncoder() {
    return encoders.isEmpty()
        ? new PageEncoder(null, false, forgottenPeers, ReceiveEncoder.Listener.NONE)
        : encoders.pop();
  }

  /**
   * Takes the encoder back. Returns the block to use, which is another if a second thread decoded
   * it first.
   */
  synchronized Block add(Block block, PageEncoder encoder) {
    encoders.push(encoder);
    decodedBytes += block.extent.endOffset() - block.extent.offset();
    Block first = blocks.putIfAbsent(new Place(block.owner, block.extent), block);
    if (first != null) {
      return first;
    }
    bytesLeft -= block.bytes();
    makeRoom();
    oldestFirst.add(block);
    return block;
  }

  synchronized void dropIf(Predicate<Block> unwanted) {
    oldestFirst.removeIf(unwanted.and(this::drop));
  }

  private boolean drop(Block block) {
    blocks.remove(new Place(block.owner, block.extent));
    bytesLeft += block.bytes();
    block.owner.forget(block);
    return true;
  }

  private void makeRoom() {
    while (bytesLeft < 0 && !oldestFirst.isEmpty()) {
      Block oldest = oldestFirst.remove();
      if (oldest.used) {
        oldest.used = false;
        oldestFirst.add(oldest);
      } else {
        drop(oldest);
      }
    }
  }

  /** How much history has had to be decoded a second time. */
  synchronized long decodedBytes() {
    return decodedBytes;
  }
}
