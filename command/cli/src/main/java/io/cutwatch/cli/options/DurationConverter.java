package io.cutwatch.cli.options;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.Durations;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Options take durations as WITHIN does, and whole days too. */
public final class DurationConverter implements ITypeConverter<Duration> {
  private static final Pattern DAYS = Pattern.compile("([0-9]{1,5})[dD]");

  @Override
  public Duration convert(String text) {
    Matcher days = DAYS.matcher(text);
    if (days.matches()) {
      return Duration.ofDays(Long.parseLong(days.group(1)));
    }
    // With --older-than or --retain, a month that is taken for a minute loses data.
    if (text.endsWith("M")) {
      throw new TypeConversionException("write minutes as m, and months as days, such as 30d");
    }
    try {
      return text.equals("0")
          ? Duration.ZERO
          : Duration.of(Durations.parseMicros(text, "it"), ChronoUnit.MICROS);
    } catch (BadInputException e) {
      throw new TypeConversionException(e.getMessage() + "; whole days, such as 30d, will also do");
    }
  }
}
