package io.cutwatch.probe.internal;

import static io.cutwatch.probe.internal.HistoryFormat.DAMAGE;
import static io.cutwatch.probe.internal.HistoryWriter.UNNUMBERED;

import io.cutwatch.probe.Channel;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Direct stamps: a message carries its sender's history id and Lamport time. A send takes no lock.
 * Stamps need no channel state, so the probe is its own channel.
 *
 * <pre>
 * bytes 0-5    history id
 *       6-11   time * 2 + taint
 *       12-15  check: the high half of the run's hash of bytes 0-11        all little-endian
 * </pre>
 */
final class DirectProbe extends RecordingProbe implements Channel {
  private static final int STAMP_BYTES = 16;
  private static final int CHECKED_BYTES = 12;
  private static final int ID_BITS = 48;
  private static final long LOW_HALF = 0xffff_ffffL;
  private static final long CLOCK_LOST = -1;

  private final long key;
  private final PeerTable peers = new PeerTable();

  /** Time * 2 + taint, as of the last committed record. */
  private final AtomicLong clock = new AtomicLong();

  DirectProbe(String run, long id, HistorySink sink, WriterState state, LongSupplier wallMicros) {
    super(id, sink, state, wallMicros);
    key = Hash.of(Stamps.DIRECT_SEED, run);
  }

  @Override
  public int maxStampBytes() {
    return STAMP_BYTES;
  }

  @Override
  public Channel channel() {
    return this;
  }

  @Override
  public byte[] stamp() {
    long now = clock.get();
    if (now == CLOCK_LOST) {
      return Stamps.unreadable();
    }
    byte[] stamp = new byte[STAMP_BYTES];
    put(now, ByteBuffer.wrap(stamp));
    return stamp;
  }

  @Override
  public void stamp(ByteBuffer into) {
    long now = clock.get();
    if (now == CLOCK_LOST) {
      Stamps.putUnreadable(into);
    } else if (Stamps.fits(into, STAMP_BYTES)) {
      put(now, into);
    } else {
      Stamps.putNoRoom(into);
    }
  }

  @Override
  public void accept(byte @Nullable [] stamp) {
    if (stamp != null && stamp.length == STAMP_BYTES) {
      acceptWords(LittleEndian.word(stamp, 0), LittleEndian.word(stamp, Long.BYTES));
    } else {
      acceptOtherLength(stamp == null ? 0 : stamp.length);
    }
  }

  @Override
  public void accept(@Nullable ByteBuffer from) {
    if (from == null) {
      acceptUnstamped();
    } else if (from.remaining() == STAMP_BYTES) {
      acceptWords(littleEndian(from, from.getLong()), littleEndian(from, from.getLong()));
    } else {
      acceptOtherLength(from.remaining());
      from.position(from.limit());
    }
  }

  @Override
  void publishClock() {
    clock.lazySet(clockLost ? CLOCK_LOST : 2 * state.time + (state.tainted ? 1 : 0)); // Release.
  }

  private void put(long now, ByteBuffer into) {
    long first = id | (now << ID_BITS);
    long rest = now >>> (Long.SIZE - ID_BITS);
    into.putLong(littleEndian(into, first));
    into.putLong(littleEndian(into, rest | check(first, rest)));
  }

  private void acceptOtherLength(int length) {
    if (length == 0) {
      acceptUnstamped();
    } else {
      acceptUnreadable();
    }
  }

  private void acceptWords(long first, long second) {
    long rest = second & LOW_HALF;
    long sent = (first >>> ID_BITS) | (rest << (Long.SIZE - ID_BITS));
    if (second != (rest | check(first, rest)) || sent >= 2 * Stamps.TIME_LIMIT) {
      acceptUnreadable();
      return;
    }
    lock.lock();
    try {
      if (canHear()) {
        if ((sent & 1) != 0 && !state.tainted) {
          writer.taint();
        }
        hear(first & HistoryFormat.ID_MASK, sent >>> 1);
        publishClock();
      }
    } finally {
      lock.unlock();
    }
  }

  private void hear(long sender, long sentAt) {
    int peer = peers.indexOf(sender);
    if (peer == PeerTable.ABSENT) {
      peer = meet(sender, sentAt);
    }
    if (peer != PeerTable.ABSENT
        && sentAt > peers.time(peer)
        && writer.heard(peers.number(peer), sentAt, 1)) {
      peers.setTime(peer, sentAt);
    }
  }

  /** Returns a new peer's index, or deals with the stamp itself if there can be none. */
  private int meet(long sender, long sentAt) {
    if (sender == id) {
      if (sentAt > state.time) {
        event(DAMAGE); // This process never made that stamp.
      }
      return PeerTable.ABSENT;
    }
    int number = writer.peer(sender);
    if (number == UNNUMBERED) {
      writer.heard(number, sentAt, 1); // In a gap: only the time moves.
      return PeerTable.ABSENT;
    }
    if (peers.isFull()) {
      peers.clear(); // Forgetting costs a second PEER record for those that come back.
    }
    return peers.add(sender, number);
  }

  /** {@link Hash#of} over the two words, with the result left in the high half. */
  private long check(long first, long rest) {
    return Hash.mix(Hash.mix((key + CHECKED_BYTES) ^ first) ^ rest) & ~LOW_HALF;
  }

  private static long littleEndian(ByteBuffer buffer, long word) {
    return buffer.order() == ByteOrder.LITTLE_ENDIAN ? word : Long.reverseBytes(word);
  }
}
