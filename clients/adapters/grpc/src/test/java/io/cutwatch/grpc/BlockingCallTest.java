package io.cutwatch.grpc;

import static io.cutwatch.harness.Handover.assertOutcome;
import static io.grpc.MethodDescriptor.MethodType.BIDI_STREAMING;
import static io.grpc.MethodDescriptor.MethodType.SERVER_STREAMING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.Verdict;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The newer blocking stub runs all waiting callbacks whenever the application reads or writes. */
@Timeout(60)
class BlockingCallTest {
  @ParameterizedTest
  @CsvSource({
    "one, one, OK, NEVER_HELD",
    "two, one, OK, DETECTED",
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
            BlockingClientCall<String, String> call =
                ClientCalls.blockingV2ServerStreamingCall(
                    link.channel(), link.method(), server.options(), "request");
            var after = Script.on(takenAt, handover::take);
            // Until the first read, the stub may not even have started its call.
            String first = call.read();
            server.awaitTrailers();
            after.accept(first);
            after.accept(call.read());
            if (end == Status.Code.OK) {
              assertThat(call.read()).isNull();
            } else {
              assertThatThrownBy(call::read).hasMessageContaining(end.name());
            }
            after.accept("end");
          }
        },
        verdict,
        0);
  }

  @Test
  void aFailureThatHasNextThrowsIsAccepted() throws Exception {
    assertOutcome(
        handover -> {
          StreamingServer server =
              new StreamingServer(handover, SERVER_STREAMING, "end", Status.Code.ABORTED);
          try (Loopback link = server.link()) {
            BlockingClientCall<String, String> call =
                ClientCalls.blockingV2ServerStreamingCall(
                    link.channel(), link.method(), server.options(), "request");
            call.read();
            server.awaitTrailers();
            assertThatThrownBy(
                    () -> {
                      while (call.hasNext()) {
                        call.read();
                      }
                    })
                .isInstanceOf(StatusException.class);
            handover.take();
          }
        },
        Verdict.NEVER_HELD,
        0);
  }

  @Test
  void aWriteThatIsRefusedIsNewsOfTheEnd() throws Exception {
    assertOutcome(
        handover -> {
          try (Loopback link =
              new StreamingServer(handover, BIDI_STREAMING, "end", Status.Code.OK).link()) {
            BlockingClientCall<String, String> call = link.streamBlocking();
            call.write("request");
            assertThat(call.read()).isEqualTo("one");
            while (call.write("more")) {
              Thread.onSpinWait();
            }
            handover.take();
          }
        },
        Verdict.NEVER_HELD,
        0);
  }
}
