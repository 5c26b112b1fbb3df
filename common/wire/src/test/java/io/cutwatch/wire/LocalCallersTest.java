package io.cutwatch.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cutwatch.wire.SocketTable.End;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.StandardProtocolFamily;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.slf4j.Logger;

class LocalCallersTest {
  private static final Path IO_COUNTS = Path.of("/proc/self/io");
  private static final long TABLE_ROW_BYTES = 150;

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

  @Test
  void otherSocketsAreNotRead() throws Throwable {
    assertReadsNoOtherSockets(200, LocalCallers::requireTrusted);
  }

  @Test
  @ExpectedToFail(
      value = "Without JNA the kernel cannot be asked for one socket",
      withExceptions = AssertionError.class)
  void norAreTheyWithoutJna() throws Throwable {
    URL[] path =
        Stream.of(LocalCallers.class, Logger.class)
            .map(type -> type.getProtectionDomain().getCodeSource().getLocation())
            .toArray(URL[]::new);
    try (var loader = new URLClassLoader(path, ClassLoader.getPlatformClassLoader())) {
      Method requireTrusted =
          loader.loadClass(LocalCallers.class.getName()).getMethod("requireTrusted", Socket.class);
      assertReadsNoOtherSockets(10, accepted -> requireTrusted.invoke(null, accepted));
    }
  }

  private void assertReadsNoOtherSockets(int callers, ThrowingConsumer<Socket> requireTrusted)
      throws Throwable {
    assumeTrue(Files.exists(IO_COUNTS));
    List<Socket> idle = new ArrayList<>();
    try {
      while (idle.size() < 400) {
        idle.add(new Socket(listener.getInetAddress(), listener.getLocalPort()));
        idle.add(listener.accept());
      }
      // The least, since loading classes and the JVM's other threads read too.
      long least = Long.MAX_VALUE;
      for (int accepted = 1; accepted < 2 * callers; accepted += 2) {
        long before = bytesRead();
        requireTrusted.accept(idle.get(accepted));
        least = Math.min(least, bytesRead() - before);
      }

      assertThat(least).isLessThan(idle.size() * TABLE_ROW_BYTES / 4);
    } finally {
      for (Socket socket : idle) {
        socket.close();
      }
    }
  }

  private static long bytesRead() throws IOException {
    return Long.parseLong(Files.readAllLines(IO_COUNTS).get(0).replace("rchar: ", ""));
  }

  /** Asked for a connection that has gone, Linux answers with the listener on its port. */
  @Test
  void aListenerOnThePortOfACallerThatHasGoneDoesNotVouchForIt() throws IOException {
    var server = new InetSocketAddress(listener.getInetAddress(), 1);

    assertThat(LocalCallers.identify(server, listener.getLocalSocketAddress()).join())
        .isEqualTo(LocalCallers.Identity.UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1", "::1"})
  void theKernelNamesTheOwnerOfOneSocket(String host) throws IOException {
    InetAddress address = InetAddress.getByName(host);
    assumeTrue(NetworkInterface.getByInetAddress(address) != null);
    try (var server = new ServerSocket(0, 0, address);
        var caller = new Socket(address, server.getLocalPort())) {
      var end = new End(caller.getLocalSocketAddress(), caller.getRemoteSocketAddress());

      assertThat(SocketQuery.ownerOf(end)).hasValue(SocketTable.ownUser());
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
