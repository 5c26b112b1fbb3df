package io.cutwatch.cli.options;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The option that names hosts which a run must hear from. */
public final class HostsOption {
  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST",
      description = "Hosts that take part, besides those whose shippers have joined the project.")
  public List<String> names = new ArrayList<>();
}
