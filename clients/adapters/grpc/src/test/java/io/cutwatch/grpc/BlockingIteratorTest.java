package io.cutwatch.grpc;

import static io.cutwatch.harness.Handover.assertOutcome;
import static io.grpc.MethodDescriptor.MethodType.SERVER_STREAMING;
import static io.grpc.MethodDescriptor.MethodType.UNARY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Handover;
import io.cutwatch.harness.Library;
import io.grpc.ClientCall;
import io.grpc.ClientCall.Listener;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The iterator of a blocking stub receives ahead of the application. */
@Timeout(60)
class BlockingIteratorTest {
  @Test
  void theIntendedVersionIsTested() {
    Library.assertVersionOf(ClientCall.class);
    Library.assertVersionOf(ClientCalls.class);
  }

  @ParameterizedTest
  @CsvSource({
    "one, one, OK",
    "two, hasNext, OK",
    "two, two, OK",
    "end, end, OK",
    "end, end, ABORTED"
  })
  void aStampIsAcceptedByTheTimeItsStepIsRead(
      String releasedBefore, String takenAt, Status.Code end) throws Exception {
    assertOutcome(
        handover -> {
          StreamingServer server =
              new StreamingServer(handover, SERVER_STREAMING, releasedBefore, end);
          try (Loopback link = server.link()) {
            Iterator<String> stream =
                ClientCalls.blockingServerStreamingCall(
                    link.channel(), link.method(), server.options(), "request");
            var after = Script.on(takenAt, handover::take);
            // Until the first read, an old stub may not even have started its call.
            String first = stream.next();
            server.awaitTrailers();
            after.accept(first);
            assertThat(stream.hasNext()).isTrue();
            after.accept("hasNext");
            after.accept(stream.next());
            if (end == Status.Code.OK) {
              assertThat(stream.hasNext()).isFalse();
            } else {
              assertThatThrownBy(stream::hasNext).hasMessageContaining(end.name());
            }
            after.accept("end");
          }
        },
        Verdict.NEVER_HELD,
        0);
  }

  @Test
  void anInterceptorHearsTheEndOfAStreamThatIsNotReadToItsEnd() throws Exception {
    assertIntercepted(
        "end",
        (stub, take) ->
            new SimpleForwardingClientCallListener<>(stub) {
              @Override
              public void onClose(Status status, Metadata trailers) {
                take.run();
                super.onClose(status, trailers);
              }
            });
  }

  @Test
  void anInterceptorHearsEachMessage() throws Exception {
    assertIntercepted(
        "two",
        (stub, take) ->
            new SimpleForwardingClientCallListener<>(stub) {
              @Override
              public void onMessage(String message) {
                Script.on("two", take).accept(message);
                super.onMessage(message);
              }
            });
  }

  /** The stamp that would order the two is accepted on arrival, ahead of the application. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOverlapInRealTimeIsDetectedBehindALoggingInterceptor(boolean throughAFuture)
      throws Exception {
    assertOutcome(
        handover -> {
          var server =
              Conversation.answeringServer(
                  throughAFuture ? UNARY : SERVER_STREAMING,
                  Script.on(
                      throughAFuture ? "headers" : "OK",
                      () -> {
                        handover.awaitTaken();
                        handover.release();
                      }),
                  Status.Code.OK);
          CountDownLatch logged = new CountDownLatch(1);
          UnaryOperator<Listener<String>> logger =
              stub ->
                  new SimpleForwardingClientCallListener<>(stub) {
                    @Override
                    public void onClose(Status status, Metadata trailers) {
                      logged.countDown();
                      super.onClose(status, trailers);
                    }
                  };
          MethodType type = throughAFuture ? UNARY : SERVER_STREAMING;
          try (Loopback link = new Loopback(handover.taker(), handover.giver(), type, server)) {
            ClientCall<String, String> call = intercepted(link.newCall(), logger);
            if (throughAFuture) {
              Future<String> grant = ClientCalls.futureUnaryCall(call, "request");
              handover.take();
              assertThat(grant.get()).isEqualTo("one");
            } else {
              Iterator<String> stream = ClientCalls.blockingServerStreamingCall(call, "request");
              assertThat(stream.next()).isEqualTo("one");
              handover.take();
              assertThat(stream).toIterable().containsExactly("two");
            }
            Handover.await(logged);
          }
        },
        Verdict.DETECTED,
        0);
  }

  /**
   * Reads both messages but not the end. The interceptor is given the step that takes the token.
   */
  private static void assertIntercepted(
      String releasedBefore, BiFunction<Listener<String>, Runnable, Listener<String>> interceptor)
      throws Exception {
    assertOutcome(
        handover -> {
          try (Loopback link =
              new StreamingServer(handover, SERVER_STREAMING, releasedBefore, Status.Code.OK)
                  .link()) {
            Iterator<String> stream =
                ClientCalls.blockingServerStreamingCall(
                    intercepted(link.newCall(), stub -> interceptor.apply(stub, handover::take)),
                    "request");
            assertThat(stream.next()).isEqualTo("one");
            assertThat(CompletableFuture.supplyAsync(stream::next).get()).isEqualTo("two");
            handover.awaitTaken();
          }
        },
        Verdict.NEVER_HELD,
        0);
  }

  private static ClientCall<String, String> intercepted(
      ClientCall<String, String> call, UnaryOperator<Listener<String>> interceptor) {
    return new SimpleForwardingClientCall<>(call) {
      @Override
      public void start(Listener<String> listener, Metadata headers) {
        super.start(interceptor.apply(listener), headers);
      }
    };
  }
}
