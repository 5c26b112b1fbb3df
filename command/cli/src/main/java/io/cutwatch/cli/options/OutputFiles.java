package io.cutwatch.cli.options;

import io.cutwatch.model.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.stream.Stream;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Refuses an output before the work, if writing it would fail or destroy another of its files. */
public final class OutputFiles {
  private static final Path STANDARD_OUTPUT = Path.of("/dev/stdout");
  private static final int MAX_LINKS = 40;

  private OutputFiles() {}

  /** Does nothing for an argument that was not given. */
  public static void require(ArgSpec output) {
    Path file = output.getValue();
    if (file == null) {
      return;
    }
    requireWritable(file);
    for (ArgSpec other : output.command().args()) {
      if (!other.equals(output) && filesOf(other).anyMatch(each -> overwrites(file, each))) {
        throw clash(output, nameOf(other));
      }
    }
  }

  static void requireApartFromStandardOutput(ArgSpec output) {
    if (filesOf(output).anyMatch(file -> overwrites(file, STANDARD_OUTPUT))) {
      throw clash(output, "standard output");
    }
  }

  private static void requireWritable(Path file) {
    Path parent = file.toAbsolutePath().getParent();
    if (Files.isDirectory(file)
        || parent == null
        || !Files.isDirectory(parent)
        || !Files.isWritable(Files.exists(file) ? file : parent)) {
      throw new BadInputException(
          file + ": cannot be written: it must be a file in a directory that you can write to");
    }
  }

  private static Stream<Path> filesOf(ArgSpec argument) {
    Object value = argument.getValue();
    Stream<?> values = value instanceof Collection<?> many ? many.stream() : Stream.of(value);
    return values.filter(Path.class::isInstance).map(Path.class::cast);
  }

  /** A device or a pipe takes any number of outputs. */
  private static boolean overwrites(Path output, Path other) {
    try {
      return Files.exists(output)
          ? Files.isRegularFile(output) && Files.isSameFile(output, other)
          : placeOf(output).equals(placeOf(other));
    } catch (IOException missing) {
      return false;
    }
  }

  /** Where a file would be created. */
  private static Path placeOf(Path file) throws IOException {
    Path place = file.toAbsolutePath();
    for (int links = 0; links < MAX_LINKS && Files.isSymbolicLink(place); links++) {
      place = place.resolveSibling(Files.readSymbolicLink(place));
    }
    Path parent = place.getParent();
    return parent == null ? place : parent.toRealPath().resolve(place.getFileName());
  }

  private static BadInputException clash(ArgSpec output, String other) {
    return new BadInputException(
        "%s: %s and %s are the same file; give each its own"
            .formatted(output.<Path>getValue(), nameOf(output), other));
  }

  private static String nameOf(ArgSpec argument) {
    return argument instanceof OptionSpec option ? option.longestName() : argument.paramLabel();
  }
}
