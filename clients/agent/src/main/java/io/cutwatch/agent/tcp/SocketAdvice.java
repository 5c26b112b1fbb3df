package io.cutwatch.agent.tcp;

import io.cutwatch.agent.hooks.SocketHook;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channel;
import net.bytebuddy.asm.Advice.Argument;
import net.bytebuddy.asm.Advice.FieldValue;
import net.bytebuddy.asm.Advice.OnMethodEnter;
import net.bytebuddy.asm.Advice.OnMethodExit;
import net.bytebuddy.asm.Advice.Return;
import net.bytebuddy.asm.Advice.This;
import net.bytebuddy.asm.Advice.Thrown;

/** The code that is copied into the JDK's sockets, and into Netty's native ones. */
final class SocketAdvice {
  /** A state of {@code NioSocketImpl}. */
  private static final int CONNECTED = 3;

  /** A bit of the state of Netty's descriptor. */
  private static final int CLOSED = 1;

  private SocketAdvice() {}

  interface Read {
    @OnMethodExit(onThrowable = Throwable.class)
    static void exit(@Argument(0) Object socket, @Return long read, @Thrown Throwable thrown) {
      SocketHook.instance.afterRead(socket, read, thrown);
    }
  }

  interface Write {
    @OnMethodEnter
    static void enter(@Argument(0) Object socket, @Argument(2) int length) {
      SocketHook.instance.beforeWrite(socket, length);
    }

    @OnMethodExit(onThrowable = Throwable.class)
    static void exit(@Argument(0) Object socket, @Return long count, @Thrown Throwable thrown) {
      SocketHook.instance.afterWrite(socket, count, thrown);
    }
  }

  interface GatheringWrite {
    @OnMethodEnter
    static void enter(@Argument(0) Object socket, @Argument(1) long at, @Argument(2) int count) {
      SocketHook.instance.beforeGatheringWrite(socket, at, count);
    }
  }

  /** The descriptor may be a file's. Only a socket has an address, and so a named port. */
  interface SendFile {
    @OnMethodEnter
    static void enter(@SocketWeaver.LastArgument Object socket, @Argument(1) int length) {
      SocketHook.instance.beforeWrite(socket, length);
    }

    @OnMethodExit(onThrowable = Throwable.class)
    static void exit(
        @SocketWeaver.LastArgument Object socket, @Return long count, @Thrown Throwable thrown) {
      SocketHook.instance.afterWrite(socket, count, thrown);
    }
  }

  interface Connect {
    @OnMethodEnter
    static void enter(
        @Argument(1) Object socket, @Argument(2) InetAddress host, @Argument(3) int port) {
      SocketHook.instance.beforeConnect(socket, new InetSocketAddress(host, port));
    }
  }

  /** {@code listen} is native, and follows this at once. */
  interface Bind {
    @OnMethodExit
    static void exit(@Argument(1) Object socket, @Argument(3) int port) {
      if (port != 0) {
        SocketHook.instance.beforeListen(socket);
      }
    }
  }

  interface DatagramBind {
    @OnMethodEnter
    static void enter(@Argument(0) SocketAddress address) {
      SocketHook.instance.beforeDatagramBind(address);
    }
  }

  // A closed socket keeps its descriptor's number, which may by now be another's.

  interface SocketShutdown {
    @OnMethodEnter
    static void enter(@FieldValue("fd") Object socket, @FieldValue("state") int state) {
      if (state == CONNECTED) {
        SocketHook.instance.beforeShutdownOutput(socket);
      }
    }
  }

  interface SocketClose {
    @OnMethodEnter
    static void enter(@FieldValue("fd") Object socket, @FieldValue("state") int state) {
      if (state == CONNECTED) {
        SocketHook.instance.beforeClose(socket);
      }
    }
  }

  interface ChannelShutdown {
    @OnMethodEnter
    static void enter(@This Channel channel, @FieldValue("fd") Object socket) {
      if (channel.isOpen()) {
        SocketHook.instance.beforeShutdownOutput(socket);
      }
    }
  }

  /** For methods that the JDK calls only once. */
  interface ChannelClose {
    @OnMethodEnter
    static void enter(@FieldValue("fd") Object socket) {
      SocketHook.instance.beforeClose(socket);
    }
  }

  interface NettyRead {
    @OnMethodExit(onThrowable = Throwable.class)
    static void exit(@This Object socket, @Return long read, @Thrown Throwable thrown) {
      SocketHook.instance.afterRead(socket, read, thrown);
    }
  }

  interface NettyWrite {
    @OnMethodEnter
    static void enter(@This Object socket, @Argument(1) int position, @Argument(2) int limit) {
      SocketHook.instance.beforeWrite(socket, (long) limit - position);
    }

    @OnMethodExit(onThrowable = Throwable.class)
    static void exit(@This Object socket, @Return long count, @Thrown Throwable thrown) {
      SocketHook.instance.afterWrite(socket, count, thrown);
    }
  }

  interface NettyGatheringWrite {
    @OnMethodEnter
    static void enter(@This Object socket, @Argument(0) long at, @Argument(1) int count) {
      SocketHook.instance.beforeGatheringWrite(socket, at, count);
    }
  }

  interface NettyBuffersWrite {
    @OnMethodEnter
    static void enter(
        @This Object socket,
        @Argument(0) ByteBuffer[] buffers,
        @Argument(1) int first,
        @Argument(2) int count) {
      long length = 0;
      for (int i = first; i < first + count; i++) {
        length += buffers[i].remaining();
      }
      SocketHook.instance.beforeWrite(socket, length);
    }
  }

  interface NettySendFile {
    @OnMethodEnter
    static void enter(@This Object socket, @Argument(3) long length) {
      SocketHook.instance.beforeWrite(socket, length);
    }
  }

  interface NettyConnect {
    @OnMethodEnter
    static void enter(@This Object socket, @Argument(0) SocketAddress remote) {
      SocketHook.instance.beforeConnect(socket, remote);
    }
  }

  interface NettyListen {
    @OnMethodEnter
    static void enter(@This Object socket) {
      SocketHook.instance.beforeListen(socket);
    }
  }

  interface NettyShutdown {
    @OnMethodEnter
    static void enter(
        @This Object socket, @Argument(1) boolean output, @FieldValue("state") int state) {
      if (output && (state & CLOSED) == 0) {
        SocketHook.instance.beforeShutdownOutput(socket);
      }
    }
  }

  interface NettyClose {
    @OnMethodEnter
    static void enter(@This Object socket, @FieldValue("state") int state) {
      if ((state & CLOSED) == 0) {
        SocketHook.instance.beforeClose(socket);
      }
    }
  }
}
