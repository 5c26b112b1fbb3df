package io.cutwatch.grpc;

import static io.grpc.MethodDescriptor.MethodType.BIDI_STREAMING;
import static io.grpc.MethodDescriptor.MethodType.UNARY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.cutwatch.junit.TestRun;
import io.cutwatch.probe.Probe;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A caller sees what it would without the adapter. */
@Timeout(120)
class CallersViewTest {
  private static final MethodDescriptor.Marshaller<byte[]> BYTES =
      new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(byte[] value) {
          if (value.length == 0) {
            throw new IllegalArgumentException("a failure that the test planted");
          }
          return new ByteArrayInputStream(value);
        }

        @Override
        public byte[] parse(InputStream stream) {
          throw new UnsupportedOperationException();
        }
      };

  @AutoClose private final TestRun run = TestRun.start(List.of());
  private final Probe client = run.probe("client");
  private final BlockingQueue<String> atServer = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBufferMayBeUsedAgainOnceItIsSent(boolean serverHasAdapter) throws Exception {
    try (Loopback link = link(client, BIDI_STREAMING, serverHasAdapter)) {
      link.connect(); // Until then, gRPC itself marshals later.
      ClientCall<byte[], String> call = startWithBytes(link);
      byte[] buffer = "a".getBytes(UTF_8);
      for (; buffer[0] <= 'c'; buffer[0]++) {
        call.sendMessage(buffer);
      }
      call.halfClose();
      for (String event : List.of("headers", "a", "b", "c", "half-close")) {
        assertThat(atServer.take()).isEqualTo(event);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRequestThatCannotBeMarshalledCancelsItsCall(boolean stamped) throws Exception {
    try (Loopback link = link(stamped ? client : null, BIDI_STREAMING, true)) {
      ClientCall<byte[], String> call = startWithBytes(link);
      call.sendMessage(new byte[] {'a'});
      assertThat(List.of(atServer.take(), atServer.take())).containsExactly("headers", "a");
      call.sendMessage(new byte[0]);
      call.halfClose();
      assertThat(heard.take()).isEqualTo("CANCELLED");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "false, DEADLINE_EXCEEDED",
    "true, DEADLINE_EXCEEDED",
    "false, UNAVAILABLE",
    "true, UNAVAILABLE"
  })
  void aContextsCauseDecidesTheStatus(boolean stamped, Status.Code code) throws Exception {
    try (Loopback link = link(stamped ? client : null, BIDI_STREAMING, true);
        Context.CancellableContext context = Context.current().withCancellation()) {
      ClientCall<String, String> call = Script.start(context.call(link::newCall), heard::add);
      assertThat(atServer.take()).isEqualTo("headers");
      context.cancel(
          code == Status.Code.DEADLINE_EXCEEDED
              ? new TimeoutException()
              : code.toStatus().asRuntimeException());
      assertThat(heard.take()).isEqualTo(code.name());
      call.sendMessage("is dropped, and throws nothing");
    }
  }

  @ParameterizedTest
  @CsvSource({"false, cancelled", "true, cancelled", "false, half-closed", "true, half-closed"})
  void aCallThatItsCallerEndedRefusesFurtherSteps(boolean stamped, String how) throws Exception {
    try (Loopback link = link(stamped ? client : null, BIDI_STREAMING, true)) {
      ClientCall<String, String> call = Script.start(link.newCall(), heard::add);
      call.sendMessage("one");
      assertThat(List.of(atServer.take(), atServer.take())).containsExactly("headers", "one");
      if (how.equals("cancelled")) {
        call.cancel("enough", null);
      } else {
        call.halfClose();
      }
      assertThatIllegalStateException()
          .isThrownBy(() -> call.sendMessage("two"))
          .withMessageContaining(how);
      assertThatIllegalStateException().isThrownBy(call::halfClose).withMessageContaining(how);
    }
  }

  /** Blocking stubs have an executor of their own, so their callers may fill the channel's. */
  @ParameterizedTest
  @ValueSource(strings = {"UNARY", "BIDI_STREAMING"})
  void aCallWithItsOwnExecutorDoesNotNeedTheChannels(MethodType type) throws Exception {
    try (Loopback link = link(null, type, true)) {
      ManagedChannel channel =
          NettyChannelBuilder.forAddress(link.address())
              .usePlaintext()
              .executor(neverRun -> {})
              .intercept(GrpcStamps.client(client))
              .build();
      try {
        CallOptions own = CallOptions.DEFAULT.withExecutor(Runnable::run);
        ClientCall<String, String> call =
            Script.start(channel.newCall(link.method(), own), heard::add);
        call.sendMessage("one");
        if (type == UNARY) {
          call.halfClose();
        }
        assertThat(atServer.take()).isEqualTo("headers");
        assertThat(atServer.poll(30, TimeUnit.SECONDS)).isEqualTo("one");
        call.cancel("enough", null);
        assertThat(heard.poll(30, TimeUnit.SECONDS)).isEqualTo("CANCELLED");
      } finally {
        channel.shutdownNow();
      }
    }
  }

  private Loopback link(@Nullable Probe atClient, MethodType type, boolean serverHasAdapter)
      throws Exception {
    return new Loopback(
        atClient,
        serverHasAdapter ? run.probe("server") : null,
        type,
        Script.server((event, call) -> atServer.add(event)));
  }

  private ClientCall<byte[], String> startWithBytes(Loopback link) {
    MethodDescriptor<byte[], String> method =
        link.method().toBuilder(BYTES, link.method().getResponseMarshaller()).build();
    return Script.start(link.channel().newCall(method, CallOptions.DEFAULT), heard::add);
  }
}
