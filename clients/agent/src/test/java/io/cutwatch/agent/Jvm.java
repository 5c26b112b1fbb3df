package io.cutwatch.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.junit.TestRun;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A program that answers each line of its input with one. Those lines carry no stamps. */
final class Jvm implements AutoCloseable {
  static final Path OWN_JDK = Path.of(System.getProperty("java.home"));

  private final Process process;
  private final Path errors;
  private final BufferedReader answers;
  private final PrintStream orders;

  /**
   * @param rules null for no agent
   */
  Jvm(Path jdk, Map<String, String> environment, @Nullable Path rules, String... arguments)
      throws IOException {
    List<String> command = new ArrayList<>(List.of(jdk.resolve("bin/java").toString()));
    command.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xverify:all"));
    if (rules != null) {
      command.add("-javaagent:" + System.getProperty("cutwatch.agent") + "=" + rules);
    }
    command.addAll(List.of("-cp", programsClassPath()));
    command.addAll(List.of(arguments));
    errors = Files.createTempFile("agent-", ".log");
    var builder = new ProcessBuilder(command).redirectError(errors.toFile());
    builder.environment().putAll(environment);
    process = builder.start();
    answers = process.inputReader();
    orders = new PrintStream(process.getOutputStream(), true);
  }

  static Jvm of(TestRun run, String name, @Nullable Path rules, Class<?> main) throws IOException {
    return of(OWN_JDK, run, name, rules, main);
  }

  static Jvm of(Path jdk, TestRun run, String name, @Nullable Path rules, Class<?> main)
      throws IOException {
    Map<String, String> environment = rules == null ? Map.of() : run.environment(name);
    return new Jvm(jdk, environment, rules, "-Dcutwatch.process=" + name, main.getName());
  }

  /** Without the agent's own classes, which would stand before those of its jar. */
  private static String programsClassPath() {
    List<String> entries = List.of(System.getProperty("java.class.path").split(":"));
    return String.join(
        ":",
        entries.stream().filter(entry -> entry.matches(".*(test-classes|/netty-).*")).toList());
  }

  void begin(String order) {
    orders.println(order);
  }

  String answer() throws IOException {
    String answer = answers.readLine();
    assertThat(answer).as("an answer, after %s", errors()).isNotNull();
    return answer;
  }

  String ask(String order) throws IOException {
    begin(order);
    return answer();
  }

  Jvm does(String... steps) throws IOException {
    for (String order : steps) {
      assertThat(ask(order)).as(order).isEqualTo("ok");
    }
    return this;
  }

  String errors() throws IOException {
    return Files.readString(errors);
  }

  /** Ends its input, and returns its exit status. */
  int exit() throws InterruptedException {
    orders.close();
    return process.waitFor();
  }

  void kill() throws InterruptedException {
    process.destroyForcibly().waitFor();
  }

  @Override
  public void close() throws IOException, InterruptedException {
    kill();
    Files.delete(errors);
  }
}
