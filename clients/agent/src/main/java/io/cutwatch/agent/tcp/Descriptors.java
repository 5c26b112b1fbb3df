package io.cutwatch.agent.tcp;

import static java.lang.invoke.MethodType.methodType;

import java.io.FileDescriptor;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.net.InetSocketAddress;
import java.net.SocketImpl;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.DatagramChannel;
import org.jspecify.annotations.Nullable;

/**
 * Asks about a socket, which is the JDK's file descriptor or Netty's. The packages that it reaches
 * into must be open.
 */
final class Descriptors {
  // Linux's numbers.
  private static final int POLLIN = 1;
  private static final int SOL_SOCKET = 1;
  private static final int SO_PROTOCOL = 38;
  private static final int IPPROTO_TCP = 6;
  private static final int IOVEC_BYTES = 2 * Long.BYTES;

  private static final MethodHandle NUMBER;
  private static final MethodHandle SET_NUMBER;
  private static final MethodHandle OF_IMPL;
  private static final MethodHandle OF_CHANNEL;
  private static final MethodHandle LOCAL_ADDRESS;
  private static final MethodHandle REMOTE_ADDRESS;
  private static final MethodHandle OPTION;
  private static final MethodHandle POLL;
  private static final MethodHandle BUFFER_AT;

  private static final ClassValue<MethodHandle> NETTYS_NUMBER =
      new ClassValue<>() {
        @Override
        protected MethodHandle computeValue(Class<?> type) {
          try {
            return MethodHandles.publicLookup()
                .unreflect(type.getMethod("intValue"))
                .asType(methodType(int.class, Object.class));
          } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
          }
        }
      };

  static {
    try {
      Class<?> fd = FileDescriptor.class;
      NUMBER = within(fd).findGetter(fd, "fd", int.class);
      SET_NUMBER = within(fd).findSetter(fd, "fd", int.class);
      OF_IMPL = within(SocketImpl.class).findGetter(SocketImpl.class, "fd", fd);
      Class<?> channel = Class.forName("sun.nio.ch.DatagramChannelImpl");
      OF_CHANNEL = within(channel).findGetter(channel, "fd", fd);
      Class<?> net = Class.forName("sun.nio.ch.Net");
      var address = methodType(InetSocketAddress.class, fd);
      LOCAL_ADDRESS = within(net).findStatic(net, "localAddress", address);
      REMOTE_ADDRESS = within(net).findStatic(net, "remoteAddress", address);
      var option = methodType(int.class, fd, boolean.class, int.class, int.class);
      OPTION = within(net).findStatic(net, "getIntOption0", option);
      POLL = within(net).findStatic(net, "pollNow", methodType(int.class, fd, int.class));
      Class<?> direct = Class.forName("java.nio.DirectByteBuffer");
      Class<?> capacity = Runtime.version().feature() < 21 ? int.class : long.class;
      BUFFER_AT =
          within(direct)
              .findConstructor(direct, methodType(void.class, long.class, capacity))
              .asType(methodType(ByteBuffer.class, long.class, int.class));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private Descriptors() {}

  private static Lookup within(Class<?> type) throws IllegalAccessException {
    return MethodHandles.privateLookupIn(type, MethodHandles.lookup());
  }

  /** It is negative once the JDK has closed the socket. */
  static int number(Object socket) throws Throwable {
    return socket instanceof FileDescriptor descriptor
        ? (int) NUMBER.invokeExact(descriptor)
        : (int) NETTYS_NUMBER.get(socket.getClass()).invokeExact(socket);
  }

  static FileDescriptor ofJdk(SocketImpl socket) throws Throwable {
    return (FileDescriptor) OF_IMPL.invokeExact(socket);
  }

  static FileDescriptor ofJdk(DatagramChannel channel) throws IOException {
    try {
      return (FileDescriptor) OF_CHANNEL.invoke(channel);
    } catch (Throwable e) {
      throw new IOException(e);
    }
  }

  private static FileDescriptor withNumber(int number) throws Throwable {
    var twin = new FileDescriptor();
    SET_NUMBER.invokeExact(twin, number);
    return twin;
  }

  static @Nullable InetSocketAddress local(int number) throws Throwable {
    return address(number, LOCAL_ADDRESS);
  }

  /** Null if it is not connected, as after a reset. */
  static @Nullable InetSocketAddress remote(int number) throws Throwable {
    return address(number, REMOTE_ADDRESS);
  }

  private static @Nullable InetSocketAddress address(int number, MethodHandle getter)
      throws Throwable {
    try {
      return (InetSocketAddress) getter.invokeExact(withNumber(number));
    } catch (IOException noAddress) {
      return null;
    }
  }

  static boolean isTcp(int number) throws Throwable {
    try {
      return (int) OPTION.invokeExact(withNumber(number), false, SOL_SOCKET, SO_PROTOCOL)
          == IPPROTO_TCP;
    } catch (IOException closed) {
      return false;
    }
  }

  static boolean isReadable(FileDescriptor socket) {
    try {
      return (int) POLL.invokeExact(socket, POLLIN) != 0;
    } catch (Throwable e) {
      return true; // A read will tell.
    }
  }

  /** Of an array of the kernel's {@code iovec}, which has an address and a length for each part. */
  static long lengthOfParts(long address, int count) throws Throwable {
    var parts = (ByteBuffer) BUFFER_AT.invokeExact(address, count * IOVEC_BYTES);
    parts.order(ByteOrder.nativeOrder());
    long length = 0;
    for (int at = Long.BYTES; at < parts.limit(); at += IOVEC_BYTES) {
      length += parts.getLong(at);
    }
    return length;
  }
}
