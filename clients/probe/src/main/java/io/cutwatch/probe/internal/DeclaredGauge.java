package io.cutwatch.probe.internal;

import static io.cutwatch.probe.internal.LockedWriter.DUE;

import io.cutwatch.probe.Gauge;
import io.cutwatch.probe.KeyedGauge;
import org.jspecify.annotations.Nullable;

/**
 * A gauge's name, which serves both with and without a key. Its calls always lock: a value can come
 * again, so no {@link Proposal} could replace it safely.
 */
record DeclaredGauge(RecordingProbe probe, DeclaredFlag flag) implements Gauge, KeyedGauge {
  @Override
  public void set(long value, @Nullable String note) {
    change(GaugeValues.NO_KEY, null, true, value, note);
  }

  @Override
  public void set(String key, long value, @Nullable String note) {
    change(0, String.valueOf(key), true, value, note);
  }

  @Override
  public void set(long key, long value, @Nullable String note) {
    change(key, Texts.textIfNeeded(key), true, value, note);
  }

  @Override
  public void clear() {
    change(GaugeValues.NO_KEY, null, false, 0, null);
  }

  @Override
  public void clear(String key) {
    change(0, String.valueOf(key), false, 0, null);
  }

  @Override
  public void clear(long key) {
    change(key, Texts.textIfNeeded(key), false, 0, null);
  }

  private void change(
      long key, @Nullable String text, boolean sets, long value, @Nullable String note) {
    try {
      String stored = text == null ? null : probe.storableKey(text);
      long number = stored == null ? key : Texts.decimal(stored);
      record(
          number,
          number == Texts.NOT_DECIMAL ? stored : null,
          sets,
          value,
          probe.storableNote(note));
    } catch (Throwable e) {
      if (key != GaugeValues.NO_KEY || text != null) {
        flag.changeOfAKeyLost = true;
      } else {
        flag.lostValue = value;
        flag.valueLost = sets;
        flag.loweringLost = !sets;
      }
      probe.cutShort = DUE;
      probe.askForMending();
      throw e;
    }
  }

  private void record(
      long key, @Nullable String text, boolean sets, long value, @Nullable String storableNote) {
    probe.aboutToBeUsed();
    probe.lock();
    try {
      GaugeValues values = probe.gaugeValues;
      if ((sets ? values.set(flag, key, text, value) : values.clear(flag, key, text))
          && probe.canChange()) {
        if (sets) {
          probe.changeValue(flag, key, text, value, storableNote);
        } else {
          probe.change(flag, key, text, false, storableNote);
        }
      }
      probe.unlock();
    } catch (Throwable e) {
      probe.abandoned = true;
      throw e;
    }
    probe.doChores();
  }
}
