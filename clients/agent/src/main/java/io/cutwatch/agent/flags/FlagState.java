package io.cutwatch.agent.flags;

import io.cutwatch.agent.rules.Rule;
import io.cutwatch.probe.Flag;
import io.cutwatch.probe.Gauge;
import io.cutwatch.probe.Hold;
import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.KeyedGauge;
import io.cutwatch.probe.Probe;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A declared flag or gauge, with what must be ended if it is given up. A plain one ignores keys.
 */
final class FlagState {
  /** As many as the probe remembers. */
  private static final int MAX_REMEMBERED_KEYS = 32_768;

  private final Object declared;
  private final boolean isGauge;
  private final boolean isKeyed;
  private final boolean remembersKeys;
  private final Set<String> keysInUse = new HashSet<>();
  private final Map<String, ArrayDeque<Hold>> holds = new HashMap<>();
  private boolean ended;

  FlagState(Probe probe, Rule rule, boolean remembersKeys) {
    this.remembersKeys = remembersKeys;
    String name = rule.flag();
    isGauge = rule.action().isOfGauge();
    isKeyed = !rule.key().isEmpty();
    if (isGauge) {
      declared = isKeyed ? probe.keyedGauge(name) : probe.gauge(name);
    } else {
      declared = isKeyed ? probe.keyedFlag(name) : probe.flag(name);
    }
  }

  synchronized void raise(String key, @Nullable String note) {
    if (use(key)) {
      set(key, true, note);
    }
  }

  synchronized void setGauge(String key, long value, @Nullable String note) {
    if (!use(key)) {
      return;
    }
    if (isKeyed) {
      ((KeyedGauge) declared).set(key, value, note);
    } else {
      ((Gauge) declared).set(value, note);
    }
  }

  private boolean use(String key) {
    if (remembersKeys && keysInUse.size() < MAX_REMEMBERED_KEYS) {
      keysInUse.add(key);
    }
    return !ended;
  }

  /** Lowers the flag, or clears the gauge. */
  synchronized void end(String key, @Nullable String note) {
    keysInUse.remove(key);
    if (!isGauge) {
      set(key, false, note);
    } else if (isKeyed) {
      ((KeyedGauge) declared).clear(key);
    } else {
      ((Gauge) declared).clear();
    }
  }

  private void set(String key, boolean value, @Nullable String note) {
    if (isKeyed) {
      ((KeyedFlag) declared).set(key, value, note);
    } else {
      ((Flag) declared).set(value, note);
    }
  }

  /** The caller must close it. */
  Hold hold(String key, @Nullable String note) {
    return isKeyed ? ((KeyedFlag) declared).hold(key, note) : ((Flag) declared).holdWithNote(note);
  }

  synchronized void holdUntilReleased(String key, @Nullable String note) {
    if (!ended) {
      holds.computeIfAbsent(key, unused -> new ArrayDeque<>(2)).add(hold(key, note));
    }
  }

  /** Ends the key's oldest hold, if it has one. */
  synchronized void release(String key, @Nullable String note) {
    ArrayDeque<Hold> open = holds.get(key);
    if (open != null) {
      open.remove().close(note);
      if (open.isEmpty()) {
        holds.remove(key);
      }
    }
  }

  synchronized void endAll() {
    ended = true;
    Set.copyOf(keysInUse).forEach(key -> end(key, null));
    holds.values().forEach(open -> open.forEach(Hold::close));
    holds.clear();
  }
}
