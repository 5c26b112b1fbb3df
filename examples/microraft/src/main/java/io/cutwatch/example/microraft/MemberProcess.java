package io.cutwatch.example.microraft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The handle by which the scenario starts, asks, pauses and ends one {@link Member}. */
final class MemberProcess {
  private final String name;
  private final Process process;
  private final PrintStream orders;

  MemberProcess(String name, Map<String, String> environment) throws IOException {
    this.name = name;
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx64m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            Member.class.getName(),
            name);
    builder.environment().putAll(environment);
    process = builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    orders = new PrintStream(process.getOutputStream(), true, UTF_8);
  }

  String name() {
    return name;
  }

  String ask(String order) {
    orders.println(order);
    return readLine();
  }

  String readLine() {
    try {
      String line = process.inputReader(UTF_8).readLine();
      if (line == null) {
        throw new IOException(name + " has exited");
      }
      return line;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void signal(String signal) throws IOException, InterruptedException {
    String kill = "kill -" + signal + " " + process.pid();
    if (new ProcessBuilder("sh", "-c", kill).start().waitFor() != 0) {
      throw new IOException("could not send " + signal + " to " + name);
    }
  }

  void end() throws InterruptedException {
    orders.close();
    if (!process.waitFor(5, TimeUnit.SECONDS)) {
      process.destroyForcibly().waitFor();
    }
  }
}
