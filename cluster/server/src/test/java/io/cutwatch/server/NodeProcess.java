package io.cutwatch.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.cutwatch.wire.Address;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A stopped node, restarted in a process that can be killed. */
final class NodeProcess implements AutoCloseable {
  private static final String LISTENS = "The node listens";

  /** On a busy machine, a new JVM waits far longer for a core than it runs. */
  private static final Duration START = Duration.ofMinutes(2);

  private final Process process;

  NodeProcess(TestCluster cluster, int node) throws IOException, InterruptedException {
    this(cluster.directory(node), cluster.addresses, node);
  }

  /** Returns once the node listens, as {@link Node#start} does. */
  NodeProcess(Path directory, List<Address> addresses, int node)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                NodeProcess.class.getName(),
                directory.toString(),
                String.valueOf(node)));
    addresses.forEach(address -> command.add(address.toString()));
    Path log = Path.of(directory + ".log");
    process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    awaitListening(log);
  }

  private void awaitListening(Path log) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (!Files.readString(log, ISO_8859_1).contains(LISTENS)) {
      if (process.waitFor(25, TimeUnit.MILLISECONDS)
          || System.nanoTime() - startNanos > START.toNanos()) {
        kill();
        throw new IOException("the node did not start: " + Files.readString(log, ISO_8859_1));
      }
    }
  }

  void pause(Duration length) throws IOException, InterruptedException {
    signal("STOP");
    Thread.sleep(length.toMillis());
    signal("CONT");
  }

  private void signal(String name) throws IOException, InterruptedException {
    if (new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start().waitFor()
        != 0) {
      throw new IOException("the node could not be sent SIG" + name);
    }
  }

  /** As {@code kill -9}. */
  void kill() {
    process.destroyForcibly().onExit().join();
  }

  @Override
  public void close() {
    kill();
  }

  public static void main(String[] args) throws IOException {
    List<Address> all = Stream.of(args).skip(2).map(Address::parse).toList();
    Address self = all.get(Integer.parseInt(args[1]));
    Node.start(
        new NodeConfig(self, self, Path.of(args[0]), NodeConfig.Start.RESTART, all, null, null));
    System.out.println(LISTENS);
    System.in.transferTo(OutputStream.nullOutputStream()); // It ends with the test's process.
    Runtime.getRuntime().halt(0);
  }
}
