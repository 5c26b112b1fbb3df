package io.cutwatch.example.agent;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;

/** How a command ended, and what it wrote to both its outputs. */
record Outcome(int status, String output) {
  static Outcome of(ProcessBuilder command) throws IOException, InterruptedException {
    Process process = command.redirectErrorStream(true).start();
    process.getOutputStream().close();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Outcome(process.waitFor(), output);
  }

  static void require(ProcessBuilder command) throws IOException, InterruptedException {
    Outcome outcome = of(command);
    assertThat(outcome.status).as("%s: %s", command.command(), outcome.output).isZero();
  }
}
