package io.cutwatch.cli;

import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.options.CredentialOption;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Projects;
import io.cutwatch.server.CredentialGenerator;
import io.cutwatch.wire.Bearer;
import io.cutwatch.wire.Credential;
import io.cutwatch.wire.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description =
        "Create the credential of a cluster's nodes or, with --role, issue a lesser one from it and print its id.",
    footerHeading = "%nExamples:%n",
    footer = {
      "  cutwatch credential cluster.p12",
      "  cutwatch credential ci.p12 --role run --project pay --credential cluster.p12",
      "  cutwatch credential ci.p12 --show"
    })
final class CredentialCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "A new file, which only you will be able to read.")
  Path file;

  @Option(names = "--show", description = "Describe FILE, and create nothing.")
  boolean show;

  @ArgGroup(exclusive = false, heading = "%nTo issue one:%n")
  @Nullable Terms terms;

  @Mixin CredentialOption issuer;

  static final class Terms {
    @Option(
        names = "--role",
        required = true,
        paramLabel = "ROLE",
        description = "ship, view, run or administer.")
    Role role;

    @Option(names = "--project", paramLabel = "NAME", description = "The project that it is for.")
    String project = Projects.NONE;

    @Option(names = "--all-projects", description = "It is for the whole cluster.")
    boolean allProjects;

    @Option(
        names = "--name",
        paramLabel = "NAME",
        description = "Whose it is, for `cutwatch acts`. Default: the file's name.")
    @Nullable String name;

    @Option(
        names = "--expires",
        paramLabel = "DURATION",
        description = "After how long it expires. Default: 90d.")
    Duration life = Duration.ofDays(90);
  }

  @Override
  public Integer call() {
    if (show && terms != null) {
      throw new BadInputException("give either --show or --role");
    } else if (show) {
      Terminal.printLine(describe(Credential.load(file).bearer()));
    } else if (terms != null) {
      issue(terms);
    } else {
      CredentialGenerator.create(file);
      Terminal.tell(
          "copy "
              + file
              + " to each node, and keep it secret: it has every right. With --role, it issues lesser ones for shippers and users");
    }
    return ExitStatus.OK;
  }

  private void issue(Terms wanted) {
    if (wanted.allProjects != wanted.project.isEmpty()) {
      throw new BadInputException("give either --project or --all-projects");
    }
    Credential ofCluster = issuer.load();
    if (ofCluster == null) {
      throw new BadInputException("issuing needs the cluster's own credential (--credential FILE)");
    }
    String name =
        wanted.name != null
            ? wanted.name
            : String.valueOf(file.getFileName()).replaceFirst("\\.p12$", "");
    Bearer bearer =
        CredentialGenerator.issue(
                file, ofCluster, name, wanted.role, wanted.project, Instant.now().plus(wanted.life))
            .bearer();
    Terminal.printLine(bearer.id());
    Terminal.tell(describe(bearer) + ". Keep the id, for `cutwatch revoke`");
  }

  private static String describe(Bearer bearer) {
    return bearer
        + " has the role "
        + bearer.role()
        + " in "
        + (bearer.project().isEmpty() ? "all projects" : Projects.describe(bearer.project()))
        + (bearer.isIssued() ? ", until " + bearer.expiry() : ", for ever");
  }
}
