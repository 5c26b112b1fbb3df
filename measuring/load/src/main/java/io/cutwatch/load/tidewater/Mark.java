package io.cutwatch.load.tidewater;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * The generator's record of one interval of a planted overlap.
 *
 * @param subject the same in all marks of a plant, such as an account's number
 * @param flag which keyed flag was raised, where a service has several
 * @param interval the process's own count of its intervals, this one included
 * @param micros the wall time just before the process's part in the overlap began
 */
public record Mark(long subject, int flag, String process, long interval, long micros) {
  public static final long SPLIT_BRAIN = -1;

  /** The subject of a mark that says only that its process has started. */
  public static final long STARTED = -2;

  public Mark(long subject, String process, long interval, long micros) {
    this(subject, 0, process, interval, micros);
  }

  /** The clock of marks, and of whoever measures delays from them. */
  public static long nowMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  public String toWord() {
    return subject + "," + flag + "," + process + "," + interval + "," + micros;
  }

  public static Mark fromWord(String word) {
    String[] parts = word.split(",", -1);
    return new Mark(
        Long.parseLong(parts[0]),
        Integer.parseInt(parts[1]),
        parts[2],
        Long.parseLong(parts[3]),
        Long.parseLong(parts[4]));
  }
}
