package io.cutwatch.cli;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.DebuggerException;
import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.options.ClusterOptions;
import io.cutwatch.cli.options.NameConverter;
import io.cutwatch.cli.options.OutputFiles;
import io.cutwatch.launch.ExitStatus;
import io.cutwatch.model.BadInputException;
import io.cutwatch.node.exports.ExportFile;
import io.cutwatch.os.Directories;
import io.cutwatch.report.Units;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    description = "Write a finished run, with its histories and findings, to one file for `open`.",
    footerHeading = "%nExample:%n",
    footer = "  cutwatch export nightly nightly.cutwatch")
final class ExportCommand implements Callable<Integer> {
  @Parameters(
      index = "0",
      paramLabel = "RUN",
      converter = NameConverter.class,
      description = "The run.")
  String run;

  @Parameters(index = "1", paramLabel = "FILE", description = "Where to write it.")
  Path file;

  @Spec CommandSpec spec;
  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    requireWritable(spec.positionalParameters().get(1));
    try (Debugger debugger = cluster.connect()) {
      write(debugger, run, file);
    }
    return ExitStatus.OK;
  }

  /** The file is replaced by a rename, which must not happen to a device or a pipe. */
  static void requireWritable(ArgSpec output) {
    OutputFiles.require(output);
    Path file = output.getValue();
    if (file != null
        && Files.exists(file)
        && !Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
      throw new BadInputException(file + ": cannot be written: it must be a plain file");
    }
  }

  /** The file appears only once it is whole. */
  static void write(Debugger debugger, String run, Path file) throws IOException {
    Path draft = file.resolveSibling(UniqueName.startingWith(".export"));
    draft.toFile().deleteOnExit();
    try {
      try (OutputStream out = Files.newOutputStream(draft)) {
        if (Files.exists(file)) { // It has every key and note, so a private file stays private.
          Files.setPosixFilePermissions(draft, Files.getPosixFilePermissions(file));
        }
        debugger.export(run, out);
      }
      requireWhole(draft);
      Files.move(draft, file, ATOMIC_MOVE);
      Directories.sync(file.resolveSibling("."));
    } finally {
      Files.deleteIfExists(draft);
    }
    Terminal.tell("wrote " + file + ", " + Units.bytes(Files.size(file)) + ", for `cutwatch open`");
  }

  private static void requireWhole(Path draft) throws IOException {
    Directories.sync(draft); // The user may delete the run next.
    try {
      new ExportFile(draft).requireWhole();
    } catch (BadInputException e) {
      throw new DebuggerException(
          "the export broke off, as a node failed or the run is still being checked; try again", e);
    }
  }
}
