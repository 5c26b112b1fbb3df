package io.cutwatch.cli.options;

import java.time.Duration;
import picocli.CommandLine.Option;

/** How long a cluster may stay out of reach. */
public final class PatienceOption {
  @Option(
      names = "--patience",
      paramLabel = "DURATION",
      description = "How long to keep trying while no node can answer. Default: 20s.")
  public Duration duration = Duration.ofSeconds(20);
}
