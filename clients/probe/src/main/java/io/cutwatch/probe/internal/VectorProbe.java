package io.cutwatch.probe.internal;

import static io.cutwatch.history.HistoryFormat.DAMAGE;

import io.cutwatch.probe.Channel;
import io.cutwatch.probe.internal.VectorCodec.Link;
import io.cutwatch.probe.internal.VectorCodec.Origin;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Vector stamps: a message carries the whole clock, or on a channel its difference. A receive
 * writes nothing; what it brought is recorded just before the next event.
 */
@SuppressWarnings("serial")
final class VectorProbe extends RecordingProbe {
  /** Another thread may add entries between {@link #maxStampBytes} and the stamp. */
  private static final int SPARE_ENTRIES = 64;

  private final VectorClock clock;
  private final VectorCodec codec;
  private byte[] incoming = {};

  /** Unlike a constructor, it leaves this class unloaded, so that DirectProbe's methods inline. */
  static RecordingProbe of(
      String run, long id, HistorySink sink, WriterState state, LongSupplier wallMicros) {
    return new VectorProbe(run, id, sink, state, wallMicros);
  }

  private VectorProbe(
      String run, long id, HistorySink sink, WriterState state, LongSupplier wallMicros) {
    super(run, id, sink, state, wallMicros);
    clock = new VectorClock(id, sink);
    codec = new VectorCodec(run, clock);
  }

  @Override
  public void inheritEntry(long history, long time) {
    if (history == id) {
      clock.setOwnTime(time);
    } else {
      clock.merge(clock.indexFor(history), time);
    }
  }

  @Override
  public int maxStampBytes() {
    return VectorCodec.maxBytes(Math.min(2 * clock.size() + SPARE_ENTRIES, PeerTable.CAPACITY));
  }

  @Override
  public Channel channel() {
    return new LinkedChannel();
  }

  @Override
  public byte[] stamp() {
    return stampOn(null);
  }

  @Override
  public void stamp(ByteBuffer into) {
    stampOn(null, into);
  }

  @Override
  public void accept(byte @Nullable [] stamp) {
    acceptOn(null, stamp);
  }

  @Override
  public void accept(@Nullable ByteBuffer from) {
    acceptOn(null, from);
  }

  @Override
  protected void beforeEvent() {
    clock.record(this);
  }

  @Override
  protected void publishClock() {
    if (!clockLost) {
      clock.setOwnTime(time);
    }
  }

  @Override
  void forgetWhatIsRecorded() {
    clock.forgetWhatIsRecorded();
  }

  private byte[] stampOn(@Nullable Link link) {
    aboutToBeUsed();
    byte[] copy;
    lock();
    try {
      copy = clockLost ? Stamps.unreadable() : encode(link);
      unlock();
    } catch (Throwable e) {
      abandoned = true;
      throw e;
    }
    doChores();
    return copy;
  }

  private byte[] encode(@Nullable Link link) {
    Encoder stamp = codec.encode(link, tainted);
    byte[] copy = Arrays.copyOf(stamp.bytes(), stamp.length());
    codec.sent(link);
    return copy;
  }

  private void stampOn(@Nullable Link link, ByteBuffer into) {
    aboutToBeUsed();
    boolean hasClock;
    boolean fitted;
    lock();
    try {
      hasClock = !clockLost;
      fitted = hasClock && encode(link, into);
      unlock();
    } catch (Throwable e) {
      abandoned = true;
      throw e;
    }
    doChores();
    if (!hasClock) {
      putUnreadable(into);
    } else if (!fitted) {
      putNoRoom(into);
    }
  }

  private boolean encode(@Nullable Link link, ByteBuffer into) {
    Encoder stamp = codec.encode(link, tainted);
    if (!Stamps.fits(into, stamp.length())) {
      return false;
    }
    into.put(stamp.bytes(), 0, stamp.length());
    codec.sent(link);
    return true;
  }

  private void acceptOn(@Nullable Link link, byte @Nullable [] stamp) {
    try {
      takeIn(link, stamp);
    } catch (Throwable e) {
      receiveLost = true;
      cutShort = DUE;
      askForMending();
      throw e;
    }
  }

  private void takeIn(@Nullable Link link, byte @Nullable [] stamp) {
    if (stamp == null || stamp.length == 0) {
      acceptEmpty();
      return;
    }
    lock();
    try {
      hear(link, stamp, stamp.length);
      unlock();
    } catch (Throwable e) {
      abandoned = true;
      throw e;
    }
    doChores();
  }

  private void acceptOn(@Nullable Link link, @Nullable ByteBuffer from) {
    try {
      takeIn(link, from);
    } catch (Throwable e) {
      receiveLost = true;
      cutShort = DUE;
      askForMending();
      throw e;
    }
  }

  private void takeIn(@Nullable Link link, @Nullable ByteBuffer from) {
    if (from == null || !from.hasRemaining()) {
      acceptEmpty();
      return;
    }
    int length = from.remaining();
    if (length > VectorCodec.MAX_STAMP_BYTES) {
      from.position(from.limit());
      acceptUnreadable();
      return;
    }
    lock();
    try {
      if (incoming.length < length) {
        incoming = new byte[2 * length];
      }
      from.get(incoming, 0, length);
      hear(link, incoming, length);
      unlock();
    } catch (Throwable e) {
      abandoned = true;
      throw e;
    }
    doChores();
  }

  private void hear(@Nullable Link link, byte[] stamp, int length) {
    Origin origin = codec.verify(stamp, length, link);
    if (origin == Origin.OTHER_RUN) {
      if (!closed) {
        unstamped(1);
      }
      return;
    }
    if (!canHear()) {
      return;
    }
    boolean verified = origin == Origin.THIS_RUN;
    if (verified && VectorCodec.isTainted(stamp) && !tainted) {
      taint();
    }
    if (!verified || !codec.merge(link)) {
      event(DAMAGE);
    }
  }

  private final class LinkedChannel implements Channel {
    private final Link link = new Link();

    @Override
    public byte[] stamp() {
      return stampOn(link);
    }

    @Override
    public void stamp(ByteBuffer into) {
      stampOn(link, into);
    }

    @Override
    public void accept(byte @Nullable [] stamp) {
      acceptOn(link, stamp);
    }

    @Override
    public void accept(@Nullable ByteBuffer from) {
      acceptOn(link, from);
    }
  }
}
