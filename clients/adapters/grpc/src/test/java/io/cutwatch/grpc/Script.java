package io.cutwatch.grpc;

import io.grpc.ClientCall;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Turns what an end of a call hears into words, so that a test can act on exactly one thing. */
final class Script {
  private Script() {}

  /** Hears "headers", each message, "half-close" and "cancel". */
  static ServerCallHandler<String, String> server(
      BiConsumer<String, ServerCall<String, String>> onEvent) {
    return (call, headers) -> {
      call.request(Integer.MAX_VALUE);
      onEvent.accept("headers", call);
      return new ServerCall.Listener<>() {
        @Override
        public void onMessage(String message) {
          onEvent.accept(message, call);
        }

        @Override
        public void onHalfClose() {
          onEvent.accept("half-close", call);
        }

        @Override
        public void onCancel() {
          onEvent.accept("cancel", call);
        }
      };
    };
  }

  /** Starts a call that hears "headers", each message, and the name of the closing status. */
  static <Q> ClientCall<Q, String> start(ClientCall<Q, String> call, Consumer<String> onEvent) {
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onHeaders(Metadata headers) {
            onEvent.accept("headers");
          }

          @Override
          public void onMessage(String message) {
            onEvent.accept(message);
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            onEvent.accept(status.getCode().name());
          }
        },
        new Metadata());
    call.request(Integer.MAX_VALUE);
    return call;
  }

  /** Tells of "headers" and of each response, as a server's call sends them. */
  static ServerInterceptor tap(Consumer<String> onSent) {
    return new ServerInterceptor() {
      @Override
      public <Q, R> ServerCall.Listener<Q> interceptCall(
          ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        return next.startCall(
            new SimpleForwardingServerCall<>(call) {
              @Override
              public void sendHeaders(Metadata sent) {
                onSent.accept("headers");
                super.sendHeaders(sent);
              }

              @Override
              public void sendMessage(R response) {
                onSent.accept((String) response);
                super.sendMessage(response);
              }
            },
            headers);
      }
    };
  }

  /** Acts on each event that starts with the prefix. */
  static Consumer<String> at(String prefix, Runnable action) {
    return heard -> {
      if (heard.startsWith(prefix)) {
        action.run();
      }
    };
  }

  static Consumer<String> on(String event, Runnable action) {
    return heard -> {
      if (heard.equals(event)) {
        action.run();
      }
    };
  }
}
