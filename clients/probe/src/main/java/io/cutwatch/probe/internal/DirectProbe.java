package io.cutwatch.probe.internal;

import static io.cutwatch.probe.internal.HistoryFormat.DAMAGE;
import static io.cutwatch.probe.internal.HistoryWriter.UNNUMBERED;

import io.cutwatch.probe.Channel;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ReadOnlyBufferException;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Direct stamps: a message carries its sender's history id and Lamport time. A send takes no lock.
 * Stamps need no channel state, so the probe is its own channel.
 */
final class DirectProbe extends RecordingProbe implements Channel {
  private static final int STAMP_BYTES = DirectStamp.BYTES;
  private static final long LOW_HALF = 0xffff_ffffL;
  private static final long CLOCK_LOST = -1;

  /** Calls race, and only the sink has the clock. A copy would be one more line to fight over. */
  private static final long CLOCK_IN_SINK = -2;

  private static final int NO_SLOT = -1;

  private final RunKeys keys;
  private final long key;
  private long[] peers = HeardTable.empty();
  private int peerMask = HeardTable.mask(peers);
  private int peerCount;

  /**
   * Time * 2 + taint, as of the last committed record. Fences order it as a release and an acquire
   * would.
   */
  private long clock;

  private boolean racing;
  private @Nullable SharedSink racingSink;

  /**
   * The last stamp's check and, while it fits in 32 bits, its clock: one word, so that senders need
   * no lock. Messages made back to back have equal stamps, which are hashed once.
   */
  private long lastSent;

  /**
   * The last stamp taken in, which a repeat matches without the lock. A race can pair the words of
   * two stamps, but a third matches those no more often than damage passes the check.
   */
  private long heardFirst;

  private long heardSecond;

  DirectProbe(String run, long id, HistorySink sink, WriterState state, LongSupplier wallMicros) {
    super(id, sink, state, wallMicros);
    keys = RunKeys.of(run);
    key = keys.direct();
    long field = DirectStamp.field(key, 0); // This history's stamp at time 0 tells nothing.
    heardFirst = DirectStamp.firstWord(id, field);
    lastSent = DirectStamp.check(key, heardFirst, field);
    heardSecond = DirectStamp.secondWord(field, lastSent);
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
    ByteBuffer stamp = ByteBuffer.allocate(STAMP_BYTES);
    stamp(stamp);
    return stamp.hasRemaining() ? Stamps.unreadable() : stamp.array();
  }

  @Override
  public void stamp(ByteBuffer into) {
    long now = clock;
    VarHandle.acquireFence();
    if (now < 0 || into == null || into.remaining() < STAMP_BYTES) {
      stampOtherwise(now, into);
      return;
    }
    long field = DirectStamp.field(key, now);
    long first = DirectStamp.firstWord(id, field);
    long checked = lastSent;
    if ((checked & LOW_HALF) != now) {
      checked = DirectStamp.check(key, first, field);
      if (now <= LOW_HALF) {
        lastSent = checked | now;
      }
    }
    int at = into.position();
    try {
      LittleEndian.putWord(into, at, first);
      LittleEndian.putWord(into, at + Long.BYTES, DirectStamp.secondWord(field, checked));
      into.position(at + STAMP_BYTES);
    } catch (ReadOnlyBufferException noRoom) {
      Stamps.putNoRoom(into);
    }
  }

  @Override
  public void accept(byte @Nullable [] stamp) {
    if (stamp != null && stamp.length == STAMP_BYTES) {
      acceptWords(LittleEndian.word(stamp, 0), LittleEndian.word(stamp, Long.BYTES));
    } else {
      acceptOtherLength(stamp);
    }
  }

  @Override
  public void accept(@Nullable ByteBuffer from) {
    if (from == null) {
      acceptUnstamped();
    } else if (from.remaining() == STAMP_BYTES) {
      int at = from.position();
      from.position(at + STAMP_BYTES);
      acceptWords(LittleEndian.word(from, at), LittleEndian.word(from, at + Long.BYTES));
    } else {
      acceptOtherLength(from);
    }
  }

  @Override
  protected void publishClock() {
    if (closed || racing) {
      publishOtherwise();
    } else {
      showWritersClock();
    }
  }

  private void showWritersClock() {
    show(writer.clock());
  }

  private void publishOtherwise() {
    show(clockLost ? CLOCK_LOST : closed ? writer.clock() : CLOCK_IN_SINK);
  }

  @Override
  @Nullable Sequencer newSequencer() {
    Sequencer sequencer = Sequencer.over(sink);
    if (sequencer != null) {
      trueKeys = trueKeys.forRacing();
      racingSink = sequencer.sink();
      racing = true;
      publishClock();
    }
    return sequencer;
  }

  private void show(long now) {
    VarHandle.releaseFence();
    clock = now;
  }

  private void stampOtherwise(long shown, @Nullable ByteBuffer into) {
    long now = shown == CLOCK_IN_SINK ? clockFromSink() : shown;
    if (now == CLOCK_LOST) {
      Stamps.putUnreadable(into);
    } else if (into != null && Stamps.fits(into, STAMP_BYTES)) {
      DirectStamp.put(into, key, id, now);
    } else {
      Stamps.putNoRoom(into);
    }
  }

  /** After a close the sink may have a successor's clock, but this probe's is shown by then. */
  private long clockFromSink() {
    long committed = Objects.requireNonNull(racingSink).clock();
    long shown = clock;
    VarHandle.acquireFence();
    return shown == CLOCK_IN_SINK ? committed : shown;
  }

  private void acceptOtherLength(ByteBuffer from) {
    if (!from.hasRemaining()) {
      acceptUnstamped();
    } else if (from.remaining() > VectorCodec.MAX_STAMP_BYTES) {
      from.position(from.limit());
      acceptUnreadable();
    } else {
      byte[] stamp = new byte[from.remaining()];
      from.get(stamp);
      acceptOtherLength(stamp);
    }
  }

  private void acceptOtherLength(byte @Nullable [] stamp) {
    if (stamp == null || stamp.length == 0 || keys.isOfAnotherRun(stamp, stamp.length)) {
      acceptUnstamped();
    } else {
      acceptUnreadable();
    }
  }

  /**
   * Takes in a stamp. News from a known peer, with nothing unusual about it, takes a path with few
   * branches and no calls: a process that has just woken mispredicts each branch and misses the
   * cache on each method. See journal/probe-cost.md.
   */
  private void acceptWords(long first, long second) {
    if (((first ^ heardFirst) | (second ^ heardSecond)) == 0 && !closed) {
      VarHandle.acquireFence(); // The clock was shown before these words were stored.
      return;
    }
    if (lock.tryLock()) {
      boolean sinkUsed = false;
      try {
        long[] table = peers;
        long sender = first & HistoryFormat.ID_MASK;
        int slot = HeardTable.homeOf(sender, peerMask);
        long field = DirectStamp.fieldOf(first, second);
        long tagMask = DirectStamp.tagMaskOf(field);
        long sent = DirectStamp.untagged(field, tagMask);
        long sentAt = sent >>> 1;
        long ahead = Encoder.zigzag(sentAt - writer.time);
        long unusual =
            writer.longWay(ahead)
                | DirectStamp.failsAsTagged(first, second)
                | DirectStamp.otherTag(field, key, tagMask)
                | (sent & ~writer.clock() & 1); // It brings a taint.
        if (HeardTable.otherPeer(table, slot, sender) != 0) {
          slot = HeardTable.slotOf(table, sender);
          unusual |= HeardTable.otherPeer(table, slot, sender);
        }
        long head = (long) HeardTable.number(table, slot) << 1;
        long isOld = (sentAt - 1 - HeardTable.time(table, slot)) >>> 63;
        if ((unusual | isOld | head >>> Varints.SHORT_BITS) == 0) {
          Tail tail = writer.tail;
          long word = Varints.pair(head, ahead);
          int length = Varints.pairLength(head, ahead);
          if (tail.isNearBlockEnd()) {
            sink.writeWord(word, length);
            sinkUsed = true;
          } else {
            tail.put(word, length);
          }
          writer.pass(sentAt, 1);
          tail.putTime(writer.time);
          tail.publish();
          HeardTable.setTime(table, slot, sentAt);
          showWritersClock();
          remember(first, second);
          return;
        }
      } finally {
        if (sinkUsed) {
          lock.unlock();
        } else {
          lock.unlockPlainly();
        }
      }
    }
    hear(first, second);
  }

  private void remember(long first, long second) {
    VarHandle.releaseFence();
    heardFirst = first;
    heardSecond = second;
  }

  private void hear(long first, long second) {
    long sent = DirectStamp.clock(key, first, second);
    if (sent < 0) {
      if (sent == DirectStamp.OTHER_RUN) {
        acceptUnstamped();
      } else {
        acceptUnreadable();
      }
      return;
    }
    if (!lock.tryLock()) {
      if (race(first & HistoryFormat.ID_MASK, sent)) {
        return;
      }
      lock.lock();
    }
    try {
      if (closed) {
        loseClock();
        return;
      }
      if ((sent & 1) != 0 && !writer.tainted) {
        writer.taint();
      }
      long sender = first & HistoryFormat.ID_MASK;
      long sentAt = sent >>> 1;
      int slot = HeardTable.homeOf(sender, peerMask);
      if (!HeardTable.holds(peers, slot, sender)) {
        slot = findOrMeet(sender, sentAt);
      }
      if (slot != NO_SLOT
          && sentAt > HeardTable.time(peers, slot)
          && writer.heard(HeardTable.number(peers, slot), sentAt, 1)) {
        HeardTable.setTime(peers, slot, sentAt);
      }
      publishClock();
      if (slot != NO_SLOT && !writer.dropping) {
        remember(first, second);
      }
    } finally {
      lock.unlock();
    }
  }

  /** Returns false, having done nothing, if the call needs the lock. */
  private boolean race(long sender, long sent) {
    Sequencer sequencer = lock.sequencer();
    if (sequencer == null) {
      return false;
    }
    long sentAt = sent >>> 1;
    Proposal next = sequencer.claim();
    try {
      while (sequencer.prepare(next)) {
        long[] table = peers;
        int slot = HeardTable.slotOf(table, sender);
        boolean isKnown = sender == id ? sentAt <= next.time : !HeardTable.isEmpty(table, slot);
        if (!isKnown || closed || ((sent & 1) != 0 && !writer.tainted)) {
          return false;
        }
        if (sender != id && sentAt > HeardTable.time(table, slot)) {
          HeardTable.proposeTime(next, table, slot, sentAt);
          next.heard(HeardTable.number(table, slot), sentAt);
        }
        if (sequencer.commit(next)) {
          return true;
        }
      }
      return false;
    } finally {
      sequencer.release(next);
    }
  }

  /** Returns a peer's slot, or deals with the stamp itself if there can be none. */
  private int findOrMeet(long sender, long sentAt) {
    int slot = HeardTable.slotOf(peers, sender);
    if (!HeardTable.isEmpty(peers, slot)) {
      return slot;
    }
    if (sender == id) {
      if (sentAt > writer.time) {
        event(DAMAGE); // This process never made that stamp.
      }
      return NO_SLOT;
    }
    int number = writer.peer(sender);
    if (number == UNNUMBERED) {
      writer.heard(number, sentAt, 1); // In a gap: only the time moves.
      return NO_SLOT;
    }
    if (peerCount == PeerTable.CAPACITY) {
      peers = HeardTable.empty(); // Forgetting costs a second PEER record for those that come back.
      peerCount = 0;
    }
    peers = HeardTable.with(peers, peerCount++, sender, number);
    peerMask = HeardTable.mask(peers);
    return HeardTable.slotOf(peers, sender);
  }
}
