package io.cutwatch.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.os.Daemons;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class DialerTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String HOST = "127.83.41.8";

  private final Dialer dialer = new Dialer(null);

  @AfterEach
  void close() {
    dialer.close();
  }

  /** A back-off here once kept a follower's requests for votes from a peer that was back. */
  @Test
  void aNodeThatReturnsAnswersTheVeryNextCall() throws IOException {
    Address address = freeAddress();
    for (int failure = 0; failure < 20; failure++) {
      assertThatThrownBy(() -> call(address, 1, PATIENCE)).isInstanceOf(IOException.class);
    }
    // From the second life on, the dialer holds a connection to the one before.
    for (int life = 0; life < 3; life++) {
      try (var unused = new Acceptor(address, null, Frame::body)) {
        assertThat(call(address, 200_000, PATIENCE)).isEqualTo(bytes(200_000));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, Frame.MAX_BODY_BYTES})
  void aPausedNodeCostsOnlyTheTimeout(int size) throws IOException {
    try (ServerSocket paused = listen()) {
      assertThatThrownBy(() -> call(addressOf(paused), size, Duration.ofMillis(100)))
          .isInstanceOf(SocketTimeoutException.class);
    }
  }

  /** A deposed leader waits for its appenders before it follows anyone. */
  @Test
  void anInterruptEndsACall() throws IOException {
    try (ServerSocket paused = listen()) {
      var call = new FutureTask<>(() -> call(addressOf(paused), 1, PATIENCE));
      Thread caller = Daemons.start("caller", call);
      try (Socket socket = paused.accept()) {
        assertThat(socket.getInputStream().read()).isNotNegative();
        caller.interrupt();
        assertThatThrownBy(call::get).hasCauseInstanceOf(IOException.class);
      }
    }
  }

  @Test
  void aHandlersFailureReachesTheCallerAndAnotherProtocolIsTurnedAway() throws IOException {
    Address address = freeAddress();
    Acceptor.Handler failing =
        request -> {
          throw new IOException("no leader is known");
        };
    try (var unused = new Acceptor(address, null, failing);
        var stranger = new Socket(address.host(), address.port())) {
      stranger.getOutputStream().write('P');
      assertThat(stranger.getInputStream().read()).isNegative();
      assertThatThrownBy(() -> call(address, 1, PATIENCE))
          .hasMessageContaining("no leader is known");
    }
  }

  private byte[] call(Address address, int size, Duration silence) throws IOException {
    return dialer.call(address, new Frame(Frame.Kind.REQUEST, bytes(size)), silence);
  }

  private static byte[] bytes(int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return bytes;
  }

  private static ServerSocket listen() throws IOException {
    return new ServerSocket(0, 1, InetAddress.getByName(HOST));
  }

  private static Address addressOf(ServerSocket listener) {
    return new Address(HOST, listener.getLocalPort());
  }

  static Address freeAddress() {
    try (ServerSocket listener = listen()) {
      return addressOf(listener);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
