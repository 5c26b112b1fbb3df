package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a duration such as {@code 50ms} or {@code 1.5s}. */
public final class Durations {
  /** A thousand years, so that adding one to a wall time cannot overflow. */
  private static final long MAX_MICROS = 1000L * 365 * 24 * 3600 * 1_000_000;

  private static final Pattern DURATION =
      Pattern.compile("([0-9]{1,30}(?:\\.[0-9]{1,30})?)(us|ms|s|m|h)", Pattern.CASE_INSENSITIVE);

  private Durations() {}

  /**
   * Drops any fraction of a microsecond, which changes no comparison of two wall times.
   *
   * @param what needs the duration, for the error message
   */
  public static long parseMicros(String text, String what) {
    Matcher duration = DURATION.matcher(text);
    if (!duration.matches()) {
      throw new BadInputException(
          what
              + " needs a duration such as 50ms, in us, ms, s, m or h"
              + (text.isEmpty() ? "" : ", not " + Names.excerpt(text)));
    }
    long unitMicros =
        switch (duration.group(2).toLowerCase(Locale.ROOT)) {
          case "us" -> 1;
          case "ms" -> 1_000;
          case "s" -> 1_000_000;
          case "m" -> 60_000_000;
          default -> 3_600_000_000L;
        };
    BigDecimal micros = new BigDecimal(duration.group(1)).multiply(BigDecimal.valueOf(unitMicros));
    if (micros.compareTo(BigDecimal.valueOf(MAX_MICROS)) > 0) {
      throw new BadInputException(what + " " + text + " is longer than the limit of 1,000 years");
    }
    return micros.longValue();
  }
}
