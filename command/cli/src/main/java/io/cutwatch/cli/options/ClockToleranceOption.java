package io.cutwatch.cli.options;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that says how well the clocks of a run's machines agree. */
public final class ClockToleranceOption {
  @Option(
      names = "--clock-tolerance",
      paramLabel = "DURATION",
      description =
          "The most by which the wall clocks of two machines differ; 10ms by default."
              + " Shippers check it. What the clocks alone decide by less is a gap.")
  public @Nullable Duration duration;
}
