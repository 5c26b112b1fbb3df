package io.cutwatch.agent.tcp;

import io.cutwatch.agent.hooks.SocketHook;
import io.cutwatch.agent.notices.Connection;
import io.cutwatch.agent.notices.Network;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.SocketImpl;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes every socket's calls to its connection. It changes none, and throws nothing. */
final class Sockets extends SocketHook {
  private static final long CATCH_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final BitSet ports;
  private final Network network;
  private final SocketTable table = new SocketTable();
  private final AtomicBoolean hasThread = new AtomicBoolean();

  private interface Work {
    void run() throws Throwable;
  }

  Sockets(BitSet ports, Network network) {
    this.ports = ports;
    this.network = network;
  }

  @Override
  public void goBlind(Object cause) {
    network.goBlind(cause);
  }

  private void guard(Work work) {
    try {
      work.run();
    } catch (Throwable e) {
      goBlind(e);
    }
  }

  private void tell(Object socket, Consumer<Connection> what) {
    guard(
        () -> {
          Connection connection = table.get(socket);
          if (connection != null) {
            what.accept(connection);
          }
        });
  }

  private boolean isNamed(int number, InetSocketAddress server) throws Throwable {
    if (server.isUnresolved() || !ports.get(server.getPort()) || !Descriptors.isTcp(number)) {
      return false;
    }
    if (!hasThread.get() && !hasThread.getAndSet(true)) {
      var thread = new Thread(null, this::catchUpForEver, "cutwatch-agent", 0, false);
      thread.setContextClassLoader(null);
      thread.setDaemon(true);
      thread.start();
    }
    return true;
  }

  private void catchUpForEver() {
    while (!Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(CATCH_UP_NANOS);
      guard(network::catchUp);
    }
  }

  @Override
  public void beforeListen(Object socket) {
    guard(
        () -> {
          int number = Descriptors.number(socket);
          InetSocketAddress local = Descriptors.local(number);
          if (local != null && isNamed(number, local)) {
            network.beforeListen(local);
          }
        });
  }

  @Override
  public void beforeDatagramBind(@Nullable SocketAddress address) {
    if (address instanceof InetSocketAddress wanted && !wanted.isUnresolved()) {
      guard(() -> network.beforeDatagramBind(wanted));
    }
  }

  @Override
  public void afterAccept(Object accepted) {
    guard(
        () -> {
          Object socket = accepted instanceof SocketImpl impl ? Descriptors.ofJdk(impl) : accepted;
          int number = socket instanceof Integer given ? given : Descriptors.number(socket);
          InetSocketAddress local = Descriptors.local(number);
          if (local != null && isNamed(number, local)) {
            Connection connection = network.accepted(local, Descriptors.remote(number));
            table.put(number, socket instanceof Integer ? null : socket, connection);
          }
        });
  }

  @Override
  public @Nullable Object beforeConnect(Object socket, SocketAddress remote) {
    try {
      return remote instanceof InetSocketAddress server
              && isNamed(Descriptors.number(socket), server)
          ? network.beforeConnect(server)
          : null;
    } catch (Throwable e) {
      goBlind(e);
      return null;
    }
  }

  @Override
  public void afterConnect(
      Object socket, @Nullable Object entered, boolean isDone, @Nullable Throwable thrown) {
    if (entered instanceof Network.Dial dial) {
      guard(
          () -> {
            int number = Descriptors.number(socket);
            InetSocketAddress local = thrown == null ? Descriptors.local(number) : null;
            if (local == null) {
              network.refused(dial);
            } else {
              table.put(number, socket, network.connecting(dial, local));
              afterFinishConnect(socket, isDone, null);
            }
          });
    }
  }

  @Override
  public void afterFinishConnect(Object socket, boolean isDone, @Nullable Throwable thrown) {
    if (isDone || thrown != null) {
      tell(socket, thrown == null ? Connection::connected : Connection::failed);
    }
  }

  @Override
  public @Nullable Object beforeWrite(Object socket, long length) {
    try {
      Connection connection = table.get(socket);
      if (connection != null) {
        connection.beforeWrite(length);
      }
      return connection;
    } catch (Throwable e) {
      goBlind(e);
      return null;
    }
  }

  @Override
  public @Nullable Object beforeWrite(Object socket, long parts, int count) {
    try {
      return table.get(socket) == null
          ? null
          : beforeWrite(socket, Descriptors.lengthOfParts(parts, count));
    } catch (Throwable e) {
      goBlind(e);
      return null;
    }
  }

  @Override
  public @Nullable Object beforeWrite(Object socket, ByteBuffer[] buffers, int first, int count) {
    long length = 0;
    for (int i = first; i < first + count; i++) {
      length += buffers[i].remaining();
    }
    return beforeWrite(socket, length);
  }

  @Override
  public void afterWrite(@Nullable Object entered, long written, @Nullable Throwable thrown) {
    if (entered instanceof Connection connection) {
      if (thrown != null) {
        guard(connection::failed);
      } else if (written > 0) {
        connection.wrote(written);
      }
    }
  }

  @Override
  public void beforeUrgentWrite(Object socket) {
    tell(socket, Connection::beforeUrgentWrite);
  }

  @Override
  public void afterRead(Object socket, long read, @Nullable Throwable thrown) {
    if (thrown != null || read == -1) {
      tell(socket, thrown == null ? Connection::readEnd : Connection::failed);
    } else if (read > 0) {
      try {
        Connection connection = table.get(socket);
        if (connection != null) {
          connection.read(read);
        }
      } catch (Throwable e) {
        goBlind(e);
      }
    }
  }

  @Override
  public void afterAvailable(Object socket, int count) {
    tell(socket, connection -> connection.sawWaiting(count));
  }

  @Override
  public void beforeShutdownOutput(Object socket) {
    tell(socket, Connection::beforeShutdown);
  }

  @Override
  public void beforeClose(Object socket) {
    tell(socket, Connection::beforeClose);
  }
}
