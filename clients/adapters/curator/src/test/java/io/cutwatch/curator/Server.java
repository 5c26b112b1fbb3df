package io.cutwatch.curator;

import io.cutwatch.os.Directories;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.framework.state.ConnectionState;
import org.apache.curator.retry.RetryForever;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ServerCnxn;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;

/** A real ZooKeeper server on loopback, and the clients that a test opens to it. */
final class Server implements AutoCloseable {
  private static final int TICK_MS = 100;
  private static final int LONG_SESSION_MS = 60_000;

  private final Path directory = Files.createTempDirectory("cutwatch-zookeeper-");
  private final ZooKeeperServer server;
  private final ServerCnxnFactory connections;
  private final List<CuratorFramework> clients = new ArrayList<>();
  private final Set<ServerCnxn> ignored = ConcurrentHashMap.newKeySet();

  Server() throws IOException, InterruptedException {
    System.setProperty("zookeeper.forceSync", "no");
    System.setProperty("zookeeper.preAllocSize", "64");
    server =
        new ZooKeeperServer(directory.toFile(), directory.toFile(), TICK_MS) {
          @Override
          public void submitRequest(Request request) {
            if (request.cnxn == null || !ignored.contains(request.cnxn)) {
              super.submitRequest(request);
            }
          }
        };
    server.setMaxSessionTimeout(LONG_SESSION_MS);
    connections = ServerCnxnFactory.createFactory(new InetSocketAddress("127.0.0.1", 0), 0);
    connections.startup(server);
  }

  String address() {
    return "127.0.0.1:" + connections.getLocalPort();
  }

  static CuratorFramework connect(String address, int sessionTimeoutMs)
      throws InterruptedException {
    CuratorFramework client =
        CuratorFrameworkFactory.builder()
            .connectString(address)
            .namespace("app")
            .sessionTimeoutMs(sessionTimeoutMs)
            .retryPolicy(new RetryForever(20))
            .build();
    client.start();
    client.blockUntilConnected();
    return client;
  }

  CuratorFramework client() throws InterruptedException {
    CuratorFramework client = connect(address(), LONG_SESSION_MS);
    clients.add(client);
    return client;
  }

  /** Ends the client's session, and waits until it has a new one. */
  void expire(CuratorFramework client) throws Exception {
    long session = sessionOf(client);
    untilReconnected(client, () -> server.expire(session));
  }

  /** Drops the client's requests unanswered, until it is disconnected. */
  void ignore(CuratorFramework client) throws Exception {
    for (ServerCnxn connection : connections.getConnections()) {
      if (connection.getSessionId() == sessionOf(client)) {
        ignored.add(connection);
      }
    }
  }

  /** Cuts the client's connection, and waits until it is back in the same session. */
  void disconnect(CuratorFramework client) throws Exception {
    long session = sessionOf(client);
    untilReconnected(
        client, () -> connections.closeSession(session, ServerCnxn.DisconnectReason.UNKNOWN));
  }

  /** Cuts the connections that are ignored, and waits for nothing. */
  void cutIgnored() {
    ignored.forEach(connection -> connection.close(ServerCnxn.DisconnectReason.UNKNOWN));
  }

  /** Closes an ignored client, and cuts its connection once that close waits. */
  void closeAndDisconnect(CuratorFramework client) throws Exception {
    long session = sessionOf(client);
    Thread closing = new Thread(client::close);
    closing.start();
    while (closing.getState() == Thread.State.RUNNABLE
        || closing.getState() == Thread.State.BLOCKED) {
      Thread.sleep(1);
    }
    connections.closeSession(session, ServerCnxn.DisconnectReason.UNKNOWN);
    closing.join();
    server.expire(session);
  }

  private static long sessionOf(CuratorFramework client) throws Exception {
    return client.getZookeeperClient().getZooKeeper().getSessionId();
  }

  private static void untilReconnected(CuratorFramework client, Runnable fault)
      throws InterruptedException {
    Semaphore reconnected = new Semaphore(0);
    client
        .getConnectionStateListenable()
        .addListener(
            (unused, state) -> {
              if (state == ConnectionState.RECONNECTED) {
                reconnected.release();
              }
            });
    fault.run();
    reconnected.acquire();
  }

  @Override
  public void close() throws IOException {
    clients.parallelStream().forEach(CuratorFramework::close);
    connections.shutdown();
    server.getTxnLogFactory().close();
    Directories.deleteTree(directory);
  }
}
