package io.cutwatch.agent.hooks;

import java.net.SocketAddress;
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

  public abstract void beforeWrite(Object socket, long length);

  /** The address is that of an array of the kernel's {@code iovec}. */
  public abstract void beforeGatheringWrite(Object socket, long address, int count);

  public abstract void afterWrite(Object socket, long written, @Nullable Throwable thrown);

  /** The end of the stream is -1. Any other count under 1 is no bytes. */
  public abstract void afterRead(Object socket, long read, @Nullable Throwable thrown);

  public abstract void beforeShutdownOutput(Object socket);

  public abstract void beforeClose(Object socket);
}
