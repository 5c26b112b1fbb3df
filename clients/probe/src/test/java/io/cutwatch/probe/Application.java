package io.cutwatch.probe;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cutwatch.probe.spool.Spool;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * A process named a that reads every file of its own spool, which drops a process's POSIX locks. At
 * the end of its input it changes a flag many times, and exits.
 */
enum Application {
  JAVA,
  PYTHON,
  GO,
  NODE;

  static final int CHANGES = 100_000;

  private static final String SCRIPT =
      """
      import cutwatch, os, pathlib, sys
      busy = cutwatch.open_probe("a").flag("busy")
      for path in pathlib.Path(os.environ["CUTWATCH_SPOOL"]).rglob("*"):
          if path.is_file():
              path.read_bytes()
      print("ready", flush=True)
      sys.stdin.read()
      for change in range(int(sys.argv[1])):
          busy.set(change % 2 == 0)
      """;

  public static void main(String[] arguments) throws IOException {
    Flag busy = Probe.open("a").flag("busy");
    try (Stream<Path> files = Files.walk(Spool.defaultRoot())) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.readAllBytes(file);
      }
    }
    System.out.println("ready");
    System.in.readAllBytes(); // Until the test ends, however it does.
    for (int change = 0; change < CHANGES; change++) {
      busy.set(change % 2 == 0);
    }
  }

  static boolean isInstalled(String program) {
    return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
        .anyMatch(directory -> Files.isExecutable(Path.of(directory, program)));
  }

  Stream<StampKind> stampKinds() {
    return this == GO || this == NODE ? Stream.of(StampKind.DIRECT) : Stream.of(StampKind.values());
  }

  /** Runs some other class of the tests. */
  static Process startJvm(Class<?> main, String... arguments) throws IOException {
    List<String> words = new ArrayList<>(javaCommand(main));
    words.addAll(List.of(arguments));
    return new ProcessBuilder(words).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  static List<String> javaCommand(Class<?> main) {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    return List.of(java, "-cp", System.getProperty("java.class.path"), main.getName());
  }

  /** Returns once it has read its spool. */
  Process start(Path root, String... wrapper) throws IOException {
    Process child = launch(root, wrapper);
    if (!"ready".equals(child.inputReader().readLine())) {
      throw new IOException(this + " did not start");
    }
    return child;
  }

  /** Returns at once. */
  Process launch(Path root, String... wrapper) throws IOException {
    List<String> words = new ArrayList<>(List.of(wrapper));
    words.addAll(
        switch (this) {
          case JAVA -> javaCommand(Application.class);
          case PYTHON -> List.of("python3", "-c", SCRIPT, Integer.toString(CHANGES));
          case GO, NODE ->
              Stream.concat(
                      puppet().stream(), Stream.of("read-spool", "ready", "toggle " + CHANGES))
                  .toList();
        });
    return launch(root, words);
  }

  /** The command of a program that takes its calls from its arguments and its input. */
  List<String> puppet() throws IOException {
    if (this == GO) {
      return List.of(GoProbeTest.puppet());
    }
    NodeProbeTest.install();
    return List.of("node", Path.of("../node/test/puppet.js").toAbsolutePath().toString());
  }

  /** Runs a command in this language, with the spool in its environment. */
  Process launch(Path root, List<String> words) throws IOException {
    assumeTrue(this != PYTHON || isInstalled("python3"));
    ProcessBuilder command = new ProcessBuilder(words);
    command.environment().put("PYTHONPATH", PythonProbeTest.CLIENT.toString());
    command.environment().put(ProbeBuilder.RUN_VARIABLE, Shipment.RUN);
    command.environment().put(ProbeBuilder.SPOOL_VARIABLE, root.toString());
    return command.redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }
}
