package io.cutwatch.agent.tcp;

import io.cutwatch.agent.hooks.SocketHook;
import io.cutwatch.agent.tcp.SocketTable.Slot;
import io.cutwatch.agent.weaving.Console;
import java.io.FileDescriptor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes every socket's calls to its connection. Only the kernel's errors reach the program. */
final class Sockets extends SocketHook {
  private final BitSet ports;
  private final Connection.Shared shared;
  private final Mailboxes mailboxes;
  private final SocketTable table;
  private volatile boolean isBlind;

  Sockets(BitSet ports, Connection.Shared shared) {
    this.ports = ports;
    this.shared = shared;
    mailboxes = new Mailboxes(shared.probe().runId());
    table = new SocketTable(ports, shared, mailboxes);
  }

  @Override
  public void goBlind(Object cause) {
    forbidFrames();
    shared.probe().acceptLostFromNowOn();
    if (!isBlind) {
      isBlind = true;
      Console.warn("some TCP cannot be followed, so this process has doubts: " + cause);
    }
  }

  @Override
  public void beforeListen(Object socket) {
    try {
      InetSocketAddress local = Descriptors.local(socket);
      if (local != null && ports.get(local.getPort())) {
        mailboxes.serve(local);
      }
    } catch (Throwable e) {
      goBlind(e);
    }
  }

  @Override
  public void beforeDatagramBind(@Nullable SocketAddress address) {
    if (address instanceof InetSocketAddress wanted && !wanted.isUnresolved()) {
      mailboxes.giveWay(wanted);
    }
  }

  @Override
  public void beforeConnect(Object socket, SocketAddress remote) {
    try {
      table.beforeConnect(socket, remote);
    } catch (Throwable e) {
      goBlind(e);
    }
  }

  @Override
  public void forbidFrames() {
    shared.mayFrame().set(false);
  }

  @Override
  public long addressOf(ByteBuffer direct) throws IOException {
    return direct.isDirect() ? JdkStream.addressOf(direct) - direct.position() : 0;
  }

  @Override
  public long beforeWrite(Object socket, long address, int length) throws IOException {
    Connection framed = framedForWriting(socket, length, true);
    return framed == null
        ? 0
        : result(framed.out.writeFrames(framed.stream.offer(address), length));
  }

  @Override
  public long beforeGatheringWrite(Object socket, long address, int count) throws IOException {
    Connection connection = table.known(socket);
    if (connection != null && connection.out.isWritingFrames()) {
      return 0;
    }
    ByteBuffer parts = JdkStream.iovecsAt(address, count);
    Connection framed = framedForWriting(socket, JdkStream.lengthOf(parts), true);
    if (framed == null) {
      return 0;
    }
    long length = JdkStream.lengthOf(JdkStream.withRoomForAHead(parts));
    return result(framed.out.writeFrames(framed.stream.offer(parts), length));
  }

  @Override
  public long beforeWrite(Object socket, ByteBuffer[] buffers, int first, int count)
      throws IOException {
    List<ByteBuffer> parts =
        Arrays.stream(buffers, first, first + count).filter(ByteBuffer::hasRemaining).toList();
    Connection framed =
        framedForWriting(socket, parts.stream().mapToLong(ByteBuffer::remaining).sum(), true);
    if (framed == null) {
      return 0;
    }
    ByteBuffer part = parts.get(0); // Netty writes the others next.
    return result(
        framed.out.writeFrames(framed.stream.offer(JdkStream.addressOf(part)), part.remaining()));
  }

  @Override
  public long beforeSendFile(Object socket, long length) throws IOException {
    long most = Math.min(length, Integer.MAX_VALUE);
    Connection framed = framedForWriting(socket, length, false);
    return framed == null ? length : framed.out.openFrame(most);
  }

  /** Null if the program's own call can go ahead, and any notice for it has been sent. */
  private @Nullable Connection framedForWriting(Object socket, long length, boolean canBeDivided) {
    try {
      Connection connection = length > 0 ? table.connectionOf(socket) : null;
      return connection != null && connection.out.beforeWrite(length, canBeDivided)
          ? connection
          : null;
    } catch (Throwable e) {
      Connection connection = table.known(socket);
      goBlind(e);
      return connection != null && connection.out.hasFrames() ? connection : null;
    }
  }

  private static long result(long count) {
    return count == 0 ? JdkStream.UNAVAILABLE : count;
  }

  /** Netty's word for a call that would block is 0. */
  private static long resultFor(Object socket, long result) {
    return result == JdkStream.UNAVAILABLE && !(socket instanceof FileDescriptor) ? 0 : result;
  }

  @Override
  public long afterWrite(Object socket, long instead, long written, @Nullable Throwable thrown) {
    if (instead != 0) {
      return resultFor(socket, instead);
    }
    Connection connection = table.known(socket);
    if (thrown != null) {
      hear(socket, 0, thrown); // A write fails because of what the peer has done.
    } else if (connection != null && written > 0) {
      connection.out.wrote(written);
    }
    return written;
  }

  @Override
  public long beforeRead(Object socket, long address, int length) throws IOException {
    Connection connection = table.known(socket);
    return connection == null || length == 0 || !connection.in.takesOver()
        ? 0
        : result(connection.in.read(JdkStream.bufferAt(address, length), true));
  }

  @Override
  public long beforeScatteringRead(Object socket, long address, int count) throws IOException {
    Connection connection = table.known(socket);
    if (connection == null || !connection.in.takesOver()) {
      return 0;
    }
    ByteBuffer parts = JdkStream.iovecsAt(address, count);
    long total = 0;
    while (parts.hasRemaining()) {
      ByteBuffer into = JdkStream.bufferAt(parts.getLong(), (int) parts.getLong());
      total += connection.in.read(into, total == 0);
      if (into.hasRemaining()) {
        break;
      }
    }
    return result(total);
  }

  @Override
  public long afterRead(Object socket, long instead, long read, @Nullable Throwable thrown) {
    if (instead != 0) {
      return resultFor(socket, instead);
    }
    if (read > 0 || read == -1 || thrown != null) {
      hear(socket, read, thrown);
    }
    return read;
  }

  private void hear(Object socket, long read, @Nullable Throwable thrown) {
    try {
      Slot slot = table.named(socket, /* introduce= */ true);
      if (slot == null || (slot.isClosed && read <= 0)) {
        return; // The program's own close has ended the read.
      }
      Connection connection = slot.connection;
      if (connection == null) {
        shared.probe().acceptLost();
      } else if (thrown != null) {
        connection.in.failed();
      } else if (read > 0) {
        connection.in.afterRead((int) read);
      } else {
        connection.in.readEnd();
      }
    } catch (Throwable e) {
      goBlind(e);
    }
  }

  @Override
  public int afterAvailable(Object socket, int inKernel) throws IOException {
    Connection connection = table.known(socket);
    return connection == null ? inKernel : connection.in.available(inKernel);
  }

  @Override
  public void beforeShutdownOutput(Object socket) {
    try {
      Connection connection = table.connectionOf(socket);
      if (connection != null) {
        connection.out.announce(Notice.Kind.SHUTDOWN, 0);
      }
    } catch (Throwable e) {
      goBlind(e);
    }
  }

  @Override
  public void beforeClose(Object socket) {
    try {
      Slot slot = table.named(socket, /* introduce= */ false);
      if (slot != null) {
        slot.isClosed = true;
        if (slot.connection != null) {
          slot.connection.beforeClose();
        }
      }
    } catch (Throwable e) {
      goBlind(e);
    }
  }
}
