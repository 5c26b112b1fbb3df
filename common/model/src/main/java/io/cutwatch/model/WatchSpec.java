package io.cutwatch.model;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A watch as the user gave it.
 *
 * @param sinceMicros if given, only intervals that had not ended by this wall time can match
 * @param expect {@link #DETECTED} if a job must reach this state; null if it must not
 * @param known bindings whose detections do not fail a job: a glob for each of some variables
 */
public record WatchSpec(
    String name,
    String condition,
    @Nullable Long sinceMicros,
    @Nullable String expect,
    @Nullable List<Map<String, String>> known) {
  public static final String DETECTED = "detected";
  public static final String NEVER_HELD = "never-held";

  public WatchSpec {
    expect = NEVER_HELD.equals(expect) ? null : expect;
    known = known == null || known.isEmpty() ? null : known;
  }

  /** For a watch that must never hold. */
  public WatchSpec(String name, String condition, @Nullable Long sinceMicros) {
    this(name, condition, sinceMicros, null, null);
  }

  public WatchSpec named(String other) {
    return new WatchSpec(other, condition, sinceMicros, expect, known);
  }

  public WatchSpec since(@Nullable Long micros) {
    return new WatchSpec(name, condition, micros, expect, known);
  }

  public WatchSpec expecting(
      @Nullable String verdict, @Nullable List<Map<String, String>> bindings) {
    return new WatchSpec(name, condition, sinceMicros, verdict, bindings);
  }
}
