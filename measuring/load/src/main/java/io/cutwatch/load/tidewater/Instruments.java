package io.cutwatch.load.tidewater;

import io.cutwatch.probe.Channel;
import io.cutwatch.probe.Flag;
import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.Probe;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * All of the service's use of the probe. With no probe, no code of the library runs, which is what
 * its cost is measured against.
 */
public final class Instruments implements AutoCloseable {
  private final @Nullable Probe probe;
  private final Tally tally;
  private boolean inUse = true;

  public Instruments(@Nullable Probe probe, Tally tally) {
    this.probe = probe;
    this.tally = tally;
  }

  /** While it is not in use, flags and connections leave the probe alone; see {@link Phases}. */
  public void setInUse(boolean wanted) {
    inUse = wanted;
  }

  /** Appends a stamp that needs no connection. */
  public void stamp(ByteBuffer into) {
    if (probe != null) {
      probe.stamp(into);
    }
  }

  public void accept(ByteBuffer stamp) {
    if (probe != null && stamp.hasRemaining()) {
      probe.accept(stamp);
    }
  }

  Signal signal(String name) {
    return new Signal(probe == null ? null : probe.flag(name));
  }

  public KeyedSignal keyedSignal(String name) {
    return new KeyedSignal(probe == null ? null : probe.keyedFlag(name));
  }

  Stamps stampsForOneConnection() {
    return new Stamps(probe == null ? null : probe.channel());
  }

  public int maxStampBytes() {
    return probe == null ? 0 : probe.maxStampBytes();
  }

  @Override
  public void close() {
    if (probe != null) {
      probe.close();
    }
  }

  /** A plain flag. */
  final class Signal {
    private final @Nullable Flag flag;
    private boolean value;

    private Signal(@Nullable Flag flag) {
      this.flag = flag;
    }

    boolean get() {
      return value;
    }

    void set(boolean wanted) {
      if (wanted != value) {
        value = wanted;
        tally.add(Counter.FLAG_CHANGES, 1);
        if (flag != null && inUse) {
          flag.set(wanted);
        }
      }
    }
  }

  /** A flag with a key. */
  public final class KeyedSignal {
    private final @Nullable KeyedFlag flag;

    private KeyedSignal(@Nullable KeyedFlag flag) {
      this.flag = flag;
    }

    /** The caller knows that the flag had the other value. */
    public void change(long key, boolean value) {
      tally.add(Counter.FLAG_CHANGES, 1);
      if (flag != null && inUse) {
        flag.set(key, value);
      }
    }

    public void change(String key, boolean value) {
      tally.add(Counter.FLAG_CHANGES, 1);
      if (flag != null && inUse) {
        flag.set(key, value);
      }
    }
  }

  /** The stamps of one ordered connection. */
  final class Stamps {
    private final @Nullable Channel channel;

    private Stamps(@Nullable Channel channel) {
      this.channel = channel;
    }

    void stamp(ByteBuffer into) {
      if (channel != null && inUse) {
        channel.stamp(into);
      }
    }

    void accept(ByteBuffer stamp) {
      if (channel != null && stamp.hasRemaining()) {
        channel.accept(stamp);
      }
    }
  }
}
