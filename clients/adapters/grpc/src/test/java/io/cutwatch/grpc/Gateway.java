package io.cutwatch.grpc;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicInteger;

/** Beneath the adapter, it stands for a proxy with a limit that neither end knows of. */
final class Gateway implements ClientInterceptor {
  final AtomicInteger calls = new AtomicInteger();
  final AtomicInteger refusals = new AtomicInteger();
  private final int limit;

  Gateway(int limit) {
    this.limit = limit;
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    calls.incrementAndGet();
    return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
      private boolean refused;

      @Override
      public void sendMessage(Q message) {
        if (!refused && sizeOf(method.streamRequest(message)) > limit) {
          refused = true;
          refusals.incrementAndGet();
          cancel("too large", null);
        }
        if (!refused) {
          super.sendMessage(message);
        }
      }

      @Override
      public void halfClose() {
        if (!refused) {
          super.halfClose();
        }
      }
    };
  }

  private static int sizeOf(InputStream message) {
    try (message) {
      return message.readAllBytes().length;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
