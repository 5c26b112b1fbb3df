package io.cutwatch.cli.options;

import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Projects;
import io.cutwatch.wire.Credential;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that keeps a command to one team's runs and hosts. */
public final class ProjectOption {
  @Option(
      names = "--project",
      paramLabel = "NAME",
      defaultValue = "${env:" + Projects.VARIABLE + "}",
      description =
          "Keep to this project's runs and hosts. Default: "
              + Projects.VARIABLE
              + ", or the credential's.")
  @Nullable String name;

  public String name(@Nullable Credential credential) {
    String own = credential == null ? Projects.NONE : credential.bearer().project();
    if (name == null || name.isEmpty()) {
      return own;
    } else if (!Projects.covers(own, Projects.check(name))) {
      throw new BadInputException("the credential is only for project " + own + ", not " + name);
    }
    return name;
  }
}
