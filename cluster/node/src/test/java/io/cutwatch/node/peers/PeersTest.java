package io.cutwatch.node.peers;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.cutwatch.model.BadInputException;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.util.List;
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
