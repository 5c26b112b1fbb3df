package io.cutwatch.grpc;

import static io.cutwatch.harness.Handover.assertOutcome;
import static io.grpc.MethodDescriptor.MethodType.UNARY;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Verdict;
import io.cutwatch.junit.TestRun;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Since 1.48, a server sends a method's one response only as it closes the call. */
@Timeout(60)
class SoleResponseTest {
  private static final boolean LEAVES_AT_ONCE =
      System.getProperty("library.version", "").startsWith("1.45.");

  @ParameterizedTest
  @EnumSource(names = {"UNARY", "CLIENT_STREAMING"})
  void itIsStampedAsItLeaves(MethodType type) throws Exception {
    assertOutcome(
        handover -> {
          ServerCallHandler<String, String> server =
              answering(
                  call -> {
                    if (LEAVES_AT_ONCE) {
                      handover.awaitTaken();
                    }
                    handover.release();
                    call.close(Status.OK, new Metadata());
                  });
          try (Loopback link = new Loopback(handover.taker(), handover.giver(), type, server)) {
            assertThat(hear(link, Script.on("yours", handover::take)))
                .containsExactly("headers", "yours", "OK");
          }
        },
        LEAVES_AT_ONCE ? Verdict.DETECTED : Verdict.NEVER_HELD,
        0);
  }

  @Test
  void itComesBeforeAnError() throws Exception {
    try (TestRun run = TestRun.start(List.of());
        Loopback link = closingWith(Status.ABORTED, run)) {
      assertThat(hear(link, event -> {})).containsExactly("headers", "yours", "ABORTED");
    }
  }

  @Test
  void aListenerThatThrowsOnItIsClosedAsCancelled() throws Exception {
    Runnable fail =
        () -> {
          throw new IllegalStateException("a failure that the test planted");
        };
    try (TestRun run = TestRun.start(List.of());
        Loopback link = closingWith(Status.OK, run)) {
      assertThat(hear(link, Script.on("yours", fail)))
          .containsExactly("headers", "yours", "CANCELLED");
    }
  }

  private static Loopback closingWith(Status status, TestRun run) throws Exception {
    return new Loopback(
        run.probe("client"),
        run.probe("server"),
        UNARY,
        answering(call -> call.close(status, new Metadata())));
  }

  private static ServerCallHandler<String, String> answering(
      Consumer<ServerCall<String, String>> afterwards) {
    return Script.server(
        (event, call) -> {
          if (event.equals("half-close")) {
            call.sendHeaders(new Metadata());
            call.sendMessage("yours");
            afterwards.accept(call);
          }
        });
  }

  private static List<String> hear(Loopback link, Consumer<String> onEvent) throws Exception {
    BlockingQueue<String> heard = new LinkedBlockingQueue<>();
    Consumer<String> record = heard::add;
    ClientCall<String, String> call = Script.start(link.newCall(), record.andThen(onEvent));
    call.sendMessage("request");
    call.halfClose();
    return List.of(heard.take(), heard.take(), heard.take());
  }
}
