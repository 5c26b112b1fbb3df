package io.cutwatch.cli.options;

import io.cutwatch.model.BadInputException;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.watch.Names;
import io.cutwatch.watch.Watch;
import io.cutwatch.wire.Clock;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that limits watches to the later part of a run. */
public final class SinceOption {
  @Option(
      names = "--since",
      paramLabel = "TIME",
      description =
          "Match only intervals that had not ended by this wall time: `now`, a time such as"
              + " 2030-01-05T12:30:00Z, or milliseconds as in a trace.")
  public @Nullable String time;

  public @Nullable Long micros() {
    if (time == null) {
      return null;
    }
    if (time.equals("now")) {
      return Clock.SYSTEM.wallMicros();
    }
    if (time.matches("-?[0-9]{1,15}(\\.[0-9]+)?")) {
      return new BigDecimal(time).movePointRight(3).longValue();
    }
    try {
      // A report shows times with a space in place of the T.
      return micros(OffsetDateTime.parse(time.replace(' ', 'T')).toInstant());
    } catch (DateTimeException | ArithmeticException e) {
      throw new BadInputException(
          "--since takes `now`, a time with its zone such as 2030-01-05T12:30:00Z, or"
              + " milliseconds, not "
              + Names.excerpt(time));
    }
  }

  public List<WatchSpec> applyTo(List<Watch> watches) {
    Long since = micros();
    return watches.stream().map(watch -> watch.spec().since(since)).toList();
  }

  private static long micros(Instant instant) {
    return Math.multiplyExact(instant.getEpochSecond(), 1_000_000L) + instant.getNano() / 1_000;
  }
}
