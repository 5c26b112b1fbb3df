package io.cutwatch.agent.hooks;

import java.net.SocketAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What woven sockets call. A socket is the JDK's file descriptor, or Netty's. What a call returns
 * before a connect or a write is given to the call after it, as {@code entered}.
 */
public abstract class SocketHook {
  /** It is set before anything is woven. */
  @SuppressWarnings("NullAway.Init")
  public static SocketHook instance;

  /** Some signals may go unseen, so every later change of a flag follows a doubt. */
  public abstract void goBlind(Object cause);

  public abstract void beforeListen(Object socket);

  /** The program may be about to bind a UDP socket. */
  public abstract void beforeDatagramBind(@Nullable SocketAddress address);

  /** It takes a socket, a {@code SocketImpl}, or a descriptor's number. */
  public abstract void afterAccept(Object accepted);

  public abstract @Nullable Object beforeConnect(Object socket, SocketAddress remote);

  public abstract void afterConnect(
      Object socket, @Nullable Object entered, boolean isDone, @Nullable Throwable thrown);

  public abstract void afterFinishConnect(
      Object socket, boolean isDone, @Nullable Throwable thrown);

  public abstract @Nullable Object beforeWrite(Object socket, long length);

  /** The parts are at the address of an array of the kernel's {@code iovec}. */
  public abstract @Nullable Object beforeWrite(Object socket, long parts, int count);

  public abstract @Nullable Object beforeWrite(
      Object socket, ByteBuffer[] buffers, int first, int count);

  public abstract void afterWrite(
      @Nullable Object entered, long written, @Nullable Throwable thrown);

  public abstract void beforeUrgentWrite(Object socket);

  /** The end of the stream is -1. Any other count under 1 is no bytes. */
  public abstract void afterRead(Object socket, long read, @Nullable Throwable thrown);

  public abstract void afterAvailable(Object socket, int count);

  public abstract void beforeShutdownOutput(Object socket);

  public abstract void beforeClose(Object socket);
}
