package io.cutwatch.cli;

import io.cutwatch.api.Json;
import io.cutwatch.report.SafeText;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Results go to standard output, and everything else to standard error. */
final class Terminal {
  private Terminal() {}

  /** Writes a line that is not a result: an error, a hint or progress. */
  static void tell(String message) {
    System.err.println("cutwatch: " + SafeText.of(message));
  }

  static void printLine(String result) {
    System.out.println(SafeText.of(result));
  }

  static void printJson(Object result) {
    try {
      System.out.println(Json.MAPPER.writeValueAsString(result));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
