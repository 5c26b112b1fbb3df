package io.cutwatch.agent.hooks;

import java.io.IOException;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** What woven sockets call. A socket is the JDK's file descriptor, or Netty's. */
public abstract class SocketHook {
  /** It is set before anything is woven. */
  @SuppressWarnings("NullAway.Init")
  public static SocketHook instance;

  public abstract void beforeListen(Object socket);

  /** The program may be about to bind a UDP socket. */
  public abstract void beforeDatagramBind(@Nullable SocketAddress address);

  public abstract void beforeConnect(Object socket, SocketAddress remote);

  /** Some reads may go unseen, so every later change of a flag follows a doubt. */
  public abstract void goBlind(Object cause);

  /** The two ends may count differently, so no further connection may have frames. */
  public abstract void forbidFrames();

  /** Of its first byte, whatever its position. */
  public abstract long addressOf(ByteBuffer direct) throws IOException;

  // These return 0 to let the call go ahead. Any other result is that of a call made instead.

  public abstract long beforeRead(Object socket, long address, int length) throws IOException;

  /** The address is that of an array of the kernel's {@code iovec}. */
  public abstract long beforeScatteringRead(Object socket, long address, int count)
      throws IOException;

  public abstract long beforeWrite(Object socket, long address, int length) throws IOException;

  public abstract long beforeGatheringWrite(Object socket, long address, int count)
      throws IOException;

  public abstract long beforeWrite(Object socket, ByteBuffer[] buffers, int first, int count)
      throws IOException;

  /** Returns how many bytes may be sent. */
  public abstract long beforeSendFile(Object socket, long length) throws IOException;

  // These return the call's result.

  public abstract long afterWrite(
      Object socket, long instead, long written, @Nullable Throwable thrown);

  /** The end of the stream is -1. Any other count under 1 is no bytes. */
  public abstract long afterRead(
      Object socket, long instead, long read, @Nullable Throwable thrown);

  public abstract int afterAvailable(Object socket, int inKernel) throws IOException;

  public abstract void beforeShutdownOutput(Object socket);

  public abstract void beforeClose(Object socket);
}
