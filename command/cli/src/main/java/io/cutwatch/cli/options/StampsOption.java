package io.cutwatch.cli.options;

import io.cutwatch.probe.StampKind;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that picks a kind of stamp. */
public final class StampsOption {
  @Option(
      names = "--stamps",
      paramLabel = "vector|direct",
      description = "The kind of stamp that messages carry. The answers are the same.")
  public @Nullable StampKind kind;
}
