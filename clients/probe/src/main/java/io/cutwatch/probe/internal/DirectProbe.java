package io.cutwatch.probe.internal;

import static io.cutwatch.history.HistoryFormat.DAMAGE;

import io.cutwatch.history.HistoryFormat;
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
@SuppressWarnings("serial")
final class DirectProbe extends RecordingProbe implements Channel {
  private static final int STAMP_BYTES = DirectStamp.BYTES;
  private static final long LOW_HALF = 0xffff_ffffL;
  private static final long CLOCK_LOST = -1;

  /** Calls race, and only the sink has the clock. A copy would be one more line to fight over. */
  private static final long CLOCK_IN_SINK = -2;

  private static final int NO_SLOT = -1;

  private final long key;
  private long[] heardTable = HeardTable.empty();
  private int peerMask = HeardTable.mask(heardTable);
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
    super(run, id, sink, state, wallMicros);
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
    aboutToBeUsed();
    long now = clock;
    VarHandle.acquireFence();
    if (now >>> DirectStamp.TAGGED_CLOCK_BITS != 0
        || into == null
        || into.remaining() < STAMP_BYTES) {
      stampOtherwise(now, into);
      return;
    }
    long field = DirectStamp.taggedField(key, now);
    long first = DirectStamp.firstWord(id, field);
    long checked = lastSent;
    if ((checked & LOW_HALF) != now) {
      checked = DirectStamp.taggedCheck(first, field);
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
      putNoRoom(into);
    }
  }

  @Override
  public void accept(byte @Nullable [] stamp) {
    try {
      accept(stamp == null ? null : ByteBuffer.wrap(stamp));
    } catch (Throwable e) {
      receiveLost = true;
      cutShort = DUE;
      askForMending();
      throw e;
    }
  }

  @Override
  public void accept(@Nullable ByteBuffer from) {
    try {
      takeIn(from);
    } catch (Throwable e) {
      receiveLost = true;
      cutShort = DUE;
      askForMending();
      throw e;
    }
  }

  /**
   * News from a known peer, with nothing unusual about it, takes a path with few branches and
   * calls: a process that has just woken mispredicts each branch and misses the cache on each
   * method. See journal/probe-cost.md.
   */
  private void takeIn(@Nullable ByteBuffer from) {
    if (from == null || from.remaining() != STAMP_BYTES) {
      acceptOtherLength(from);
      return;
    }
    int at = from.position();
    long first = LittleEndian.word(from, at);
    long second = LittleEndian.word(from, at + Long.BYTES);
    from.position(at + STAMP_BYTES);
    if (((first ^ heardFirst) | (second ^ heardSecond)) == 0 && !closed) {
      VarHandle.acquireFence(); // The clock was shown before these words were stored.
      return;
    }
    long unusual = 1;
    if (tryLock()) {
      try {
        long field = DirectStamp.fieldOf(first, second);
        long tagMask = DirectStamp.tagMaskOf(field);
        unusual = DirectStamp.otherTag(field, key, tagMask);
        unusual |= DirectStamp.failsAsTagged(first, second);
        long sent = DirectStamp.untagged(field, tagMask);
        unusual |= sent & ~clock & 1; // It brings a taint.
        long sentAt = sent >>> 1;
        long ahead = Encoder.zigzag(sentAt - time);
        unusual |= longWay(ahead);

        long[] table = heardTable;
        long sender = first & HistoryFormat.ID_MASK;
        long label = HeardTable.usualLabel(sender);
        int slot = HeardTable.homeOf(sender, peerMask);
        while (table[slot] != label && table[slot] != 0) {
          slot = HeardTable.after(slot, peerMask);
        }
        int peer = HeardTable.lowNumber(table[slot + 1]);
        long entry = HeardTable.entry(sentAt, peer);
        unusual |= table[slot] ^ label;
        unusual |= (entry - 1 - table[slot + 1]) >>> 63; // It is no news.
        if (unusual == 0) {
          table[slot + 1] = entry;
          pass(sentAt, 1);
          commitShort(2L * peer, ahead, NO_KEY);
          show(time + time + (clock & 1));
          remember(first, second);
        }
        unlock();
      } catch (Throwable e) {
        abandoned = true;
        throw e;
      }
      doChores();
    }
    if (unusual != 0) {
      hear(first, second);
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

  /** It costs a second PEER record for those that come back. */
  @Override
  void forgetWhatIsRecorded() {
    long[] empty = HeardTable.empty();
    peerMask = HeardTable.mask(empty);
    heardTable = empty;
    peerCount = 0;
  }

  private void showWritersClock() {
    show(clock());
  }

  private void publishOtherwise() {
    show(clockLost ? CLOCK_LOST : closed ? clock() : CLOCK_IN_SINK);
  }

  @Override
  @Nullable Sequencer newSequencer() {
    Sequencer sequencer = Sequencer.over(this);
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
      putUnreadable(into);
    } else if (into != null && Stamps.fits(into, STAMP_BYTES)) {
      DirectStamp.put(into, key, id, now);
    } else {
      putNoRoom(into);
    }
  }

  /** After a close the sink may have a successor's clock, but this probe's is shown by then. */
  private long clockFromSink() {
    long committed = Objects.requireNonNull(racingSink).clock();
    long shown = clock;
    VarHandle.acquireFence();
    return shown == CLOCK_IN_SINK ? committed : shown;
  }

  private void acceptOtherLength(@Nullable ByteBuffer from) {
    if (from == null || !from.hasRemaining()) {
      acceptEmpty();
    } else if (from.remaining() > VectorCodec.MAX_STAMP_BYTES) {
      from.position(from.limit());
      acceptUnreadable();
    } else {
      byte[] stamp = new byte[from.remaining()];
      from.get(stamp);
      if (isOfAnotherRun(stamp)) {
        acceptUnstamped();
      } else {
        acceptUnreadable();
      }
    }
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
    if (!tryLock()) {
      if (race(first & HistoryFormat.ID_MASK, sent)) {
        return;
      }
      lock();
    }
    try {
      if (canHear()) {
        record(first, second, sent);
      }
      unlock();
    } catch (Throwable e) {
      abandoned = true;
      throw e;
    }
    doChores();
  }

  private void record(long first, long second, long sent) {
    if ((sent & 1) != 0 && !tainted) {
      taint();
    }
    long sender = first & HistoryFormat.ID_MASK;
    long sentAt = sent >>> 1;
    int slot = findOrMeet(sender, sentAt);
    if (slot != NO_SLOT
        && sentAt > HeardTable.time(heardTable, slot)
        && heard(HeardTable.number(heardTable, slot), sentAt, 1)) {
      HeardTable.setTime(heardTable, slot, sentAt);
    }
    publishClock();
    if (slot != NO_SLOT && !dropping) {
      remember(first, second);
    }
  }

  /** Returns false, having done nothing, if the call needs the lock. */
  private boolean race(long sender, long sent) {
    Sequencer sequencer = sequencer();
    if (sequencer == null) {
      return false;
    }
    long sentAt = sent >>> 1;
    Proposal next = sequencer.claim();
    try {
      while (sequencer.prepare(next)) {
        long[] table = heardTable;
        int slot = HeardTable.slotOf(table, sender);
        boolean isKnown = sender == id ? sentAt <= next.time : !HeardTable.isEmpty(table, slot);
        if (!isKnown || closed || ((sent & 1) != 0 && !tainted)) {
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
    int slot = HeardTable.slotOf(heardTable, sender);
    if (!HeardTable.isEmpty(heardTable, slot)) {
      return slot;
    }
    if (sender == id) {
      if (sentAt > time) {
        event(DAMAGE); // This process never made that stamp.
      }
      return NO_SLOT;
    }
    int number = writePeer(sender);
    if (number == UNNUMBERED) {
      heard(number, sentAt, 1); // In a gap: only the time moves.
      return NO_SLOT;
    }
    if (peerCount == PeerTable.CAPACITY) {
      forgetWhatIsRecorded();
    }
    heardTable = HeardTable.with(heardTable, peerCount++, sender, number);
    peerMask = HeardTable.mask(heardTable);
    return HeardTable.slotOf(heardTable, sender);
  }
}
