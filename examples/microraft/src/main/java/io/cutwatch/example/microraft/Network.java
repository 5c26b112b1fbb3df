package io.cutwatch.example.microraft;

import io.microraft.model.message.RaftMessage;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;

/** Carries packets between members over TCP on loopback. Like any network, it may drop them. */
final class Network {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final int QUEUE_LIMIT = 1000;
  private static final ObjectInputFilter RAFT_MESSAGES_ONLY =
      ObjectInputFilter.Config.createFilter(
          "io.microraft.**;io.cutwatch.example.microraft.*;java.util.*;java.lang.*;!*");

  private final ServerSocket listener = new ServerSocket(0, 0, LOOPBACK);
  private final Map<Endpoint, BlockingQueue<Packet>> queues = new ConcurrentHashMap<>();
  private volatile Set<String> unreachable = Set.of();

  record Packet(byte[] stamp, RaftMessage message) implements Serializable {}

  private interface Loop {
    void run() throws IOException, ClassNotFoundException, InterruptedException;
  }

  Network() throws IOException {}

  int port() {
    return listener.getLocalPort();
  }

  void cutOffFrom(Set<String> members) {
    unreachable = members;
  }

  boolean reaches(Endpoint member) {
    return !unreachable.contains(member.name());
  }

  /** Never blocks, even if the target is paused. */
  void send(Endpoint target, Packet packet) {
    if (reaches(target)) {
      queues.computeIfAbsent(target, this::connect).offer(packet);
    }
  }

  void receive(Consumer<Packet> receiver) {
    inBackground(
        () -> {
          while (true) {
            Socket socket = listener.accept();
            inBackground(() -> read(socket, receiver));
          }
        });
  }

  private static void read(Socket socket, Consumer<Packet> receiver)
      throws IOException, ClassNotFoundException {
    try (socket;
        var in = new ObjectInputStream(new BufferedInputStream(socket.getInputStream()))) {
      in.setObjectInputFilter(RAFT_MESSAGES_ONLY);
      while (true) {
        receiver.accept((Packet) in.readObject());
      }
    }
  }

  private BlockingQueue<Packet> connect(Endpoint target) {
    BlockingQueue<Packet> queue = new LinkedBlockingQueue<>(QUEUE_LIMIT);
    inBackground(
        () -> {
          try (Socket socket = new Socket(LOOPBACK, target.port());
              var out =
                  new ObjectOutputStream(new BufferedOutputStream(socket.getOutputStream()))) {
            socket.setTcpNoDelay(true);
            while (true) {
              out.writeObject(queue.take());
              out.reset();
              out.flush();
            }
          }
        });
    return queue;
  }

  private static void inBackground(Loop loop) {
    Thread thread =
        new Thread(
            () -> {
              try {
                loop.run();
              } catch (EOFException | SocketException peerHasExited) {
                // Members never restart here, so there is nobody to reconnect to.
              } catch (IOException | ClassNotFoundException | InterruptedException e) {
                throw new IllegalStateException(e);
              }
            });
    thread.setDaemon(true);
    thread.start();
  }
}
