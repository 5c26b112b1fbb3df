package io.cutwatch.benchmarks;

import io.cutwatch.history.HistoryFormat;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.internal.DirectStamp;
import io.cutwatch.probe.internal.Hash;
import java.nio.ByteBuffer;
import java.util.Random;

/**
 * Direct stamps from random peers. Every one is news, so every receive writes a record. They are
 * made by hand, since more probes in this JVM would distort its caches and its compiler's profile.
 */
final class NewsStamps {
  static final int STAMP_BYTES = 16;

  private static final long KEY = Hash.of(2, ScratchSpool.RUN);

  private final Random random;
  private final long[] peers;
  private final int inARow;
  private long time;

  /** Each peer that is drawn sends {@code inARow} stamps. */
  NewsStamps(int peerCount, int inARow) {
    this(peerCount, inARow, 1);
  }

  /** Each seed has peers of its own. */
  NewsStamps(int peerCount, int inARow, long seed) {
    random = new Random(seed);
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
    long peer = 0;
    for (int made = 0; stamps.hasRemaining(); made++) {
      time += 1 + random.nextInt(100);
      if (made % inARow == 0) {
        peer = peers[random.nextInt(peers.length)] & HistoryFormat.ID_MASK;
      }
      DirectStamp.put(stamps, KEY, peer, 2 * time);
    }
  }
}
