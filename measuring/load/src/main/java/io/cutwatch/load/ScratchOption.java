package io.cutwatch.load;

import io.cutwatch.load.rig.Workspace;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Where a command keeps its temporary data. */
final class ScratchOption {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description =
          "Where to put temporary data, which is deleted at the end (default: ${DEFAULT-VALUE}).")
  private Path parent = Path.of(System.getProperty("java.io.tmpdir"));

  Workspace open() throws IOException {
    return new Workspace(parent);
  }
}
