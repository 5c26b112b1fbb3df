package io.cutwatch.probe.ownership;

import io.cutwatch.probe.KeyedFlag;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One key of a flag, which is true while any of its process's threads or clients owns the resource.
 * Equal instances share one count. Thread-safe.
 */
public record OwnedFlag(KeyedFlag flag, String key) {
  private static final Map<OwnedFlag, Integer> OWNERS = new ConcurrentHashMap<>();

  public void addOwner(@Nullable String note) {
    OWNERS.compute(
        this,
        (same, owners) -> {
          flag.set(key, true, note);
          return owners == null ? 1 : owners + 1;
        });
  }

  /** Call this once for each {@link #addOwner}. */
  public void removeOwner(@Nullable String note) {
    OWNERS.computeIfPresent(
        this,
        (same, owners) -> {
          if (owners > 1) {
            return owners - 1;
          }
          flag.set(key, false, note);
          return null;
        });
  }
}
