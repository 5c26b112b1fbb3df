package io.cutwatch.load.tidewater;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * The generator's record of one interval of a planted overlap.
 *
 * @param subject the account's number, or {@link #SPLIT_BRAIN}
 * @param interval the process's own count of its intervals, this one included
 * @param micros the wall time just before the process's part in the overlap began
 */
public record Mark(long subject, String process, long interval, long micros) {
  public static final long SPLIT_BRAIN = -1;

  /** The clock of marks, and of whoever measures delays from them. */
  public static long nowMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  String toWord() {
    return subject + "," + process + "," + interval + "," + micros;
  }

  public static Mark fromWord(String word) {
    String[] parts = word.split(",", -1);
    return new Mark(
        Long.parseLong(parts[0]), parts[1], Long.parseLong(parts[2]), Long.parseLong(parts[3]));
  }
}
