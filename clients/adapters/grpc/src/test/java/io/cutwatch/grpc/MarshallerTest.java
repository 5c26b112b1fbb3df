package io.cutwatch.grpc;

import static io.grpc.MethodDescriptor.MethodType.BIDI_STREAMING;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.junit.TestRun;
import io.cutwatch.probe.Probe;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Drainable;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor.Marshaller;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A marshaller may rely on how gRPC treats its streams, with the adapter as without it. */
@Timeout(60)
class MarshallerTest {
  private static final Marshaller<String> TEXT =
      Loopback.method(BIDI_STREAMING).getRequestMarshaller();

  /** An uncompressed message knows its length, and gives all of itself in one read. */
  private static final Marshaller<String> READS_WHAT_IS_AVAILABLE =
      new Marshaller<>() {
        @Override
        public InputStream stream(String value) {
          return TEXT.stream(value);
        }

        @Override
        public String parse(InputStream stream) {
          try {
            byte[] bytes = new byte[stream.available()];
            return new String(bytes, 0, stream.read(bytes), UTF_8);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }
      };

  /** gRPC never reads a stream that it can drain. */
  private static final Marshaller<String> ONLY_DRAINS =
      new Marshaller<>() {
        @Override
        public InputStream stream(String value) {
          return new Drain(value.getBytes(UTF_8));
        }

        @Override
        public String parse(InputStream stream) {
          return TEXT.parse(stream);
        }
      };

  @ParameterizedTest
  @ValueSource(ints = {5, 1500, 200_000})
  void oneThatReadsWhatIsAvailableGetsTheWholeMessage(int size) throws Exception {
    assertEchoes(READS_WHAT_IS_AVAILABLE, "x".repeat(size));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 1500})
  void oneWhoseStreamsCanOnlyBeDrainedIsNotRead(int size) throws Exception {
    assertEchoes(ONLY_DRAINS, "x".repeat(size));
  }

  private static void assertEchoes(Marshaller<String> marshaller, String message) throws Exception {
    assertThat(echo(null, null, marshaller, message)).as("with no adapter").isEqualTo(message);
    try (TestRun run = TestRun.start(List.of())) {
      String echoed = echo(run.probe("client"), run.probe("server"), marshaller, message);
      assertThat(echoed).hasSameSizeAs(message).isEqualTo(message);
    }
  }

  private static String echo(
      @Nullable Probe client, @Nullable Probe server, Marshaller<String> marshaller, String message)
      throws Exception {
    var handler =
        Script.server(
            (event, call) -> {
              if (event.equals("headers")) {
                call.sendHeaders(new Metadata());
              } else if (event.equals(message)) {
                call.sendMessage(event);
              }
            });
    try (Loopback link = new Loopback(client, server, BIDI_STREAMING, handler)) {
      BlockingQueue<String> heard = new LinkedBlockingQueue<>();
      var method = link.method().toBuilder(marshaller, marshaller).build();
      ClientCall<String, String> call =
          Script.start(link.channel().newCall(method, CallOptions.DEFAULT), heard::add);
      assertThat(heard.take()).isEqualTo("headers");
      call.sendMessage(message);
      return heard.take();
    }
  }

  @SuppressWarnings("InputStreamSlowMultibyteRead")
  private static final class Drain extends InputStream implements Drainable {
    private final byte[] bytes;

    Drain(byte[] bytes) {
      this.bytes = bytes;
    }

    @Override
    public int drainTo(OutputStream target) throws IOException {
      target.write(bytes);
      return bytes.length;
    }

    @Override
    public int read() {
      throw new UnsupportedOperationException();
    }
  }
}
