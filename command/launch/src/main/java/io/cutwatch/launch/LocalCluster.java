package io.cutwatch.launch;

import static java.util.stream.Collectors.joining;

import io.cutwatch.api.DebuggerException;
import io.cutwatch.model.BadInputException;
import io.cutwatch.os.Directories;
import io.cutwatch.os.DirectoryLock;
import io.cutwatch.os.OwnerOnly;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A cluster on loopback whose nodes are processes of their own. All of it is in one directory: the
 * list of its nodes, and each node's data, log and process id.
 */
public final class LocalCluster {
  public static final int MAX_NODES = 100;

  private static final String MEMBERS_FILE = "members";
  private static final String FORMAT = "cutwatch local cluster 1";
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(15);
  private static final long POLL_MS = 50;

  private final List<LocalNode> nodes = new ArrayList<>();
  private final Map<Integer, Process> children = new ConcurrentHashMap<>();
  private final boolean detached;

  private LocalCluster(Path directory, List<Address> addresses, boolean detached)
      throws IOException {
    Path real = directory.toRealPath();
    for (Address address : addresses) {
      nodes.add(new LocalNode(address, real.resolve("node-" + (nodes.size() + 1))));
    }
    this.detached = detached;
  }

  /** Founds a cluster on free ports and waits until it is ready. It stops if this process dies. */
  public static LocalCluster start(Path directory, int nodes)
      throws IOException, InterruptedException {
    return found(directory, FreePorts.forNodes(nodes), false);
  }

  /** Founds a cluster that outlives this process, and waits until it is ready. */
  public static LocalCluster startDetached(Path directory, List<Address> addresses)
      throws IOException, InterruptedException {
    return found(directory, addresses, true);
  }

  /** Waits until no other command is starting or stopping the cluster in this directory. */
  public static DirectoryLock lock(Path directory) throws IOException, InterruptedException {
    createPrivate(directory);
    while (true) {
      Optional<DirectoryLock> lock = DirectoryLock.tryTake(directory, "lock");
      if (lock.isPresent()) {
        return lock.get();
      }
      Thread.sleep(POLL_MS);
    }
  }

  /** The cluster that was founded in the directory, running or not. */
  public static Optional<LocalCluster> find(Path directory) throws IOException {
    Path file = directory.resolve(MEMBERS_FILE);
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    List<String> lines = Files.readAllLines(file);
    if (lines.size() != 2 || !lines.get(0).equals(FORMAT)) {
      throw new BadInputException(file + ": not in the format \"" + FORMAT + '"');
    }
    return Optional.of(new LocalCluster(directory, Address.parseList(lines.get(1)), true));
  }

  private static LocalCluster found(Path directory, List<Address> addresses, boolean detached)
      throws IOException, InterruptedException {
    createPrivate(directory);
    LocalCluster cluster = new LocalCluster(directory, addresses, detached);
    for (LocalNode node : cluster.nodes) {
      if (Files.exists(node.dataDirectory())) {
        throw new BadInputException(node.dataDirectory() + " is left from another cluster");
      }
    }
    boolean founded = false;
    try {
      for (int node = 0; node < addresses.size(); node++) {
        cluster.launch(node, "--init");
      }
      cluster.awaitReady();
      Files.write(directory.resolve(MEMBERS_FILE), List.of(FORMAT, cluster.addressList()));
      founded = true;
      return cluster;
    } finally {
      if (!founded) {
        cluster.stop();
        for (LocalNode node : cluster.nodes) {
          Directories.deleteTree(node.dataDirectory());
        }
      }
    }
  }

  private static void createPrivate(Path directory) {
    try {
      Files.createDirectories(directory, OwnerOnly.DIRECTORY);
    } catch (IOException e) {
      throw new BadInputException(directory + ": cannot be made a directory (" + e + ")");
    }
  }

  public List<Address> addresses() {
    return nodes.stream().map(LocalNode::address).toList();
  }

  /** The addresses as {@code --cluster} takes them. */
  public String addressList() {
    return addresses().stream().map(Address::toString).collect(joining(","));
  }

  /** Nodes are counted from 0. */
  public Path dataDirectory(int node) {
    return nodes.get(node).dataDirectory();
  }

  public Path log(int node) {
    return nodes.get(node).log();
  }

  /** The node's JVM, if it is running. */
  public Optional<ProcessHandle> process(int node) throws IOException {
    Process child = children.get(node);
    return child == null
        ? nodes.get(node).process()
        : Optional.of(child.toHandle()).filter(handle -> child.isAlive());
  }

  public long pid(int node) throws IOException {
    return process(node).orElseThrow(() -> exited(node, "is not running")).pid();
  }

  /** Starts a node that is down, without waiting for it. If its data is gone, it joins afresh. */
  public void startNode(int node) throws IOException {
    if (process(node).isEmpty()) {
      launch(node, Directories.isMissingOrEmpty(dataDirectory(node)) ? "--join" : "--restart");
    }
  }

  private void launch(int index, String mode) throws IOException {
    LocalNode node = nodes.get(index);
    // Otherwise a node of another cluster on these ports could answer that this one is ready.
    if (detached && !FreePorts.areFreeFor(node.address())) {
      throw new BadInputException(node.address() + " or one of the next two ports is in use");
    }
    String[] arguments = {
      "node", mode,
      "--listen", node.address().toString(),
      "--dir", node.dataDirectory().toString(),
      "--peers", addressList()
    };
    children.put(
        index,
        node.start(detached ? Launcher.detachedCommand(arguments) : Launcher.command(arguments)));
  }

  /** Waits until every node can serve, or has found that it has left the cluster. */
  public void awaitReady() throws IOException, InterruptedException {
    Path file = Launcher.inheritedCredential();
    var tls = file == null ? null : Credential.load(file).sslContext().getSocketFactory();
    long deadline = System.nanoTime() + START_TIMEOUT.toNanos();
    for (int node = 0; node < nodes.size(); node++) {
      while (!nodes.get(node).isReady(tls) && !hasLeft(node)) {
        requireAllRunning();
        if (System.nanoTime() - deadline > 0) {
          throw exited(node, "is not ready after " + START_TIMEOUT.toSeconds() + " s");
        }
        Thread.sleep(POLL_MS);
      }
    }
  }

  /** Whether it was started, only to find that a user has taken it out of the cluster. */
  public boolean hasLeft(int node) throws IOException {
    return process(node).isEmpty() && nodes.get(node).lastWords().contains("is not a member");
  }

  private void requireAllRunning() throws IOException {
    for (int node = 0; node < nodes.size(); node++) {
      if (process(node).isEmpty() && !hasLeft(node)) {
        throw exited(node, "has exited (" + nodes.get(node).lastWords() + ")");
      }
    }
  }

  private DebuggerException exited(int node, String what) {
    return new DebuggerException(
        "the node at " + nodes.get(node).address() + " " + what + "; see " + log(node));
  }

  /** Stops every node, by force if it takes too long, and keeps the data. Returns how many ran. */
  public int stop() throws IOException, InterruptedException {
    List<ProcessHandle> running = running();
    running.forEach(ProcessHandle::destroy);
    long deadline = System.nanoTime() + STOP_TIMEOUT.toNanos();
    for (List<ProcessHandle> left = running; !left.isEmpty(); left = running()) {
      if (System.nanoTime() - deadline > 0) {
        left.forEach(ProcessHandle::destroyForcibly);
      }
      Thread.sleep(POLL_MS);
    }
    return running.size();
  }

  private List<ProcessHandle> running() throws IOException {
    List<ProcessHandle> running = new ArrayList<>();
    for (int node = 0; node < nodes.size(); node++) {
      process(node).ifPresent(running::add);
    }
    return running;
  }
}
