package io.cutwatch.agent.tcp;

import io.cutwatch.agent.hooks.SocketHook;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import net.bytebuddy.asm.Advice.AllArguments;
import net.bytebuddy.asm.Advice.Argument;
import net.bytebuddy.asm.Advice.Enter;
import net.bytebuddy.asm.Advice.FieldValue;
import net.bytebuddy.asm.Advice.OnMethodEnter;
import net.bytebuddy.asm.Advice.OnMethodExit;
import net.bytebuddy.asm.Advice.Return;
import net.bytebuddy.asm.Advice.This;
import net.bytebuddy.asm.Advice.Thrown;
import org.jspecify.annotations.Nullable;

/** The code that is copied into the JDK's sockets, and into Netty's native ones. */
final class SocketAdvice {
  private SocketAdvice() {}

  /** The method's argument that is a descriptor of the JDK, or else the object itself. */
  @Retention(RetentionPolicy.RUNTIME)
  @interface Descriptor {}

  interface Read {
    @OnMethodExit(onThrowable = Throwable.class)
    static void exit(@Descriptor Object socket, @Return long count, @Thrown Throwable thrown) {
      SocketHook.instance.afterRead(socket, count, thrown);
    }
  }

  interface Write {
    @OnMethodEnter
    static @Nullable Object enter(@Descriptor Object socket, @Argument(2) int length) {
      return SocketHook.instance.beforeWrite(socket, length);
    }
  }

  interface GatheringWrite {
    @OnMethodEnter
    static @Nullable Object enter(
        @Descriptor Object socket, @Argument(1) long parts, @Argument(2) int count) {
      return SocketHook.instance.beforeWrite(socket, parts, count);
    }
  }

  interface SendFile {
    @OnMethodEnter
    static @Nullable Object enter(@Descriptor Object socket, @Argument(1) int length) {
      return SocketHook.instance.beforeWrite(socket, length);
    }
  }

  interface AfterWrite {
    @OnMethodExit(onThrowable = Throwable.class)
    static void exit(@Enter Object entered, @Return long count, @Thrown Throwable thrown) {
      SocketHook.instance.afterWrite(entered, count, thrown);
    }
  }

  interface UrgentWrite {
    @OnMethodEnter
    static void enter(@FieldValue("fd") Object socket) {
      SocketHook.instance.beforeUrgentWrite(socket);
    }
  }

  interface Available {
    @OnMethodExit
    static void exit(@FieldValue("fd") Object socket, @Return int count) {
      SocketHook.instance.afterAvailable(socket, count);
    }
  }

  interface Connect {
    @OnMethodEnter
    static @Nullable Object enter(
        @Descriptor Object socket, @Argument(2) InetAddress host, @Argument(3) int port) {
      return SocketHook.instance.beforeConnect(socket, new InetSocketAddress(host, port));
    }
  }

  interface AfterConnect {
    @OnMethodExit(onThrowable = Throwable.class)
    static void exit(
        @Descriptor Object socket,
        @Enter Object entered,
        @Return int status,
        @Thrown Throwable thrown) {
      SocketHook.instance.afterConnect(socket, entered, status > 0, thrown);
    }
  }

  interface FinishConnect {
    @OnMethodExit(onThrowable = Throwable.class)
    static void exit(@Descriptor Object socket, @Return boolean isDone, @Thrown Throwable thrown) {
      SocketHook.instance.afterFinishConnect(socket, isDone, thrown);
    }
  }

  interface Connected {
    @OnMethodEnter
    static void enter(@FieldValue("fd") Object socket) {
      SocketHook.instance.afterFinishConnect(socket, true, null);
    }
  }

  interface Accept {
    @OnMethodExit
    static void exit(@Argument(0) Object accepted) {
      SocketHook.instance.afterAccept(accepted);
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

  interface Shutdown {
    @OnMethodEnter
    static void enter(@FieldValue("fd") Object socket) {
      SocketHook.instance.beforeShutdownOutput(socket);
    }
  }

  interface Close {
    @OnMethodEnter
    static void enter(@FieldValue("fd") Object socket) {
      SocketHook.instance.beforeClose(socket);
    }
  }

  interface NettyWrite {
    @OnMethodEnter
    static @Nullable Object enter(
        @Descriptor Object socket, @Argument(1) int from, @Argument(2) int to) {
      return SocketHook.instance.beforeWrite(socket, to - from);
    }
  }

  interface NettyGatheringWrite {
    @OnMethodEnter
    static @Nullable Object enter(
        @Descriptor Object socket, @Argument(0) long parts, @Argument(1) int count) {
      return SocketHook.instance.beforeWrite(socket, parts, count);
    }
  }

  interface NettyBuffersWrite {
    @OnMethodEnter
    static @Nullable Object enter(
        @Descriptor Object socket,
        @Argument(0) ByteBuffer[] buffers,
        @Argument(1) int first,
        @Argument(2) int count) {
      return SocketHook.instance.beforeWrite(socket, buffers, first, count);
    }
  }

  interface NettySendFile {
    @OnMethodEnter
    static @Nullable Object enter(@This Object socket, @Argument(3) long length) {
      return SocketHook.instance.beforeWrite(socket, length);
    }
  }

  /** Such a write takes the place of a connect. */
  interface NettyFastOpen {
    @OnMethodEnter
    static void enter(@AllArguments Object[] arguments) {
      if (Boolean.TRUE.equals(arguments[arguments.length - 1])) {
        SocketHook.instance.goBlind("it uses TCP Fast Open");
      }
    }
  }

  interface NettySplice {
    @OnMethodEnter
    static void enter() {
      SocketHook.instance.goBlind("it uses Netty's spliceTo");
    }
  }

  interface NettyConnect {
    @OnMethodEnter
    static @Nullable Object enter(@This Object socket, @Argument(0) SocketAddress remote) {
      return SocketHook.instance.beforeConnect(socket, remote);
    }
  }

  interface AfterNettyConnect {
    @OnMethodExit(onThrowable = Throwable.class)
    static void exit(
        @Descriptor Object socket,
        @Enter Object entered,
        @Return boolean isDone,
        @Thrown Throwable thrown) {
      SocketHook.instance.afterConnect(socket, entered, isDone, thrown);
    }
  }

  interface NettyAccept {
    @OnMethodExit
    static void exit(@Return int number) {
      if (number >= 0) {
        SocketHook.instance.afterAccept(number);
      }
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
    static void enter(@This Object socket, @Argument(1) boolean output) {
      if (output) {
        SocketHook.instance.beforeShutdownOutput(socket);
      }
    }
  }

  interface NettyClose {
    @OnMethodEnter
    static void enter(@This Object socket) {
      SocketHook.instance.beforeClose(socket);
    }
  }
}
