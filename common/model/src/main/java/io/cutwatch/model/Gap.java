package io.cutwatch.model;

import java.math.BigDecimal;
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

  /** Stands for the process of a history that is known only from a stamp or a length. */
  public static final String UNKNOWN_PROCESS = "?";

  public static final Gap NO_ROSTER = late(WHOLE_RUN, "roster not known");

  /** Stands for the matches that missing stamps leave open, beyond those that gaps name. */
  public static final Gap FURTHER_DOUBTS =
      new Gap(
          WHOLE_RUN, "missing stamps may have ruled out further matches", true, null, null, null);

  static final String OF_A_DOUBT = "a stamp that it lacks may have ruled out the match of ";

  /** The process received a message without its stamp, on which this match depends. */
  public static Gap ofDoubt(String process, String history, @Nullable Long micros, String match) {
    return new Gap(process, OF_A_DOUBT + match, true, history, micros, micros);
  }

  static final String OF_AN_UNSENT_STAMP =
      "a stamp that it could not send may have ruled out the match of ";

  /** The process sent a signal with no stamp after this time, and this match depends on that. */
  public static Gap ofUnsentStamp(
      String process, String history, @Nullable Long micros, String match) {
    return new Gap(process, OF_AN_UNSENT_STAMP + match, true, history, micros, micros);
  }

  static final String OF_A_KEY = "an order needs a whole number of 64 bits in ";

  /** Stands for such keys beyond those that gaps name. */
  public static final Gap FURTHER_KEYS = ofKey(WHOLE_RUN, "further keys", null);

  /** The process raised a flag whose key a watch cannot compare. */
  public static Gap ofKey(String process, String flag, @Nullable Long micros) {
    return new Gap(process, OF_A_KEY + flag, true, null, micros, micros);
  }

  /** Begins the reason of a gap that one of Cutwatch's checks of itself gave. */
  public static final String OF_A_BUG = "Cutwatch caught a bug of its own: ";

  /** Begins the reason of a gap of a watch that a node has given up. */
  public static final String UNCHECKED = "could not be checked: ";

  /** Begins the reason of the gap of a run in which two histories have one id. */
  public static final String OF_A_COLLISION = "two processes drew the same id";

  public static final String OF_RIVAL_RISES =
      "under ALL ONCE, processes that share a name left a choice of intervals that was not searched";

  /** The reason for bytes that were confirmed, and that every store has lost since. */
  public static final String OF_VANISHED_HISTORY = "no node has a part of this history";

  /** The reason for a key that may not meet its equal, in a run of probes of two releases. */
  public static final String OF_AN_OLD_KEY =
      "its probe is from before history format 4, and has a key that later ones may spell differently";

  public static final String OF_AN_UNSURE_FLAG =
      "a match depends on a flag whose value was not known";

  public static final String OF_RIVAL_SCOPES =
      "a match depends on keys that several servers have in common";

  private static final String CLOCKS = "a match depends on the hosts' clocks";

  /** Stands for the matches that wall clocks leave open, beyond those that gaps name. */
  public static final Gap FURTHER_CLOCKS =
      new Gap(WHOLE_RUN, CLOCKS + ", or on a death, in further processes", true, null, null, null);

  public static Gap late(String process, String reason) {
    return new Gap(process, reason, false, null, null, null);
  }

  /** History that was trimmed, and in which a watch may have missed a match. */
  public static Gap trimmed(String process, String reason, @Nullable Long toMicros) {
    return new Gap(process, reason, true, null, null, toMicros);
  }

  /** Whether {@link #ofDoubt} or {@link #ofUnsentStamp} made it. */
  public boolean hasADoubt() {
    return reason.startsWith(OF_A_DOUBT) || reason.startsWith(OF_AN_UNSENT_STAMP);
  }

  /** For a match that the hosts' clocks leave open, in this breach or else by their tolerance. */
  public static String reasonOfClocks(long toleranceMicros, Clocks.@Nullable Breach breach) {
    String millis = BigDecimal.valueOf(toleranceMicros, 3).stripTrailingZeros().toPlainString();
    return CLOCKS
        + (breach == null
            ? ", which may differ by " + millis + " ms"
            : " during a breach: " + breach.cause());
  }

  /** Whether a node has given the watch up. A later checker may still find its detections. */
  public boolean leavesWatchUnchecked() {
    return reason.startsWith(UNCHECKED);
  }

  public boolean blamesClocks() {
    return reason.startsWith(CLOCKS);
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
