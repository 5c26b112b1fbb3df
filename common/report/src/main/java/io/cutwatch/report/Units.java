package io.cutwatch.report;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Times, sizes and counts as people read them. */
public final class Units {
  /** A wall time within a year of 1970 comes from a trace that counts from its own start. */
  private static final long RELATIVE_MICROS = 365L * 24 * 3600 * 1_000_000;

  private static final DateTimeFormatter DATE_AND_TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSSSSS'Z'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  private Units() {}

  public static String time(long micros) {
    if (Math.abs(micros) < RELATIVE_MICROS) {
      return "t=" + BigDecimal.valueOf(micros, 3).stripTrailingZeros().toPlainString() + " ms";
    }
    return DATE_AND_TIME.format(Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
  }

  /** To the second, for a list of runs. */
  public static String date(long micros) {
    return Instant.ofEpochSecond(micros / 1_000_000).toString().replace('T', ' ');
  }

  /** A time without its date, if that is the date of the earlier time that stands beside it. */
  static String timeAfter(@Nullable Long earlierMicros, long micros) {
    String time = time(micros);
    String date = time.substring(0, time.indexOf(' ') + 1);
    boolean sameDay =
        earlierMicros != null
            && Math.abs(micros) >= RELATIVE_MICROS
            && time(earlierMicros).startsWith(date);
    return sameDay ? time.substring(date.length()) : time;
  }

  public static String duration(long micros) {
    if (micros < 1_000) {
      return micros + " us";
    }
    if (micros < 1_000_000) {
      return rounded(micros / 1e3) + " ms";
    }
    return micros < 120_000_000 ? rounded(micros / 1e6) + " s" : rounded(micros / 6e7) + " min";
  }

  public static String bytes(long bytes) {
    if (bytes < 1024) {
      return bytes + " B";
    }
    int power = (63 - Long.numberOfLeadingZeros(bytes)) / 10;
    return rounded((double) bytes / (1L << (10 * power))) + " " + "KMGTPE".charAt(power - 1) + "iB";
  }

  /** Such as "1 gap" or "1,200 gaps". */
  public static String count(long count, String noun) {
    String ending = count == 1 ? "" : noun.endsWith("s") || noun.endsWith("ch") ? "es" : "s";
    return number(count) + " " + noun + ending;
  }

  public static String number(long number) {
    return String.format(Locale.ROOT, "%,d", number);
  }

  private static String rounded(double value) {
    return BigDecimal.valueOf(Math.round(value * 10), 1).stripTrailingZeros().toPlainString();
  }
}
