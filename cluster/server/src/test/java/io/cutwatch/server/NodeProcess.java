package io.cutwatch.server;

import io.cutwatch.wire.Address;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A stopped node, restarted in a process that can be killed. */
final class NodeProcess implements AutoCloseable {
  private final Process process;

  NodeProcess(TestCluster cluster, int node) throws IOException {
    this(cluster.directory(node), cluster.addresses, node);
  }

  NodeProcess(Path directory, List<Address> addresses, int node) throws IOException {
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
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Path.of(directory + ".log").toFile())
            .start();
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
    System.in.transferTo(OutputStream.nullOutputStream()); // It ends with the test's process.
    Runtime.getRuntime().halt(0);
  }
}
