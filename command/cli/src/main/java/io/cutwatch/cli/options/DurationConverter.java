package io.cutwatch.cli.options;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.Durations;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Options take durations as WITHIN does. */
public final class DurationConverter implements ITypeConverter<Duration> {
  @Override
  public Duration convert(String text) {
    try {
      return text.equals("0")
          ? Duration.ZERO
          : Duration.of(Durations.parseMicros(text, "it"), ChronoUnit.MICROS);
    } catch (BadInputException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}
