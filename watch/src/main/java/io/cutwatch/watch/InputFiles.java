package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** How errors in the user's files are worded. */
public final class InputFiles {
  private InputFiles() {}

  /** A place in a file, in the form that editors and CI logs link to. */
  public static String place(String file, long line) {
    return file + ":" + line;
  }

  public static BadInputException refusal(String file, long line, String cause) {
    return new BadInputException(place(file, line) + ": " + cause);
  }

  public static BadInputException unreadable(Path file, IOException e) {
    String cause =
        e instanceof NoSuchFileException
            ? "no such file"
            : e instanceof AccessDeniedException ? "permission denied" : e.getMessage();
    return new BadInputException(file + ": cannot be read: " + cause);
  }
}
