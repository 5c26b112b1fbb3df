package io.cutwatch.agent.tcp;

import static java.lang.invoke.MethodType.methodType;

import java.io.FileDescriptor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Asks the JDK or Netty about a socket. The packages that it reaches into must be open. */
final class Descriptors {
  private static final MethodHandle NUMBER;
  private static final MethodHandle LOCAL_ADDRESS;
  private static final MethodHandle REMOTE_ADDRESS;
  private static final MethodHandle SET_NUMBER;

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
      NUMBER = within(FileDescriptor.class).findGetter(FileDescriptor.class, "fd", int.class);
      Class<?> net = Class.forName("sun.nio.ch.Net");
      var address = methodType(InetSocketAddress.class, FileDescriptor.class);
      LOCAL_ADDRESS = within(net).findStatic(net, "localAddress", address);
      REMOTE_ADDRESS = within(net).findStatic(net, "remoteAddress", address);
      SET_NUMBER = within(FileDescriptor.class).findSetter(FileDescriptor.class, "fd", int.class);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private Descriptors() {}

  static Lookup within(Class<?> type) throws IllegalAccessException {
    return MethodHandles.privateLookupIn(type, MethodHandles.lookup());
  }

  /** It is negative once the JDK has closed the socket. */
  static int number(Object socket) {
    try {
      return socket instanceof FileDescriptor descriptor
          ? (int) NUMBER.invokeExact(descriptor)
          : (int) NETTYS_NUMBER.get(socket.getClass()).invokeExact(socket);
    } catch (Throwable e) {
      throw new UncheckedIOException(JdkStream.rethrown(e));
    }
  }

  static @Nullable InetSocketAddress local(Object socket) throws Throwable {
    return address(socket, LOCAL_ADDRESS, "localAddress");
  }

  /** Null if it is not connected, as after a reset. */
  static @Nullable InetSocketAddress remote(Object socket) throws Throwable {
    return address(socket, REMOTE_ADDRESS, "remoteAddress");
  }

  private static @Nullable InetSocketAddress address(
      Object socket, MethodHandle ofJdk, String ofNetty) throws Throwable {
    try {
      return socket instanceof FileDescriptor descriptor
          ? (InetSocketAddress) ofJdk.invokeExact(descriptor)
          : (InetSocketAddress) socket.getClass().getMethod(ofNetty).invoke(socket);
    } catch (IOException | NoSuchMethodException noAddress) {
      return null;
    }
  }

  /** Netty's sockets are read and written through a descriptor of the JDK's with their number. */
  static FileDescriptor ofJdk(Object socket) throws Throwable {
    if (socket instanceof FileDescriptor descriptor) {
      return descriptor;
    }
    var twin = new FileDescriptor();
    SET_NUMBER.invokeExact(twin, number(socket));
    return twin;
  }
}
