package io.cutwatch.grpc;

import static io.cutwatch.grpc.Script.on;
import static java.util.Objects.requireNonNull;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Handover;
import io.cutwatch.probe.Probe;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.inprocess.InProcessChannelBuilder;
import io.grpc.inprocess.InProcessServerBuilder;
import java.io.IOException;
import java.util.function.Consumer;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** With direct executors, each end's callbacks run inside the other's steps. */
@Timeout(60)
class InProcessTest {
  @ParameterizedTest
  @CsvSource({
    "UNARY, one, one, NEVER_HELD",
    "UNARY, OK, one, DETECTED",
    "BIDI_STREAMING, two, two, NEVER_HELD",
    "BIDI_STREAMING, two, one, DETECTED"
  })
  void aResponseIsStamped(MethodType type, String releasedBefore, String takenAt, Verdict verdict)
      throws Exception {
    Handover.assertOutcome(
        handover ->
            talk(
                type,
                requireNonNull(handover.taker()),
                requireNonNull(handover.giver()),
                on(releasedBefore, handover::release),
                on(takenAt, handover::take)),
        verdict,
        0);
  }

  private static void talk(
      MethodType type,
      Probe client,
      Probe server,
      Consumer<String> beforeAnswer,
      Consumer<String> onAnswer)
      throws IOException {
    var method = Loopback.method(type);
    ServerServiceDefinition service =
        ServerServiceDefinition.builder("test.Tokens")
            .addMethod(method, Conversation.answeringServer(type, beforeAnswer, Status.Code.OK))
            .build();
    String name = InProcessServerBuilder.generateName();
    Server listening =
        InProcessServerBuilder.forName(name)
            .directExecutor()
            .addService(GrpcStamps.service(server, service))
            .build()
            .start();
    ManagedChannel channel =
        InProcessChannelBuilder.forName(name)
            .directExecutor()
            .intercept(GrpcStamps.client(client))
            .build();
    try {
      Conversation.talk(channel.newCall(method, CallOptions.DEFAULT), type, step -> {}, onAnswer);
    } finally {
      channel.shutdownNow();
      listening.shutdownNow();
    }
  }
}
