package io.cutwatch.server.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.model.BadInputException;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes calls on the caller's thread, each on a connection of its own, and keeps a few connections
 * for later calls. It has no back-off: callers pace themselves, and a node that returns is reached
 * at once. Thread-safe.
 */
public final class Dialer implements AutoCloseable {
  private static final int KEPT_PER_ADDRESS = 8;

  /** Well before the other end gives up on it. */
  private static final long KEPT_NANOS = Acceptor.IDLE.toNanos() / 2;

  private final @Nullable Credential credential;
  private final Map<Address, Deque<Connection>> idle = new HashMap<>();
  private final Set<Connection> busy = new HashSet<>();
  private boolean closed;

  public Dialer(@Nullable Credential credential) {
    this.credential = credential;
  }

  /**
   * Returns the answer's body. The request may arrive twice.
   *
   * @param silence how long the other end may do nothing, before a {@link SocketTimeoutException}
   */
  public byte[] call(Address address, Frame request, Duration silence) throws IOException {
    Frame answer = exchange(address, request, silence);
    if (answer.kind() != Frame.Kind.ANSWER) {
      throw new IOException(address + ": " + new String(answer.body(), UTF_8));
    }
    return answer.body();
  }

  private Frame exchange(Address address, Frame request, Duration silence) throws IOException {
    Connection kept = takeKept(address);
    if (kept != null) {
      try {
        return use(address, kept, request, silence);
      } catch (SocketTimeoutException e) {
        throw e;
      } catch (IOException e) {
        // The node may have restarted since the connection's last call.
        if (Thread.currentThread().isInterrupted()) {
          throw e;
        }
      }
    }
    return use(address, open(address), request, silence);
  }

  private Frame use(Address address, Connection connection, Frame request, Duration silence)
      throws IOException {
    try {
      Frame answer = connection.call(request, silence);
      keep(address, connection);
      return answer;
    } catch (IOException | RuntimeException e) {
      discard(address, connection);
      throw e;
    }
  }

  private synchronized @Nullable Connection takeKept(Address address) {
    Deque<Connection> kept = idle.computeIfAbsent(address, unused -> new ArrayDeque<>());
    while (!kept.isEmpty() && kept.getLast().idleNanos() > KEPT_NANOS) {
      kept.removeLast().close();
    }
    Connection latest = kept.pollFirst();
    if (latest != null) {
      busy.add(latest);
    }
    return latest;
  }

  private Connection open(Address address) throws IOException {
    try {
      Credential.requireBeyondLoopback(address, credential);
    } catch (BadInputException e) {
      throw new IOException(e.getMessage(), e);
    }
    synchronized (this) {
      if (closed) {
        throw new IOException("the ledger is closed");
      }
      var connection = new Connection(address, credential);
      busy.add(connection);
      return connection;
    }
  }

  private synchronized void keep(Address address, Connection connection) {
    busy.remove(connection);
    Deque<Connection> kept = idle.computeIfAbsent(address, unused -> new ArrayDeque<>());
    if (closed || kept.size() == KEPT_PER_ADDRESS) {
      connection.close();
    } else {
      kept.addFirst(connection);
    }
  }

  /** What broke one connection has probably broken the others, and each would cost a timeout. */
  private synchronized void discard(Address address, Connection connection) {
    busy.remove(connection);
    connection.close();
    Deque<Connection> kept = idle.remove(address);
    if (kept != null) {
      kept.forEach(Connection::close);
    }
  }

  /** Calls that are under way fail. */
  @Override
  public synchronized void close() {
    closed = true;
    busy.forEach(Connection::close);
    idle.values().forEach(kept -> kept.forEach(Connection::close));
    idle.clear();
  }
}
