package io.cutwatch.checker.base;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * One sorted run of {@link Counts}. Entries are in the order of their keys' hashes, so a lookup can
 * guess the block, and needs no index. A key may have more than one entry.
 *
 * <pre>
 * block:  entries, then zeros up to 1 KiB
 * entry:  the key's length (1 byte), {@link CountKey key}, signed count
 * </pre>
 *
 * @param base the number of the base among whose bytes it lies
 * @param firstHistory it has no count of a history outside this range
 */
record CountLayer(long base, long at, long blocks, long firstHistory, long lastHistory) {
  /** In place of {@code base}, for the one that is being written. */
  static final long OWN_BASE = 0;

  private static final int BLOCK_BYTES = 1 << 10;
  private static final int BLOCKS_READ_AHEAD = 64;

  static long bytesOf(List<CountLayer> layers) {
    return BLOCK_BYTES * layers.stream().mapToLong(CountLayer::blocks).sum();
  }

  long get(BaseBytes bytes, long history, byte[] key) {
    if (history < firstHistory || history > lastHistory) {
      return 0;
    }
    long hash = CountKey.hash(key, 0, key.length);
    var entry = new Cursor(bytes, lastBlockBelow(bytes, hash), 1);
    long sum = 0;
    while (entry.next() && entry.hash <= hash) {
      sum += Arrays.equals(entry.chunk, entry.from, entry.to, key, 0, key.length) ? entry.count : 0;
    }
    return sum;
  }

  /** The last block that starts with a lower hash, or the first. It gallops from a guess. */
  private long lastBlockBelow(BaseBytes bytes, long hash) {
    long low = 0;
    long high = blocks;
    long probe = (long) Math.scalb((double) hash * blocks, -CountKey.HASH_BITS);
    for (long stride = 1; high - low > 1; stride = Math.min(2 * stride, blocks)) {
      probe = probe > low && probe < high ? probe : (low + high) >>> 1;
      var first = new Cursor(bytes, probe, 1);
      if (first.next() && first.hash < hash) {
        low = probe;
        probe += stride;
      } else {
        high = probe;
        probe -= stride;
      }
    }
    return low;
  }

  Cursor scan(BaseBytes bytes) {
    return new Cursor(bytes, 0, BLOCKS_READ_AHEAD);
  }

  /** Reads entries in order. The fields describe the last one read. */
  final class Cursor {
    private final BaseBytes bytes;
    private final int blocksAtOnce;
    private long nextBlock;
    private int bindingFrom;
    private Unpacking in = new Unpacking(new byte[0]);

    byte[] chunk = {};
    int from;
    int to;
    long hash;
    long table;
    long count;

    private Cursor(BaseBytes bytes, long firstBlock, int blocksAtOnce) {
      this.bytes = bytes;
      this.blocksAtOnce = blocksAtOnce;
      nextBlock = firstBlock;
    }

    boolean next() {
      int length = 0;
      while (length == 0) {
        if (!in.hasMore() && !readChunk()) {
          return false;
        }
        length = in.count();
      }
      from = in.position();
      to = from + length;
      table = in.number();
      bindingFrom = in.position();
      count = in.skipTo(to).signed();
      hash = CountKey.hash(chunk, from, to);
      return true;
    }

    byte[] binding() {
      return Arrays.copyOfRange(chunk, bindingFrom, to);
    }

    private boolean readChunk() {
      int wanted = (int) Math.min(blocksAtOnce, blocks - nextBlock);
      if (wanted > 0) {
        chunk = bytes.read(base, at + nextBlock * BLOCK_BYTES, wanted * BLOCK_BYTES);
        in = new Unpacking(chunk);
        nextBlock += wanted;
      }
      return wanted > 0;
    }
  }

  /** Packs entries, which come in order, into blocks. It adds up neighbours with one key. */
  static final class Writer {
    private static final int MAX_COUNT_BYTES = 10;

    private final Consumer<byte[]> sink;
    private final byte[] entry = new byte[1 + CountKey.MAX_BYTES + MAX_COUNT_BYTES];
    private ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
    private long count;
    private long blocks;

    Writer(Consumer<byte[]> sink) {
      this.sink = sink;
    }

    void add(byte[] key, int from, int to, long more) {
      if (!Arrays.equals(key, from, to, entry, 1, 1 + entry[0])) {
        endEntry();
        entry[0] = (byte) (to - from);
        System.arraycopy(key, from, entry, 1, to - from);
      }
      count += more;
    }

    private void endEntry() {
      if (count != 0) {
        int length = Packing.number(Packing.zigzag(count), entry, 1 + entry[0]);
        if (length > block.remaining()) {
          endBlock();
        }
        block.put(entry, 0, length);
        count = 0;
      }
    }

    private void endBlock() {
      if (block.position() > 0) {
        sink.accept(block.array());
        block = ByteBuffer.allocate(BLOCK_BYTES);
        blocks++;
      }
    }

    /** Returns how many blocks it has written. */
    long finish() {
      endEntry();
      endBlock();
      return blocks;
    }
  }
}
