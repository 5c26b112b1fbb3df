package io.cutwatch.cli;

import io.cutwatch.cli.console.Terminal;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.server.CredentialGenerator;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    description = "Create the credential that encrypts and authenticates a cluster's links.",
    footerHeading = "%nExample:%n",
    footer = "  cutwatch credential cluster.p12")
final class CredentialCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "A new file, which only you will be able to read.")
  Path file;

  @Override
  public Integer call() {
    CredentialGenerator.create(file);
    Terminal.tell("copy " + file + " to each node, shipper and user, and keep it secret");
    return ExitStatus.OK;
  }
}
