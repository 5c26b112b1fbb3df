package io.cutwatch.agent.tcp;

import static java.lang.invoke.MethodType.methodType;

import java.io.FileDescriptor;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.lang.reflect.UndeclaredThrowableException;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads and writes a socket for the program, through the JDK. The calls pass the hooks again. */
final class JdkStream implements FrameReader.Kernel {
  /** The JDK's word for a call that would block. */
  static final int UNAVAILABLE = -2;

  static final int IOVEC_BYTES = 2 * Long.BYTES;
  private static final int MAX_IOVECS = 1024;
  private static final MethodHandle READ;
  private static final MethodHandle WRITEV;
  private static final MethodHandle AVAILABLE;
  private static final MethodHandle ADDRESS;
  private static final MethodHandle BUFFER_AT;

  static {
    try {
      Class<?> type = Class.forName("sun.nio.ch.SocketDispatcher");
      Object dispatcher =
          Descriptors.within(type).findConstructor(type, methodType(void.class)).invoke();
      MethodType call = methodType(int.class, FileDescriptor.class, long.class, int.class);
      READ = Descriptors.within(type).findVirtual(type, "read", call).bindTo(dispatcher);
      WRITEV =
          Descriptors.within(type)
              .findVirtual(type, "writev", call.changeReturnType(long.class))
              .bindTo(dispatcher);
      Class<?> net = Class.forName("sun.nio.ch.Net");
      AVAILABLE =
          Descriptors.within(net)
              .findStatic(net, "available", methodType(int.class, FileDescriptor.class));
      ADDRESS = Descriptors.within(Buffer.class).findGetter(Buffer.class, "address", long.class);
      Class<?> direct = Class.forName("java.nio.DirectByteBuffer");
      Class<?> capacity = Runtime.version().feature() < 21 ? int.class : long.class;
      BUFFER_AT =
          Descriptors.within(direct)
              .findConstructor(direct, methodType(void.class, long.class, capacity))
              .asType(methodType(ByteBuffer.class, long.class, int.class));
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  final FileDescriptor socket;
  private ByteBuffer iovecs = ByteBuffer.allocate(0);

  JdkStream(FileDescriptor socket) {
    this.socket = socket;
  }

  static ByteBuffer bufferAt(long address, int length) throws IOException {
    try {
      return (ByteBuffer) BUFFER_AT.invokeExact(address, length);
    } catch (Throwable e) {
      throw rethrown(e);
    }
  }

  /** An array of the kernel's {@code iovec}: an address and a length for each part. */
  static ByteBuffer iovecsAt(long address, int count) throws IOException {
    return bufferAt(address, count * IOVEC_BYTES).order(ByteOrder.nativeOrder());
  }

  static long lengthOf(ByteBuffer parts) {
    long length = 0;
    for (int at = Long.BYTES; at < parts.limit(); at += IOVEC_BYTES) {
      length += parts.getLong(at);
    }
    return length;
  }

  /** Leaves room for a head among the most parts that the kernel takes at once. */
  static ByteBuffer withRoomForAHead(ByteBuffer parts) {
    return parts.limit(Math.min(parts.limit(), (MAX_IOVECS - 1) * IOVEC_BYTES));
  }

  @Override
  public int read(ByteBuffer into) throws IOException {
    try {
      int count = (int) READ.invokeExact(socket, addressOf(into), into.remaining());
      return count < -1 ? 0 : count;
    } catch (Throwable e) {
      throw rethrown(e);
    }
  }

  @Override
  public int available() throws IOException {
    try {
      return (int) AVAILABLE.invokeExact(socket);
    } catch (Throwable e) {
      throw rethrown(e);
    }
  }

  FrameWriter.Offer offer(long address) {
    return (head, skip, length) -> writev(begin(head, 1).putLong(address + skip).putLong(length));
  }

  FrameWriter.Offer offer(ByteBuffer parts) {
    return (head, skip, length) -> {
      ByteBuffer chosen = begin(head, parts.limit() / IOVEC_BYTES);
      long start = 0;
      for (int at = 0; at < parts.limit(); at += IOVEC_BYTES) {
        long end = start + parts.getLong(at + Long.BYTES);
        long from = Math.max(start, skip);
        long to = Math.min(end, skip + length);
        if (from < to) {
          chosen.putLong(parts.getLong(at) + from - start).putLong(to - from);
        }
        start = end;
      }
      return writev(chosen);
    };
  }

  private ByteBuffer begin(ByteBuffer head, int parts) throws IOException {
    int bytes = (parts + 1) * IOVEC_BYTES;
    if (iovecs.capacity() < bytes) {
      iovecs = ByteBuffer.allocateDirect(2 * bytes).order(ByteOrder.nativeOrder());
    }
    return iovecs.clear().putLong(addressOf(head)).putLong(head.remaining());
  }

  private long writev(ByteBuffer filled) throws IOException {
    try {
      int count = filled.position() / IOVEC_BYTES;
      return Math.max(0, (long) WRITEV.invokeExact(socket, addressOf(filled.rewind()), count));
    } catch (Throwable e) {
      throw rethrown(e);
    }
  }

  static long addressOf(ByteBuffer direct) throws IOException {
    try {
      return (long) ADDRESS.invokeExact((Buffer) direct) + direct.position();
    } catch (Throwable e) {
      throw rethrown(e);
    }
  }

  static IOException rethrown(Throwable e) {
    if (e instanceof Error error) {
      throw error;
    }
    if (e instanceof IOException failure) {
      return failure;
    }
    throw e instanceof RuntimeException unchecked ? unchecked : new UndeclaredThrowableException(e);
  }
}
