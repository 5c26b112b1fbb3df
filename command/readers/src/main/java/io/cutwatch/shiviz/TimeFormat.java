package io.cutwatch.shiviz;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.Names;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads a log's times: a count of a unit, {@code iso}, or a {@link DateTimeFormatter} pattern. */
final class TimeFormat {
  /** The first of these groups that an expression has is the event's time. */
  static final List<String> GROUPS = List.of("timestamp", "date", "time");

  private static final Map<String, Integer> PLACES_TO_MICROS =
      Map.of("ns", -3, "us", 0, "ms", 3, "s", 6);

  /** Over 30,000 years, and far from overflowing a difference of two times. */
  private static final long MAX_MICROS = 1_000_000_000_000_000_000L;

  private static final int MAX_DIGITS = 40;

  private static final List<ChronoField> PARTS_OF_A_DATE =
      List.of(
          ChronoField.DAY_OF_MONTH,
          ChronoField.DAY_OF_YEAR,
          ChronoField.MONTH_OF_YEAR,
          ChronoField.DAY_OF_WEEK);

  private final String format;
  private final @Nullable DateTimeFormatter formatter;

  private boolean dayless;

  TimeFormat(String format) {
    this.format = format;
    try {
      formatter =
          PLACES_TO_MICROS.containsKey(format)
              ? null
              : format.equals("iso")
                  ? DateTimeFormatter.ISO_DATE_TIME
                  : DateTimeFormatter.ofPattern(format, Locale.US);
    } catch (IllegalArgumentException e) {
      throw new BadInputException(
          "--time-format must be ns, us, ms, s, iso or a pattern such as 'yyyy-MM-dd HH:mm:ss.SSS': "
              + e.getMessage());
    }
  }

  /** Whether the times that it has read are only times of day. */
  boolean isDayless() {
    return dayless;
  }

  long micros(String text) {
    try {
      long micros = formatter == null ? count(text) : date(formatter.parse(text));
      if (Math.absExact(micros) <= MAX_MICROS) {
        return micros;
      }
    } catch (DateTimeException | ArithmeticException | NumberFormatException e) {
      throw unfit(text);
    }
    throw unfit(text);
  }

  private long count(String text) {
    if (text.length() > MAX_DIGITS || text.indexOf('e') >= 0 || text.indexOf('E') >= 0) {
      throw unfit(text); // An exponent could stand for a billion digits.
    }
    int places = Objects.requireNonNull(PLACES_TO_MICROS.get(format));
    return new BigDecimal(text).movePointRight(places).toBigInteger().longValueExact();
  }

  private long date(TemporalAccessor parsed) {
    LocalDate day = parsed.query(TemporalQueries.localDate());
    if (day == null && PARTS_OF_A_DATE.stream().anyMatch(parsed::isSupported)) {
      throw new BadInputException(
          "--time-format has only a part of a date: it needs the year (yyyy), the month (MM) and the day (dd)");
    }
    dayless = day == null;
    ZoneId zone = parsed.query(TemporalQueries.zone());
    Instant instant =
        parsed.isSupported(ChronoField.INSTANT_SECONDS)
            ? Instant.from(parsed)
            : ZonedDateTime.of(
                    day == null ? LocalDate.EPOCH : day,
                    LocalTime.from(parsed),
                    zone == null ? ZoneOffset.UTC : zone)
                .toInstant();
    return Math.multiplyExact(instant.getEpochSecond(), 1_000_000)
        + instant.get(ChronoField.MICRO_OF_SECOND);
  }

  private BadInputException unfit(String text) {
    return new BadInputException(
        "the time " + Names.excerpt(text) + " does not fit --time-format " + Names.excerpt(format));
  }
}
