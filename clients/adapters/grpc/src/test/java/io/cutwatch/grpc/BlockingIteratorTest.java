package io.cutwatch.grpc;

import static io.cutwatch.harness.Handover.assertOutcome;
import static io.grpc.MethodDescriptor.MethodType.SERVER_STREAMING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Handover;
import io.cutwatch.harness.Library;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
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
  void anInterceptorSeesTheEndOfAStreamThatIsNotReadToItsEnd() throws Exception {
    assertOutcome(
        handover -> {
          try (Loopback link =
              new StreamingServer(handover, SERVER_STREAMING, "end", Status.Code.OK).link()) {
            CountDownLatch closed = new CountDownLatch(1);
            Iterator<String> stream =
                ClientCalls.blockingServerStreamingCall(
                    intercepted(link.newCall(CallOptions.DEFAULT), closed), "request");
            assertThat(stream.next()).isEqualTo("one");
            assertThat(CompletableFuture.supplyAsync(stream::next).get()).isEqualTo("two");
            Handover.await(closed);
            handover.take();
          }
        },
        Verdict.DETECTED,
        0);
  }

  private static ClientCall<String, String> intercepted(
      ClientCall<String, String> call, CountDownLatch closed) {
    return new SimpleForwardingClientCall<>(call) {
      @Override
      public void start(Listener<String> listener, Metadata headers) {
        super.start(
            new SimpleForwardingClientCallListener<>(listener) {
              @Override
              public void onClose(Status status, Metadata trailers) {
                super.onClose(status, trailers);
                closed.countDown();
              }
            },
            headers);
      }
    };
  }
}
