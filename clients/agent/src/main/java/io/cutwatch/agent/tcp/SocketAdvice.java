package io.cutwatch.agent.tcp;

import io.cutwatch.agent.hooks.SocketHook;
import java.io.IOException;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channel;
import net.bytebuddy.asm.Advice.Argument;
import net.bytebuddy.asm.Advice.Enter;
import net.bytebuddy.asm.Advice.FieldValue;
import net.bytebuddy.asm.Advice.OnMethodEnter;
import net.bytebuddy.asm.Advice.OnMethodExit;
import net.bytebuddy.asm.Advice.OnNonDefaultValue;
import net.bytebuddy.asm.Advice.Return;
import net.bytebuddy.asm.Advice.This;
import net.bytebuddy.asm.Advice.Thrown;

/** The code that is copied into the JDK's sockets, and into Netty's native ones. */
@SuppressWarnings("UnusedVariable") // An assignment to a parameter changes the woven method's.
final class SocketAdvice {
  /** A state of {@code NioSocketImpl}. */
  private static final int CONNECTED = 3;

  /** A bit of the state of Netty's descriptor. */
  private static final int CLOSED = 1;

  private SocketAdvice() {}

  /** The method's argument that is a descriptor of the JDK, or else the object itself. */
  @Retention(RetentionPolicy.RUNTIME)
  @interface Descriptor {}

  interface Read {
    @OnMethodEnter(skipOn = OnNonDefaultValue.class)
    static long enter(@Descriptor Object socket, @Argument(1) long at, @Argument(2) int count)
        throws IOException {
      return SocketHook.instance.beforeRead(socket, at, count);
    }
  }

  interface ScatteringRead {
    @OnMethodEnter(skipOn = OnNonDefaultValue.class)
    static long enter(@Descriptor Object socket, @Argument(1) long at, @Argument(2) int count)
        throws IOException {
      return SocketHook.instance.beforeScatteringRead(socket, at, count);
    }
  }

  interface Write {
    @OnMethodEnter(skipOn = OnNonDefaultValue.class)
    static long enter(@Descriptor Object socket, @Argument(1) long at, @Argument(2) int count)
        throws IOException {
      return SocketHook.instance.beforeWrite(socket, at, count);
    }
  }

  interface GatheringWrite {
    @OnMethodEnter(skipOn = OnNonDefaultValue.class)
    static long enter(@Descriptor Object socket, @Argument(1) long at, @Argument(2) int count)
        throws IOException {
      return SocketHook.instance.beforeGatheringWrite(socket, at, count);
    }
  }

  interface AfterRead {
    @OnMethodExit(onThrowable = Throwable.class)
    static void exit(
        @Descriptor Object socket,
        @Enter long instead,
        @Return(readOnly = false) int count,
        @Thrown Throwable thrown) {
      count = (int) SocketHook.instance.afterRead(socket, instead, count, thrown);
    }
  }

  interface AfterLongRead {
    @OnMethodExit(onThrowable = Throwable.class)
    static void exit(
        @Descriptor Object socket,
        @Enter long instead,
        @Return(readOnly = false) long count,
        @Thrown Throwable thrown) {
      count = SocketHook.instance.afterRead(socket, instead, count, thrown);
    }
  }

  interface AfterWrite {
    @OnMethodExit(onThrowable = Throwable.class)
    static void exit(
        @Descriptor Object socket,
        @Enter long instead,
        @Return(readOnly = false) int count,
        @Thrown Throwable thrown) {
      count = (int) SocketHook.instance.afterWrite(socket, instead, count, thrown);
    }
  }

  interface AfterLongWrite {
    @OnMethodExit(onThrowable = Throwable.class)
    static void exit(
        @Descriptor Object socket,
        @Enter long instead,
        @Return(readOnly = false) long count,
        @Thrown Throwable thrown) {
      count = SocketHook.instance.afterWrite(socket, instead, count, thrown);
    }
  }

  /** The descriptor may be a file's. Only a socket has an address, and so a named port. */
  interface SendFile {
    @OnMethodEnter
    static long enter(@Descriptor Object socket, @Argument(value = 1, readOnly = false) int length)
        throws IOException {
      length = (int) SocketHook.instance.beforeSendFile(socket, length);
      return 0;
    }
  }

  interface Available {
    @OnMethodExit
    static void exit(@FieldValue("fd") Object socket, @Return(readOnly = false) int count)
        throws IOException {
      count = SocketHook.instance.afterAvailable(socket, count);
    }
  }

  /** Urgent bytes then come in the stream, and their writer does not count them. */
  interface UrgentInline {
    @OnMethodEnter
    static void enter(@Argument(0) boolean isOn) {
      if (isOn) {
        SocketHook.instance.forbidFrames();
      }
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
    @OnMethodEnter(skipOn = OnNonDefaultValue.class)
    static long enter(
        @Descriptor Object socket, @Argument(0) long at, @Argument(1) int from, @Argument(2) int to)
        throws IOException {
      return SocketHook.instance.beforeRead(socket, at + from, to - from);
    }
  }

  interface NettyBufferRead {
    @OnMethodEnter(skipOn = OnNonDefaultValue.class)
    static long enter(
        @Descriptor Object socket,
        @Argument(0) ByteBuffer buffer,
        @Argument(1) int from,
        @Argument(2) int to)
        throws IOException {
      return SocketHook.instance.beforeRead(
          socket, SocketHook.instance.addressOf(buffer) + from, to - from);
    }
  }

  interface NettyWrite {
    @OnMethodEnter(skipOn = OnNonDefaultValue.class)
    static long enter(
        @Descriptor Object socket, @Argument(0) long at, @Argument(1) int from, @Argument(2) int to)
        throws IOException {
      return SocketHook.instance.beforeWrite(socket, at + from, to - from);
    }
  }

  interface NettyBufferWrite {
    @OnMethodEnter(skipOn = OnNonDefaultValue.class)
    static long enter(
        @Descriptor Object socket,
        @Argument(0) ByteBuffer buffer,
        @Argument(1) int from,
        @Argument(2) int to)
        throws IOException {
      return SocketHook.instance.beforeWrite(
          socket, SocketHook.instance.addressOf(buffer) + from, to - from);
    }
  }

  interface NettyGatheringWrite {
    @OnMethodEnter(skipOn = OnNonDefaultValue.class)
    static long enter(@Descriptor Object socket, @Argument(0) long at, @Argument(1) int count)
        throws IOException {
      return SocketHook.instance.beforeGatheringWrite(socket, at, count);
    }
  }

  interface NettyBuffersWrite {
    @OnMethodEnter(skipOn = OnNonDefaultValue.class)
    static long enter(
        @Descriptor Object socket,
        @Argument(0) ByteBuffer[] buffers,
        @Argument(1) int first,
        @Argument(2) int count)
        throws IOException {
      return SocketHook.instance.beforeWrite(socket, buffers, first, count);
    }
  }

  interface NettySendFile {
    @OnMethodEnter
    static long enter(@This Object socket, @Argument(value = 3, readOnly = false) long length)
        throws IOException {
      length = SocketHook.instance.beforeSendFile(socket, length);
      return 0;
    }
  }

  /** Bytes that go with the handshake are not counted. */
  interface NettyFastOpen {
    @OnMethodEnter
    static void enter(@Argument(5) boolean isFastOpen) {
      if (isFastOpen) {
        SocketHook.instance.forbidFrames();
      }
    }
  }

  interface NettyGatheringFastOpen {
    @OnMethodEnter
    static void enter(@Argument(4) boolean isFastOpen) {
      if (isFastOpen) {
        SocketHook.instance.forbidFrames();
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
