package io.cutwatch.probe.ownership;

import io.cutwatch.probe.Hold;
import io.cutwatch.probe.KeyedFlag;
import org.jspecify.annotations.Nullable;

/** One key of a flag, of which each thread or client that owns the resource has a hold. */
public record OwnedFlag(KeyedFlag flag, String key) {
  /** Close the result when this owner lets go. */
  public Hold addOwner(@Nullable String note) {
    return flag.hold(key, note);
  }
}
