package io.cutwatch.grpc;

import static io.cutwatch.grpc.Script.at;
import static io.cutwatch.harness.Handover.assertOutcome;
import static io.grpc.MethodDescriptor.MethodType.BIDI_STREAMING;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Verdict;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Messages as large as gRPC allows by default cannot grow, yet are stamped. */
@Timeout(60)
class LargeMessageTest {
  private static final List<String> MESSAGES =
      List.of("a", "b".repeat(4 << 20), "c".repeat((4 << 20) - 1), "d");

  @ParameterizedTest
  @CsvSource({"b, b, NEVER_HELD", "c, c, NEVER_HELD", "c, b, DETECTED", "d, c, DETECTED"})
  void aRequest(String releasedBefore, String takenAt, Verdict verdict) throws Exception {
    assertOutcome(
        handover -> {
          ServerCallHandler<String, String> server =
              Script.server(
                  (event, call) -> {
                    if (event.equals("half-close")) {
                      call.close(Status.OK, new Metadata());
                    } else if (MESSAGES.contains(event)) {
                      at(takenAt, handover::take).accept(event);
                    }
                  });
          try (Loopback link =
              new Loopback(handover.giver(), handover.taker(), BIDI_STREAMING, server)) {
            BlockingQueue<String> heard = new LinkedBlockingQueue<>();
            ClientCall<String, String> call = Script.start(link.newCall(), heard::add);
            MESSAGES.forEach(at(releasedBefore, handover::release).andThen(call::sendMessage));
            call.halfClose();
            assertThat(heard.take()).isEqualTo("OK");
          }
        },
        verdict,
        0);
  }

  @ParameterizedTest
  @CsvSource({"b, b, NEVER_HELD", "c, c, NEVER_HELD", "c, b, DETECTED", "d, c, DETECTED"})
  void aResponse(String releasedBefore, String takenAt, Verdict verdict) throws Exception {
    assertOutcome(
        handover -> {
          ServerCallHandler<String, String> server =
              Script.server(
                  (event, call) -> {
                    if (event.equals("half-close")) {
                      call.sendHeaders(new Metadata());
                      MESSAGES.forEach(
                          at(releasedBefore, handover::release).andThen(call::sendMessage));
                      call.close(Status.OK, new Metadata());
                    }
                  });
          try (Loopback link =
              new Loopback(
                  handover.taker(), handover.giver(), MethodType.SERVER_STREAMING, server)) {
            BlockingQueue<String> heard = new LinkedBlockingQueue<>();
            ClientCall<String, String> call =
                Script.start(link.newCall(), at(takenAt, handover::take).andThen(heard::add));
            call.sendMessage("request");
            call.halfClose();
            assertThat(heard.take()).isEqualTo("headers");
            for (String message : MESSAGES) {
              assertThat(heard.take().equals(message)).as("it is whole").isTrue();
            }
            assertThat(heard.take()).isEqualTo("OK");
          }
        },
        verdict,
        0);
  }
}
