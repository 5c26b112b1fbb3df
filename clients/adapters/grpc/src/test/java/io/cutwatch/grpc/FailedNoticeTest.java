package io.cutwatch.grpc;

import static io.grpc.MethodDescriptor.MethodType.CLIENT_STREAMING;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.junit.TestRun;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.ClientStreamTracer;
import io.grpc.MethodDescriptor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What lies beneath the adapter throws at a stream's first notice. */
class FailedNoticeTest {
  private static final ClientInterceptor KNOWS_ONLY_THE_STREAM =
      new ClientInterceptor() {
        @Override
        public <Q, R> ClientCall<Q, R> interceptCall(
            MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
          if (method.getType() != CLIENT_STREAMING) {
            throw new IllegalStateException("a failure that the test planted");
          }
          return next.newCall(method, options);
        }
      };

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBlockingStreamEndsRatherThanHangs(boolean headersLeaveLast) {
    try (TestRun run = TestRun.start(List.of())) {
      ScriptedWire wire = new ScriptedWire();
      ClientCall<String, String> call =
          new StampedClientCall<>(
              run.probe("client"),
              Loopback.method(CLIENT_STREAMING),
              CallOptions.DEFAULT.withExecutor(neverRead -> {}),
              ClientInterceptors.intercept(wire, KNOWS_ONLY_THE_STREAM),
              FailedNoticeTest::asATimer);
      Script.start(call, event -> {});
      ClientStreamTracer attempt = wire.beginAttempt();
      if (headersLeaveLast) {
        call.halfClose();
        attempt.outboundHeaders();
      } else {
        attempt.outboundHeaders();
        call.halfClose();
      }
      assertThat(wire.sent).containsExactly("cancel");
    }
  }

  /** A timer tells nobody of a failure. */
  private static void asATimer(Runnable work) {
    CompletableFuture.runAsync(work, Runnable::run).exceptionally(failure -> null).join();
  }
}
