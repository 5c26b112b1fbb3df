package io.cutwatch.wire;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.model.BadInputException;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class TransportTest {
  private static final Path OURS = Path.of("../../testing/credentials/ours.p12");
  private static final Path THEIRS = Path.of("../../testing/credentials/theirs.p12");
  private static final Address ANY_PORT = new Address(Address.LOOPBACK, 0);

  @Test
  void onlyTheSameCredentialIsAnswered() throws Exception {
    Credential ours = Credential.load(OURS);
    Credential theirs = Credential.load(THEIRS);
    try (Transport server = new Transport("server", ours)) {
      Address address = server.listen(ANY_PORT, TransportTest::echo);

      assertThat(isAnswered(address, theirs)).isFalse();
      assertThat(isAnswered(address, null)).isFalse();
      assertThat(isAnswered(address, Credential.load(OURS))).isTrue();
    }
  }

  @Test
  void aClientThatShowsNoCertificateIsRefused() throws Exception {
    Credential credential = Credential.load(OURS);
    SSLContext anonymous = SSLContext.getInstance("TLSv1.3");
    anonymous.init(null, new TrustManager[] {credential.trustManager()}, null);
    try (Transport server = new Transport("server", credential)) {
      Address address = server.listen(ANY_PORT, TransportTest::echo);
      try (Socket client =
          anonymous.getSocketFactory().createSocket(address.host(), address.port())) {
        assertThatThrownBy(() -> client.getInputStream().read()).isInstanceOf(IOException.class);
      }
    }
  }

  @Test
  void callersBeyondTheLimitOfHandshakesAreTurnedAwayUntilThereIsRoom() throws Exception {
    Credential credential = Credential.load(OURS);
    try (Transport server = new Transport("server", credential)) {
      Address address = server.listen(ANY_PORT, TransportTest::echo);
      List<Socket> slowCallers = new ArrayList<>();
      for (int i = 0; i < Transport.MAX_HANDSHAKES; i++) {
        slowCallers.add(new Socket(address.host(), address.port()));
      }
      try (Socket oneMore = new Socket(address.host(), address.port())) {
        assertThat(oneMore.getInputStream().read()).isEqualTo(-1);
      }
      slowCallers.get(0).setSoTimeout(1);
      assertThatThrownBy(() -> slowCallers.get(0).getInputStream().read())
          .isInstanceOf(SocketTimeoutException.class);
      slowCallers.get(0).setSoTimeout(0);

      for (Socket caller : slowCallers) {
        caller.shutdownOutput();
        caller.getInputStream().readAllBytes();
        caller.close();
      }

      assertThat(isAnswered(address, credential)).isTrue();
    }
  }

  @Test
  void anOversizedOrGarbledFrameCostsOnlyItsOwnLink() throws Exception {
    try (Transport server = new Transport("server", null)) {
      Address address = server.listen(ANY_PORT, TransportTest::echo);
      for (int length : new int[] {Transport.MAX_FRAME_BYTES + 1, -1, Integer.BYTES}) {
        try (Socket client = new Socket(address.host(), address.port())) {
          new DataOutputStream(client.getOutputStream())
              .writeLong((long) length << 32 | 0x7F7F7F7F);
          // A pulse may be due first. A close for silence would follow four of them.
          assertThat(client.getInputStream().readAllBytes())
              .isIn(new byte[0], new byte[Integer.BYTES]);
        }
      }
      assertThat(isAnswered(address, null)).isTrue();
    }
  }

  @Test
  void linksThatFurtherThreadsReadAreHandledOnOneThreadAndInOrder() throws Exception {
    int count = Transport.MAX_OWN_LINKS + 10;
    List<Message> script = LongStream.range(0, 200).<Message>mapToObj(Message.Lag::new).toList();
    Set<Thread> handlers = ConcurrentHashMap.newKeySet();
    CountDownLatch closes = new CountDownLatch(count);
    try (Transport server = new Transport("crowded", null, 2);
        Transport client = new Transport("client", null)) {
      Address address =
          server.listen(
              ANY_PORT,
              link ->
                  handler(
                      message -> {
                        handlers.add(Thread.currentThread());
                        if (message instanceof Message.Ship) {
                          throw new MalformedException("the end");
                        }
                        link.send(message);
                      },
                      () -> {
                        handlers.add(Thread.currentThread());
                        closes.countDown();
                      }));
      List<Link> links = new ArrayList<>();
      for (int i = 0; i < count; i++) {
        BlockingQueue<Message> echoed = new LinkedBlockingQueue<>();
        client.execute(
            () -> {
              links.add(client.dial(address, handler(echoed::add, () -> {})));
              script.forEach(links.get(links.size() - 1)::send);
            });
        for (Message message : script) {
          assertThat(echoed.poll(60, SECONDS)).isEqualTo(message);
        }
      }
      assertThat(Thread.getAllStackTraces().keySet())
          .filteredOn(thread -> thread.getName().startsWith("crowded-"))
          .hasSize(3);

      client.execute(() -> links.forEach(link -> link.send(new Message.Ship("host"))));

      assertThat(closes.await(60, SECONDS)).isTrue();
      assertThat(handlers).hasSize(1);
    }
  }

  @Test
  void aDialThatIsRefusedEndsInAClose() throws Exception {
    Address address;
    try (Transport server = new Transport("server", null)) {
      address = server.listen(ANY_PORT, TransportTest::echo);
    }
    assertThat(isAnswered(address, null)).isFalse();
  }

  @Test
  void refusesToListenBeyondLoopbackWithoutACredential() {
    try (Transport server = new Transport("server", null)) {
      assertThatThrownBy(() -> server.listen(new Address("0.0.0.0", 0), TransportTest::echo))
          .isInstanceOf(BadInputException.class)
          .hasMessageContaining("needs a credential");
    }
  }

  private static boolean isAnswered(Address address, @Nullable Credential credential)
      throws Exception {
    CompletableFuture<Boolean> answered = new CompletableFuture<>();
    Link.Handler handler =
        new Link.Handler() {
          @Override
          public void received(Message message) {
            answered.complete(message.equals(new Message.Ship("host")));
          }

          @Override
          public void closed() {
            answered.complete(false);
          }
        };
    try (Transport client = new Transport("client", credential)) {
      client.execute(() -> client.dial(address, handler).send(new Message.Ship("host")));
      return answered.get(60, SECONDS);
    }
  }

  private static Link.Handler echo(Link link) {
    return handler(link::send, () -> {});
  }

  private static Link.Handler handler(Consumer<Message> received, Runnable closed) {
    return new Link.Handler() {
      @Override
      public void received(Message message) {
        received.accept(message);
      }

      @Override
      public void closed() {
        closed.run();
      }
    };
  }
}
