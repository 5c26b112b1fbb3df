package io.cutwatch.probe.internal;

import io.cutwatch.probe.Channel;
import io.cutwatch.probe.Flag;
import io.cutwatch.probe.Gauge;
import io.cutwatch.probe.Hold;
import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.KeyedGauge;
import io.cutwatch.probe.Probe;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A probe that records nothing. It is its own flags, gauges and channels. */
public enum IdleProbe implements Probe, Channel, Flag, KeyedFlag, Gauge, KeyedGauge {
  /** No run is configured. Stamps are empty. */
  NO_RUN,

  /** The run has finished. Stamps are unreadable, since they would hide what this process heard. */
  TOO_LATE;

  private static final byte[] EMPTY = {};

  @Override
  public boolean isEnabled() {
    return this != NO_RUN;
  }

  @Override
  public Flag flag(String name) {
    return this;
  }

  @Override
  public KeyedFlag keyedFlag(String name) {
    return this;
  }

  @Override
  public Gauge gauge(String name) {
    return this;
  }

  @Override
  public KeyedGauge keyedGauge(String name) {
    return this;
  }

  @Override
  public Channel channel() {
    return this;
  }

  @Override
  public byte[] stamp() {
    return isEnabled() ? Stamps.unreadable() : EMPTY;
  }

  @Override
  public void stamp(ByteBuffer into) {
    if (isEnabled()) {
      Stamps.putUnreadable(into);
    }
  }

  @Override
  public String stampText() {
    return isEnabled() ? Stamps.toText(stamp()) : "";
  }

  @Override
  public int maxStampBytes() {
    return stamp().length;
  }

  @Override
  public void accept(byte @Nullable [] stamp) {}

  @Override
  public void accept(@Nullable ByteBuffer from) {
    if (from != null) {
      from.position(from.limit());
    }
  }

  @Override
  public void acceptText(@Nullable String stamp) {}

  @Override
  public void acceptLost() {}

  @Override
  public void acceptLostFromNowOn() {}

  @Override
  public void set(boolean value, @Nullable String note) {}

  @Override
  public void set(String key, boolean value, @Nullable String note) {}

  @Override
  public void set(long key, boolean value, @Nullable String note) {}

  @Override
  public void set(long value, @Nullable String note) {}

  @Override
  public void set(String key, long value, @Nullable String note) {}

  @Override
  public void set(long key, long value, @Nullable String note) {}

  @Override
  public void clear() {}

  @Override
  public void clear(String key) {}

  @Override
  public void clear(long key) {}

  @Override
  public Hold holdWithNote(@Nullable String note) {
    return noteOfEnd -> {};
  }

  @Override
  public Hold hold(String key, @Nullable String note) {
    return hold();
  }

  @Override
  public Hold hold(long key, @Nullable String note) {
    return hold();
  }

  @Override
  public void close() {}
}
