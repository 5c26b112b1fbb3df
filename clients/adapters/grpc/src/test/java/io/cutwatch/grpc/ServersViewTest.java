package io.cutwatch.grpc;

import static io.grpc.MethodDescriptor.MethodType.CLIENT_STREAMING;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.junit.TestRun;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An upload has as many requests as its client sent, wherever a server counts them. */
@Timeout(120)
class ServersViewTest {
  private static final int REQUESTS = 3;
  private static final int UPLOADS = 2;

  private static final ServerCallHandler<String, String> STORE =
      ServerCalls.asyncClientStreamingCall(
          responses ->
              new StreamObserver<String>() {
                @Override
                public void onNext(String request) {}

                @Override
                public void onError(Throwable failure) {}

                @Override
                public void onCompleted() {
                  responses.onNext("stored");
                  responses.onCompleted();
                }
              });

  @ParameterizedTest
  @ValueSource(ints = {5, 1024})
  void aMeterOutsideTheAdapterCountsNoMore(int bytes) throws Exception {
    AtomicInteger seen = new AtomicInteger();
    ServerInterceptor meter =
        new ServerInterceptor() {
          @Override
          public <Q, R> ServerCall.Listener<Q> interceptCall(
              ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
              @Override
              public void onMessage(Q request) {
                assertThat(request).isEqualTo("x".repeat(bytes));
                seen.incrementAndGet();
                super.onMessage(request);
              }
            };
          }
        };
    assertUploads(bytes, STORE, meter);
    assertThat(seen).hasValue(UPLOADS * REQUESTS);
  }

  @Test
  void aHalfCloseNeedsNoCreditFromAThrottle() throws Exception {
    assertUploads(
        5,
        (call, headers) ->
            STORE.startCall(
                new SimpleForwardingServerCall<>(call) {
                  private final AtomicInteger credit = new AtomicInteger(REQUESTS);

                  @Override
                  public void request(int requests) {
                    if (credit.addAndGet(-requests) >= 0) {
                      super.request(requests);
                    }
                  }
                },
                headers));
  }

  @Test
  void aHandlerHearsTheEventsThatItTriggers() throws Exception {
    assertUploads(
        5,
        (call, headers) ->
            new SimpleForwardingServerCallListener<>(STORE.startCall(call, headers)) {
              @Override
              public void onHalfClose() {
                call.triggerEvent("allowed");
              }

              @Override
              public void onEvent(Object event) {
                super.onHalfClose();
              }
            });
  }

  private static void assertUploads(
      int bytes, ServerCallHandler<String, String> handler, ServerInterceptor... outside)
      throws Exception {
    try (TestRun run = TestRun.start(List.of());
        Loopback link =
            new Loopback(
                run.probe("client"), run.probe("server"), CLIENT_STREAMING, handler, 1, outside)) {
      BlockingQueue<String> heard = new LinkedBlockingQueue<>();
      CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(30, TimeUnit.SECONDS);
      // Only the second has envelopes.
      for (int upload = 0; upload < UPLOADS; upload++) {
        ClientCall<String, String> call = Script.start(link.newCall(options), heard::add);
        for (int i = 0; i < REQUESTS; i++) {
          call.sendMessage("x".repeat(bytes));
          run.probe("client").flag("busy").set(i % 2 == 0); // So that each step has a new stamp.
        }
        call.halfClose();
        for (String event : List.of("headers", "stored", Status.Code.OK.name())) {
          assertThat(heard.take()).isEqualTo(event);
        }
      }
    }
  }
}
