package io.cutwatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutwatch.api.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.util.Arrays;

/** What a command left behind. */
record Outcome(int status, String out, String err) {
  /** Runs a command in this JVM, which is much quicker than through the launcher. */
  static Outcome of(Object... arguments) {
    PrintStream realOut = System.out;
    PrintStream realErr = System.err;
    var out = new ByteArrayOutputStream();
    var err = new ByteArrayOutputStream();
    System.setOut(new PrintStream(out, true, UTF_8));
    System.setErr(new PrintStream(err, true, UTF_8));
    try {
      int status = Main.execute(words(arguments));
      return new Outcome(status, out.toString(UTF_8), err.toString(UTF_8));
    } finally {
      System.setOut(realOut);
      System.setErr(realErr);
    }
  }

  static String[] words(Object... arguments) {
    return Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new);
  }

  Outcome expect(int expected) {
    assertThat(status).as("status of a command that printed%n%s%s", out, err).isEqualTo(expected);
    return this;
  }

  /** Fails unless standard output is exactly one JSON value. */
  JsonNode json() throws IOException {
    return Json.MAPPER.readTree(out);
  }
}
