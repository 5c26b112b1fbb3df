package io.cutwatch.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import io.cutwatch.probe.StampKind;
/** The option that picks a kind of stamp. */
final class StampsOption {
  @Option(
      names = "--stamps",
      paramLabel = "vector|direct",
      description = "The kind of stamp that messages carry. The answers are the same.")
  @Nullable StampKind kind;
}
