package io.cutwatch.cli.options;

import io.cutwatch.model.Projects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that keeps a command to one team's runs and hosts. */
public final class ProjectOption {
  @Option(
      names = "--project",
      paramLabel = "NAME",
      defaultValue = "${env:" + Projects.VARIABLE + "}",
      description = "Keep to this project's runs and hosts. Default: " + Projects.VARIABLE + ".")
  @Nullable String name;

  public String name() {
    return Projects.check(Projects.noneIfNull(name));
  }
}
