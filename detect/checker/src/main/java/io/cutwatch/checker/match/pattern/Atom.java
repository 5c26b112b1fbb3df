package io.cutwatch.checker.match.pattern;

import io.cutwatch.checker.derived.OnceFlag;
import io.cutwatch.checker.index.Timeline;
import org.jspecify.annotations.Nullable;

/**
 * A term with its flag numbered, ALL expanded, and any named process resolved to one history.
 *
 * @param term which of the watch's terms it comes from
 * @param key empty if the flag has no key, or if the key is a variable
 * @param keyVariable the variable's number, or {@link #NO_VARIABLE}; so too {@code
 *     processVariable}. A key with parts has a number below that, and {@link Binding} treats it
 *     like a variable
 */
public record Atom(
    int term,
    boolean negated,
    int flag,
    String flagName,
    String key,
    int keyVariable,
    @Nullable Timeline process,
    int processVariable) {
  public static final int NO_VARIABLE = -1;

  /** The flag of an added atom that holds on every process, from its start. */
  public static final int EXISTS = -1;

  public boolean isOnce() {
    return OnceFlag.isNamed(flagName);
  }
}
