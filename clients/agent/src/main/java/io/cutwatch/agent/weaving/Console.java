package io.cutwatch.agent.weaving;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;

/** Standard error itself. A logger, or {@code System.err}, could run the program's own code. */
public final class Console {
  private static final PrintStream ERRORS =
      new PrintStream(new FileOutputStream(FileDescriptor.err));

  private Console() {}

  public static void warn(String text) {
    ERRORS.println("cutwatch-agent: " + text);
  }
}
