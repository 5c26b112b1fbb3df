package io.cutwatch.cli;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The option that names hosts which a run must hear from. */
final class HostsOption {
  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST",
      description = "Hosts that take part, besides those whose shippers the cluster knows.")
  List<String> names = new ArrayList<>();
}
