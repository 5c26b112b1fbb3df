package io.cutwatch.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A part of a test that needs a process of its own, to be paused or to have a small heap. */
final class ChildJvm implements AutoCloseable {
  private static final String READY = "ready";
  private static final String LOG = "child.log";

  private final Path root;
  private final Process process;

  /** The main method gets the root, and then the other arguments. */
  ChildJvm(Class<?> main, int heapMib, Path root, String... arguments) throws IOException {
    this.root = root;
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + heapMib + "m",
                "-cp",
                System.getProperty("java.class.path"),
                main.getName(),
                root.toString()));
    command.addAll(List.of(arguments));
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(root.resolve(LOG).toFile())
            .start();
  }

  /** For the child: hands these lines to the test, and waits for as long as the test lives. */
  static void serve(Path root, String... lines) throws IOException {
    Files.move(Files.write(root.resolve("draft"), List.of(lines)), root.resolve(READY));
    System.in.readAllBytes();
  }

  /** The lines that the child has given to {@link #serve}. */
  List<String> awaitReady() throws IOException, InterruptedException {
    while (!Files.exists(root.resolve(READY))) {
      if (process.waitFor(25, TimeUnit.MILLISECONDS)) {
        throw new IOException("the child ended: " + Files.readString(root.resolve(LOG)));
      }
    }
    return Files.readAllLines(root.resolve(READY));
  }

  void signal(String signal) throws IOException, InterruptedException {
    String kill = "kill -" + signal + " " + process.pid();
    assertThat(new ProcessBuilder("sh", "-c", kill).start().waitFor()).isZero();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
