package io.cutwatch.node.peers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.cutwatch.model.BadInputException;
import io.cutwatch.store.bytes.Copy;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Extent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PeersTest {
  @Test
  void aNodeThatFailedIsAskedLastButIsStillAsked() throws IOException {
    try (var first = new Store();
        var second = new Store();
        var peers =
            new Peers(
                new Address(Address.LOOPBACK, 1),
                withNothing(),
                () -> List.of(first.address(), second.address()),
                null)) {
      first.isUp = false;
      for (int history = 0; history < 10; history++) {
        assertThat(peers.read("r", history, 0, 1)).hasSize(1);
      }
      assertThat(first.reads).hasValue(1);

      first.isUp = true;
      second.isUp = false;
      for (int history = 0; history < 10; history++) {
        assertThat(peers.read("r", history, 0, 1)).hasSize(1);
      }
      assertThat(second.reads).hasValue(11);
    }
  }

  @Test
  void aHistoryIsListedAndReadAsFarAsAHolderAndAStandInHaveItTogether() {
    byte[] history = {1, 2, 3, 4, 5, 6, 7, 8};
    Map<Address, Peer> nodes =
        Map.of(
            new Address(Address.LOOPBACK, 1), with(history, "p", 3, List.of()),
            new Address(Address.LOOPBACK, 4),
                with(history, "", 0, List.of(new Extent(2, 6), new Extent(7, 8))));
    List<Address> all = List.copyOf(nodes.keySet());
    try (var peers = new Peers(all.get(0), nodes::get, () -> all)) {
      assertThat(peers.histories("r", all)).containsExactly(new Peer.Held(9, "p", 6, 0));
      assertThat(peers.read("r", 9, 1, 5)).containsExactly(2, 3, 4, 5, 6);
      assertThatThrownBy(() -> peers.read("r", 9, 1, 7)).hasMessageContaining("bytes 1 to 8");
    }
  }

  private static Peer with(byte[] history, String process, long length, List<Extent> rest) {
    return (Peer)
        Proxy.newProxyInstance(
            Peer.class.getClassLoader(),
            new Class<?>[] {Peer.class},
            (self, method, given) -> {
              if (method.getName().equals("histories")) {
                return List.of(new Peer.Held(9, process, length, 0, rest, 0));
              } else if (method.getName().equals("copies")) {
                return List.of(new Copy(9, length, rest));
              }
              int from = (int) (long) given[2];
              int to = from + (int) given[3];
              if (Extent.firstMissing(rest, Math.max(from, length)) < to) {
                throw new UncheckedIOException(new IOException("not here"));
              }
              return Arrays.copyOfRange(history, from, to);
            });
  }

  private static Peer withNothing() {
    return (Peer)
        Proxy.newProxyInstance(
            Peer.class.getClassLoader(),
            new Class<?>[] {Peer.class},
            (self, method, given) -> {
              throw new BadInputException("no such history");
            });
  }

  private static final class Store implements AutoCloseable {
    final AtomicInteger reads = new AtomicInteger();
    volatile boolean isUp = true;
    private final HttpServer server;

    Store() throws IOException {
      server = HttpServer.create(new InetSocketAddress(Address.LOOPBACK, 0), 0);
      server.createContext(
          "/",
          request -> {
            reads.incrementAndGet();
            request.sendResponseHeaders(isUp ? 200 : 503, 1);
            request.getResponseBody().write(0);
            request.close();
          });
      server.start();
    }

    Address address() {
      return new Address(Address.LOOPBACK, server.getAddress().getPort());
    }

    @Override
    public void close() {
      server.stop(0);
    }
  }
}
