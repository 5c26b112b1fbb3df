package io.cutwatch.audit;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Relays every server's calls to the nodes, so that one node can be put far away. Not every kernel
 * has netem. The recorder's calls are direct.
 */
final class Distance {
  private static final long ONE_WAY_NANOS = 40_000_000;

  /** An empty one ends its connection. */
  private record Chunk(long dueNanos, byte[] bytes) {}

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<ServerSocket> listeners = new ArrayList<>();
  private volatile @Nullable Server far;

  /** Make it before any server starts. The address at which a call arrives tells who made it. */
  Distance(Stage stage) throws Exception {
    stage.afterwards(this::close);
    List<Server> nodes = stage.cluster.members();
    for (Server callee : nodes) {
      for (Server caller : nodes) {
        String address = "127.0.1." + (nodes.indexOf(caller) + 1);
        listen(address, callee, caller.equals(callee) ? List.of() : List.of(caller, callee));
        Firewall.divertCalls(caller, callee, address);
      }
      listen("127.0.2.1", callee, List.of(callee));
      Firewall.divertOtherCalls(callee, "127.0.2.1");
      stage.afterwards(
          () -> {
            Firewall.heal(callee);
            return callee;
          });
    }
  }

  /** From now on a round trip between this node and any other server takes 80 ms more. */
  void moveAway(Server node) {
    far = node;
  }

  private void listen(String address, Server callee, List<Server> ends) throws IOException {
    for (int port = callee.port(); port < callee.port() + 3; port++) {
      var listener = new ServerSocket(port, 0, InetAddress.getByName(address));
      listeners.add(listener);
      threads.execute(() -> accept(listener, ends));
    }
  }

  private void accept(ServerSocket listener, List<Server> ends) {
    try (Socket caller = listener.accept()) {
      threads.execute(() -> accept(listener, ends));
      try (var callee = new Socket(InetAddress.getLoopbackAddress(), listener.getLocalPort())) {
        threads.execute(() -> relay(callee, caller, ends));
        relay(caller, callee, ends);
      }
    } catch (IOException closedOrRefused) {
      // The caller sees its connection end.
    }
  }

  private void relay(Socket from, Socket to, List<Server> ends) {
    BlockingQueue<Chunk> underWay = new LinkedBlockingQueue<>();
    threads.execute(() -> read(from, ends, underWay));
    try (to) {
      to.setTcpNoDelay(true);
      for (Chunk chunk = underWay.take(); chunk.bytes().length > 0; chunk = underWay.take()) {
        TimeUnit.NANOSECONDS.sleep(chunk.dueNanos() - System.nanoTime());
        to.getOutputStream().write(chunk.bytes());
      }
    } catch (IOException | InterruptedException ended) {
      // Closing this socket ends the other direction too.
    }
  }

  private void read(Socket from, List<Server> ends, BlockingQueue<Chunk> underWay) {
    byte[] buffer = new byte[1 << 16];
    try {
      for (int count; (count = from.getInputStream().read(buffer)) > 0; ) {
        long delayNanos = ends.stream().anyMatch(end -> end.equals(far)) ? ONE_WAY_NANOS : 0;
        underWay.add(new Chunk(System.nanoTime() + delayNanos, Arrays.copyOf(buffer, count)));
      }
    } catch (IOException reset) {
      // It ends the connection, as the end of the stream does.
    }
    underWay.add(new Chunk(0, new byte[0]));
  }

  /** The relays end with their servers, and idle threads after a minute. */
  private Distance close() throws IOException {
    for (ServerSocket listener : listeners) {
      listener.close();
    }
    return this;
  }
}
