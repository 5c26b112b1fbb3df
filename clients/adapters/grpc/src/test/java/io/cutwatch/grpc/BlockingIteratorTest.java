package io.cutwatch.grpc;

import static io.cutwatch.harness.Handover.assertOutcome;
import static io.grpc.MethodDescriptor.MethodType.SERVER_STREAMING;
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
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    "one, one, OK, NEVER_HELD",
    "two, one, OK, DETECTED",
    "two, hasNext, OK, NEVER_HELD",
    "two, two, OK, NEVER_HELD",
    "end, two, OK, DETECTED",
    "end, end, OK, NEVER_HELD",
    "end, two, ABORTED, DETECTED",
    "end, end, ABORTED, NEVER_HELD"
  })
  void aStampIsAcceptedWhenItsStepIsRead(
      String releasedBefore, String takenAt, Status.Code end, Verdict verdict) throws Exception {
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
        verdict,
        0);
  }

  @Test
  void anInterceptorHearsTheEndOfAStreamThatIsNotReadToItsEnd() throws Exception {
    assertIntercepted(
        "end",
        Verdict.NEVER_HELD,
        (stub, take) ->
            new SimpleForwardingClientCallListener<>(stub) {
              @Override
              public void onClose(Status status, Metadata trailers) {
                take.run();
                super.onClose(status, trailers);
              }
            });
  }

  @ParameterizedTest
  @CsvSource({"two, NEVER_HELD", "end, DETECTED"})
  void anInterceptorHearsEachMessageAndNoMore(String releasedBefore, Verdict verdict)
      throws Exception {
    assertIntercepted(
        releasedBefore,
        verdict,
        (stub, take) ->
            new SimpleForwardingClientCallListener<>(stub) {
              @Override
              public void onMessage(String message) {
                Script.on("two", take).accept(message);
                super.onMessage(message);
              }
            });
  }

  @Test
  void anInterceptorThatOnlyLogsHidesNoOverlap() throws Exception {
    assertOutcome(handover -> takeOnceLogged(handover, "two"), Verdict.DETECTED, 0);
    assertOutcome(handover -> takeOnceLogged(handover, "end"), Verdict.DETECTED, 0);
  }

  /** Reads both messages if the end comes after the release, or else only the first. */
  private static void takeOnceLogged(Handover handover, String releasedBefore) throws Exception {
    try (Loopback link =
        new StreamingServer(handover, SERVER_STREAMING, releasedBefore, Status.Code.OK).link()) {
      CountDownLatch logged = new CountDownLatch(1);
      UnaryOperator<Listener<String>> interceptor =
          stub ->
              new SimpleForwardingClientCallListener<>(stub) {
                @Override
                public void onMessage(String message) {
                  super.onMessage(message);
                  Script.on(releasedBefore, logged::countDown).accept(message);
                }

                @Override
                public void onClose(Status status, Metadata trailers) {
                  super.onClose(status, trailers);
                  logged.countDown();
                }
              };
      Iterator<String> stream =
          ClientCalls.blockingServerStreamingCall(
              intercepted(link.newCall(), interceptor), "request");
      assertThat(stream.next()).isEqualTo("one");
      if (releasedBefore.equals("end")) {
        assertThat(stream.next()).isEqualTo("two");
      }
      Handover.await(logged);
      handover.take();
    }
  }

  @Test
  void anInterceptorThatHearsOnlyHeadersHidesNoOverlap() throws Exception {
    assertOutcome(
        handover -> {
          StreamingServer server =
              new StreamingServer(handover, SERVER_STREAMING, "two", Status.Code.OK);
          try (Loopback link = server.link()) {
            UnaryOperator<Listener<String>> interceptor =
                stub ->
                    new SimpleForwardingClientCallListener<>(stub) {
                      @Override
                      public void onHeaders(Metadata headers) {}
                    };
            Iterator<String> stream =
                ClientCalls.blockingServerStreamingCall(
                    intercepted(link.newCall(server.options()), interceptor), "request");
            assertThat(stream.next()).isEqualTo("one");
            server.awaitTrailers();
            handover.take();
            assertThat(stream.next()).isEqualTo("two");
          }
        },
        Verdict.DETECTED,
        0);
  }

  /**
   * Reads both messages but not the end. The interceptor is given the step that takes the token.
   */
  private static void assertIntercepted(
      String releasedBefore,
      Verdict verdict,
      BiFunction<Listener<String>, Runnable, Listener<String>> interceptor)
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
        verdict,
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
