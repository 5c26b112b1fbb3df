package io.cutwatch.os;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.StandardProtocolFamily;
import java.nio.channels.SocketChannel;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalCallersTest {
  private ServerSocket listener;

  @BeforeEach
  void listen() throws IOException {
    listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  }

  @AfterEach
  void close() throws IOException {
    listener.close();
  }

  /** Java calls from a socket of IPv6 if it can, and curl from one of IPv4. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOwnUserIsTrustedEvenOnceItHasSentAll(boolean ipv4) throws IOException {
    try (var caller =
        ipv4 ? SocketChannel.open(StandardProtocolFamily.INET) : SocketChannel.open()) {
      caller.connect(listener.getLocalSocketAddress());
      caller.shutdownOutput();
      try (Socket accepted = listener.accept()) {
        assertThatCode(() -> LocalCallers.requireTrusted(accepted)).doesNotThrowAnyException();
      }
    }
  }

  /** Its request can still be read, and Linux may list the socket as root's. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCallerThatHasHungUpIsNot(boolean reset) throws IOException {
    var caller = new Socket(listener.getInetAddress(), listener.getLocalPort());
    try (Socket accepted = listener.accept()) {
      caller.setSoLinger(reset, 0);
      caller.close();

      assertThatThrownBy(() -> LocalCallers.requireTrusted(accepted))
          .hasMessage(LocalCallers.REFUSAL);
    }
  }
}
