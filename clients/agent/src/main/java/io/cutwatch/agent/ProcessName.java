package io.cutwatch.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** Names a JVM so that a restart has the same name, and a peer has another. */
final class ProcessName {
  private static final Path HOST_NAME = Path.of("/proc/sys/kernel/hostname");
  private static final Path COMMAND_LINE = Path.of("/proc/self/cmdline");
  private static final int DIGEST_DIGITS = 6;

  private ProcessName() {}

  static String ofThisJvm() {
    String given = System.getProperty("cutwatch.process", System.getenv("CUTWATCH_PROCESS"));
    if (given != null && !given.isEmpty()) {
      return given;
    }
    String command = System.getProperty("sun.java.command", "java");
    // The launcher of a source file is followed by that file.
    String main = command.replaceFirst("^jdk\\.compiler/\\S+ ", "").split(" ", 2)[0];
    String program = main.replaceFirst("\\.(jar|java)$", "").replaceFirst(".*[./](?=\\D)", "");
    String identity = read(HOST_NAME) + System.getProperty("user.dir") + read(COMMAND_LINE);
    String digest = UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)).toString();
    return program + "-" + digest.substring(0, DIGEST_DIGITS);
  }

  private static String read(Path file) {
    try {
      return new String(Files.readAllBytes(file), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file + ", so set CUTWATCH_PROCESS", e);
    }
  }
}
