package io.cutwatch.cli.console;

import io.cutwatch.api.Json;
import io.cutwatch.report.SafeText;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Results go to standard output, and everything else to standard error. */
public final class Terminal {
  private Terminal() {}

  /** Writes a line that is not a result: an error, a hint or progress. */
  public static void tell(String message) {
    System.err.println("cutwatch: " + SafeText.of(message));
  }

  public static void printLine(String result) {
    System.out.println(SafeText.of(result));
  }

  public static void printJson(Object result) {
    try {
      System.out.println(Json.MAPPER.writeValueAsString(result));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
