package io.cutwatch.server.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.cutwatch.os.Daemons;
import io.cutwatch.wire.Address;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/** Passes loopback connections on to one address, until it falls silent like a firewall. */
public final class Relay implements AutoCloseable {
  private final Address target;
  private final ServerSocket listener;
  private final Queue<Closeable> open = new ConcurrentLinkedQueue<>();
  private volatile boolean silent;
  private volatile Duration delay = Duration.ZERO;
  private volatile CompletableFuture<Void> passage = CompletableFuture.completedFuture(null);
  private volatile List<String> triggers = List.of();

  Relay(Address target) {
    this(0, target);
  }

  public Relay(Address listen, Address target) {
    this(listen.port(), target);
  }

  private Relay(int port, Address target) {
    this.target = target;
    try {
      listener = new ServerSocket(port, 0, InetAddress.getByName(Address.LOOPBACK));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    open.add(listener);
    Daemons.start("relay", this::accept);
  }

  Address address() {
    return new Address(Address.LOOPBACK, listener.getLocalPort());
  }

  /** From now on, bytes take so much longer, each way. */
  void delay(Duration extra) {
    delay = extra;
  }

  /** From now on, bytes wait for this. They then arrive even if their sender has hung up. */
  void holdUntil(CompletableFuture<Void> release) {
    passage = release;
  }

  /** From now on, bytes vanish. */
  void silence() {
    silent = true;
  }

  /** From now on, one direction of a connection falls silent when it carries one of these. */
  public void silenceAt(String... words) {
    triggers = List.of(words);
  }

  private boolean hasTrigger(byte[] bytes, int count) {
    return triggers.stream()
        .anyMatch(word -> new String(bytes, 0, count, ISO_8859_1).contains(word));
  }

  private void accept() {
    while (!listener.isClosed()) {
      try {
        Socket caller = listener.accept();
        var callee = new Socket();
        open.add(caller);
        open.add(callee);
        Daemons.start("relay", () -> connect(caller, callee));
      } catch (IOException e) {
        return;
      }
    }
  }

  private void connect(Socket caller, Socket callee) {
    try (caller;
        callee) {
      callee.connect(target.resolve());
      Daemons.start("relay", () -> copy(callee, caller));
      copy(caller, callee);
    } catch (IOException e) {
      return; // The caller sees its connection end.
    }
  }

  private void copy(Socket from, Socket to) {
    byte[] buffer = new byte[8192];
    boolean triggered = false;
    try (to) {
      to.setTcpNoDelay(true);
      for (int count; (count = from.getInputStream().read(buffer)) >= 0; ) {
        triggered |= hasTrigger(buffer, count);
        LockSupport.parkNanos(delay.toNanos());
        passage.join();
        if (!silent && !triggered) {
          to.getOutputStream().write(buffer, 0, count);
        }
      }
    } catch (IOException e) {
      return; // Closing one side ends the other.
    }
  }

  @Override
  public void close() {
    passage.complete(null);
    try {
      for (Closeable socket : open) {
        socket.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
