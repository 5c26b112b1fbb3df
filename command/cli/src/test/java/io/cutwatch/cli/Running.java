package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.launch.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A command that runs as a process of its own, with its output in files. */
final class Running implements AutoCloseable {
  final Process process;
  private final Path out;
  private final Path err;

  Running(ProcessBuilder command, Path directory) throws IOException {
    out = Files.createTempFile(directory, "out", ".txt");
    err = Files.createTempFile(directory, "err", ".txt");
    process = command.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
  }

  static Running cutwatch(Path directory, Object... arguments) throws IOException {
    return new Running(Launcher.command(Outcome.words(arguments)), directory);
  }

  static Outcome toEnd(ProcessBuilder command, Path directory)
      throws IOException, InterruptedException {
    try (Running running = new Running(command, directory)) {
      return running.outcome();
    }
  }

  /** The command that runs a class of these tests. */
  static List<String> java(Class<?> main, String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
    command.addAll(List.of(arguments));
    return command;
  }

  /** Adds arguments in bash's notation, since Java can pass only what is text. */
  static ProcessBuilder withRawArguments(ProcessBuilder command, String words) {
    List<String> shell = new ArrayList<>(List.of("bash", "-c", "exec \"$@\" " + words, "bash"));
    shell.addAll(command.command());
    return command.command(shell);
  }

  void awaitOutput(String text) throws IOException, InterruptedException {
    while (true) {
      boolean alive = process.isAlive();
      String soFar = Files.readString(out) + Files.readString(err);
      if (soFar.contains(text)) {
        return;
      }
      assertThat(alive).as("still running, after%n%s", soFar).isTrue();
      Thread.sleep(20);
    }
  }

  Outcome outcome() throws IOException, InterruptedException {
    return new Outcome(process.waitFor(), Files.readString(out), Files.readString(err));
  }

  @Override
  public void close() {
    process.descendants().forEach(ProcessHandle::destroyForcibly);
    process.destroyForcibly();
  }
}
