package io.cutwatch.grpc;

import io.grpc.ServerCall;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The most bytes that a server takes in a request, which it tells as it agrees to envelopes. Only
 * gRPC's private deframer knows it. The tests check the names against the oldest and newest gRPC.
 */
final class ServersLimit {
  private ServersLimit() {}

  /** Empty if the transport, or an interceptor's wrapper, does not show it. */
  static byte[] of(ServerCall<?, ?> call) {
    try {
      Object inner = call;
      while (!inner.getClass().getSimpleName().equals("ServerCallImpl")) {
        inner = member(inner, "delegate");
      }
      Object deframer = member(member(member(inner, "stream"), "transportState"), "rawDeframer");
      int limit = (Integer) member(deframer, "maxInboundMessageSize");
      return ByteBuffer.allocate(Integer.BYTES).putInt(limit).array();
    } catch (ReflectiveOperationException | RuntimeException hidden) {
      return new byte[0];
    }
  }

  static @Nullable Integer toldIn(Notice answer) {
    byte[] told = answer.stamp();
    return told.length == Integer.BYTES ? ByteBuffer.wrap(told).getInt() : null;
  }

  private static Object member(Object owner, String name) throws ReflectiveOperationException {
    for (Class<?> type = owner.getClass(); type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (field.getName().equals(name) && field.trySetAccessible()) {
          return field.get(owner);
        }
      }
      for (Method getter : type.getDeclaredMethods()) {
        if (getter.getName().equals(name) && getter.trySetAccessible()) {
          return getter.invoke(owner);
        }
      }
    }
    throw new NoSuchFieldException(name);
  }
}
