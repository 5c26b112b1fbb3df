package io.cutwatch.load.soak;

import io.cutwatch.model.BadInputException;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Opens the files that a soak's options name, before it has spent any time. */
public final class OutputFiles {
  private OutputFiles() {}

  public static BufferedWriter create(Path file) {
    try {
      return Files.newBufferedWriter(file);
    } catch (IOException e) {
      throw new BadInputException(file + ": cannot be written (" + e + ")");
    }
  }
}
