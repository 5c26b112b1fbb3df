package io.cutwatch.benchmarks;

import io.cutwatch.probe.Probe;
import io.cutwatch.probe.internal.Hash;
import io.cutwatch.probe.internal.HistoryFormat;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Random;

/**
 * Direct stamps from random peers. Every one is news, so every receive writes a record. They are
 * made by hand, since more probes in this JVM would distort its caches and its compiler's profile.
 */
final class NewsStamps {
  static final int STAMP_BYTES = 16;

  private static final int CHECKED_BYTES = 12;
  private static final long KEY = Hash.of(2, ScratchSpool.RUN);

  private final ByteBuffer stamp = ByteBuffer.allocate(STAMP_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  private final Random random = new Random(1);
  private final long[] peers;
  private final int inARow;
  private long time;

  /** Each peer that is drawn sends {@code inARow} stamps. */
  NewsStamps(int peerCount, int inARow) {
    this.inARow = inARow;
    peers = random.longs(peerCount).toArray();
  }

  static void checkThatNoneWasDamaged(Probe receiver) {
    if (receiver.stamp()[HistoryFormat.ID_BYTES] % 2 != 0) {
      throw new IllegalStateException("the probe could not read these stamps");
    }
  }

  /** Fills the whole of a buffer with new stamps. */
  void fill(ByteBuffer stamps) {
    stamps.clear();
    for (int made = 0; stamps.hasRemaining(); made++) {
      time += 1 + random.nextInt(100);
      if (made % inARow == 0) {
        stamp.putLong(0, peers[random.nextInt(peers.length)]);
      }
      stamp.putLong(HistoryFormat.ID_BYTES, 2 * time);
      stamp.putInt(CHECKED_BYTES, (int) (Hash.of(KEY, stamp.array(), CHECKED_BYTES) >>> 32));
      stamps.put(stamp.array());
    }
  }
}
