package io.cutwatch.model;

import org.jspecify.annotations.Nullable;

/**
 * Something missing that stands in the way of "never held".
 *
 * @param process whose history it is, or {@link #WHOLE_RUN}
 * @param lost true if it will never arrive, false if it is merely late
 * @param fromMicros the wall time at which the missing stretch starts, where known
 * @param toMicros the wall time at which it ends, where known
 */
public record Gap(
    String process,
    String reason,
    boolean lost,
    @Nullable String history,
    @Nullable Long fromMicros,
    @Nullable Long toMicros) {
  public static final String WHOLE_RUN = "*";

  /** Stands for the process of a history that is known only from a stamp. */
  public static final String UNKNOWN_PROCESS = "?";

  public static final Gap NO_ROSTER = late(WHOLE_RUN, "roster not known");

  public static Gap late(String process, String reason) {
    return new Gap(process, reason, false, null, null, null);
  }

  /** History that was trimmed, and in which a watch may have missed a match. */
  public static Gap trimmed(String process, String reason, @Nullable Long toMicros) {
    return new Gap(process, reason, true, null, null, toMicros);
  }

  /** What a user can do about it. */
  public String advice() {
    return GapAdvice.of(this);
  }

  /** False only for {@link #trimmed} history that is all older than the watch's {@code since}. */
  public boolean concerns(WatchSpec watch) {
    Long since = watch.sinceMicros();
    boolean trimmed = lost && history == null && fromMicros == null;
    return !trimmed || since == null || toMicros == null || toMicros >= since;
  }
}
