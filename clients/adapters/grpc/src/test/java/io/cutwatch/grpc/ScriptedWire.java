package io.cutwatch.grpc;

import static io.grpc.MethodDescriptor.MethodType.CLIENT_STREAMING;
import static java.util.Objects.requireNonNull;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** A channel for one stream of requests. It lists what is sent, and echoes each notice at once. */
final class ScriptedWire extends Channel {
  final List<String> sent = new CopyOnWriteArrayList<>();
  private @Nullable CallOptions optionsOfStream;
  private ClientCall.@Nullable Listener<?> listenerOfStream;

  ClientStreamTracer beginAttempt() {
    return requireNonNull(optionsOfStream)
        .getStreamTracerFactories()
        .get(0)
        .newClientStreamTracer(ClientStreamTracer.StreamInfo.newBuilder().build(), new Metadata());
  }

  void becomeReady() {
    requireNonNull(listenerOfStream).onReady();
  }

  @Override
  public String authority() {
    return "nowhere";
  }

  @Override
  public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
    boolean isStream = method.getType() == CLIENT_STREAMING;
    return new ClientCall<>() {
      private @Nullable Listener<R> listener;

      @Override
      public void start(Listener<R> responses, Metadata headers) {
        listener = responses;
        if (isStream) {
          optionsOfStream = options;
          listenerOfStream = responses;
        }
      }

      @Override
      public void sendMessage(Q message) {
        R parsed = method.parseResponse(method.streamRequest(message));
        if (parsed instanceof Notice notice) {
          sent.add(notice.kind().name());
          requireNonNull(listener).onMessage(parsed);
        } else {
          sent.add(parsed instanceof Envelope ? "envelope" : "bare");
        }
      }

      @Override
      public void halfClose() {
        if (isStream) {
          sent.add("half-close");
        } else {
          requireNonNull(listener).onClose(Status.OK, new Metadata());
        }
      }

      @Override
      public void request(int messages) {}

      @Override
      public void cancel(@Nullable String message, @Nullable Throwable cause) {
        sent.add("cancel");
      }
    };
  }
}
