package io.cutwatch.cli;

import io.cutwatch.cli.console.Terminal;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.server.ViewerFiles;
import io.cutwatch.server.http.ViewerAccess;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Create the certificate and password with which nodes serve a read-only page.",
    footerHeading = "%nExample:%n",
    footer = "  cutwatch viewers /etc/cutwatch/viewers --names db1,db2,db3")
final class ViewersCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "A new directory, for `node --viewers`.")
  Path directory;

  @Option(
      names = "--names",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description = "The names or addresses by which viewers reach the nodes.")
  List<String> names;

  @Override
  public Integer call() {
    ViewerFiles.create(directory, names);
    Terminal.tell("copy " + directory + " to each node, and start it with --viewers DIR");
    Terminal.tell(
        "give viewers only the files %s and %s; they sign in as \"%s\""
            .formatted(ViewerFiles.CERTIFICATE, ViewerFiles.PASSWORD, ViewerAccess.USER));
    return ExitStatus.OK;
  }
}
