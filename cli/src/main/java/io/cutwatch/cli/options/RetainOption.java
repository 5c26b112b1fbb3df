package io.cutwatch.cli.options;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that lets a run's old history be trimmed. */
public final class RetainOption {
  @Option(
      names = "--retain",
      converter = DurationConverter.class,
      paramLabel = "DURATION",
      description =
          "Trim history that is older than this, such as 60m, and that no watch still needs."
              + " By default nothing is trimmed.")
  public @Nullable Duration duration;
}
