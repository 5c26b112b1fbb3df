package io.cutwatch.probe.internal;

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
    changeText(key, true, value, note);
  }

  @Override
  public void set(long key, long value, @Nullable String note) {
    change(key, textIfNeeded(key), true, value, note);
  }

  @Override
  public void clear() {
    change(GaugeValues.NO_KEY, null, false, 0, null);
  }

  @Override
  public void clear(String key) {
    changeText(key, false, 0, null);
  }

  @Override
  public void clear(long key) {
    change(key, textIfNeeded(key), false, 0, null);
  }

  private static @Nullable String textIfNeeded(long key) {
    return key == Texts.NOT_DECIMAL ? Long.toString(key) : null;
  }

  private void changeText(String key, boolean sets, long value, @Nullable String note) {
    String text = probe.storableKey(key);
    long number = Texts.decimal(text);
    change(number, number == Texts.NOT_DECIMAL ? text : null, sets, value, note);
  }

  private void change(
      long key, @Nullable String text, boolean sets, long value, @Nullable String note) {
    String storableNote = probe.storableNote(note);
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
