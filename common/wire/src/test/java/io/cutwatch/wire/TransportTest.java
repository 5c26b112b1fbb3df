package io.cutwatch.wire;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.model.BadInputException;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransportTest {
  private static final Path OURS = Path.of("../../testing/credentials/ours.p12");
  private static final Path THEIRS = Path.of("../../testing/credentials/theirs.p12");
  private static final Address ANY_PORT = new Address(Address.LOOPBACK, 0);
  private static final Message HELLO = new Message.Ship("host");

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
  void callersBeyondTheLimitOfHandshakesWaitUntilThereIsRoom() throws Exception {
    Credential credential = Credential.load(OURS);
    var admitted = new Semaphore(0);
    try (Transport server = new Transport("server", credential);
        Transport client = new Transport("client", credential)) {
      Address address =
          server.listen(
              ANY_PORT,
              link -> {
                admitted.release();
                return echo(link);
              });
      List<Socket> slowCallers = new ArrayList<>();
      for (int i = 0; i < Listener.MAX_HANDSHAKES; i++) {
        slowCallers.add(new Socket(address.host(), address.port()));
      }
      admitted.acquire(Listener.MAX_HANDSHAKES);
      var answered = new CompletableFuture<Boolean>();
      Link.Handler oneMore =
          handler(echo -> answered.complete(true), () -> answered.complete(false));
      client.execute(() -> client.dial(address, oneMore).send(HELLO));

      assertThat(admitted.tryAcquire(300, MILLISECONDS)).isFalse();
      assertThat(answered).isNotDone();
      slowCallers.get(0).close();
      assertThat(answered.get(60, SECONDS)).isTrue();

      for (Socket caller : slowCallers) {
        caller.close();
      }
    }
  }

  @Test
  void aCallerThatDialsAgainResumesItsSessionAndKeepsItsBearer() throws Exception {
    Credential ofClient = Credential.load(OURS);
    BlockingQueue<Bearer> bearers = new LinkedBlockingQueue<>();
    try (Transport server = new Transport("server", Credential.load(OURS))) {
      Address address =
          server.listen(
              ANY_PORT,
              link ->
                  handler(
                      message -> {
                        bearers.add(link.bearer());
                        link.send(message);
                      },
                      () -> {}));
      SSLSessionContext sessions = ofClient.sslContextForIssuedClients().getClientSessionContext();
      Set<Long> creationTimes = new HashSet<>();
      for (int dial = 0; dial < 3; dial++) {
        assertThat(isAnswered(address, ofClient)).isTrue();
        Collections.list(sessions.getIds())
            .forEach(id -> creationTimes.add(sessions.getSession(id).getCreationTime()));
      }

      assertThat(creationTimes).hasSize(1);
      assertThat(bearers).containsExactly(Bearer.CLUSTER, Bearer.CLUSTER, Bearer.CLUSTER);
    }
  }

  @Test
  void aHandshakeThatIsGivenUpEndsWithNoAlertInTheClear() throws Exception {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Transport client = new Transport("client", Credential.load(OURS))) {
      var address = new Address(Address.LOOPBACK, server.getLocalPort());
      Link link =
          CompletableFuture.supplyAsync(
                  () -> client.dial(address, new Undecided(first -> null)), client)
              .join();
      try (Socket caller = server.accept()) {
        var in = new DataInputStream(caller.getInputStream());
        in.skipNBytes(3); // The hello's type and version.
        in.skipNBytes(in.readUnsignedShort());
        client.execute(link::close);

        assertThat(in.readAllBytes()).isEmpty();
      }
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void framesOfEverySizeArriveWholeAndInOrderThoughTheReaderPauses(boolean tls) throws Exception {
    Credential credential = tls ? Credential.load(OURS) : null;
    var random = new SplittableRandom(1);
    List<Message.Bytes> script = new ArrayList<>();
    for (int id = 0; id < 300; id++) {
      byte[] bytes = new byte[id == 7 ? 8_000_000 : random.nextInt(2 << random.nextInt(20))];
      random.nextBytes(bytes);
      script.add(new Message.Bytes(id, new Page(bytes, bytes.length)));
    }
    BlockingQueue<Message> heard = new LinkedBlockingQueue<>();
    CompletableFuture<Link> accepted = new CompletableFuture<>();
    try (Transport server = new Transport("server", credential);
        Transport client = new Transport("client", credential)) {
      Address address = server.listen(ANY_PORT, link -> pausing(link, accepted, heard));
      Link sender = on(client, () -> client.dial(address, handler(message -> {}, () -> {})));
      client.execute(() -> sender.send(new Message.Ship("host")));
      Link reader = accepted.get(60, SECONDS);

      client.execute(() -> script.forEach(sender::send));
      assertThat(on(client, sender::isWritable)).isFalse();
      assertThat(heard).isEmpty();
      server.execute(() -> reader.setReading(true));

      for (Message.Bytes sent : script) {
        Message.Bytes got = (Message.Bytes) heard.poll(60, SECONDS);
        assertThat(got.id()).isEqualTo(sent.id());
        assertThat(Arrays.mismatch(got.page().bytes(), sent.page().bytes())).isEqualTo(-1);
      }
      assertThat(on(client, sender::isWritable)).isTrue();
    }
  }

  private static Link.Handler pausing(
      Link link, CompletableFuture<Link> paused, BlockingQueue<Message> later) {
    return handler(
        message -> {
          if (message instanceof Message.Ship) {
            link.setReading(false);
            paused.complete(link);
          } else {
            later.add(message);
          }
        },
        () -> {});
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLastMessageBeforeACloseArrives(boolean tls) throws Exception {
    Credential credential = tls ? Credential.load(OURS) : null;
    try (Transport server = new Transport("server", credential)) {
      Address address =
          server.listen(
              ANY_PORT,
              link ->
                  handler(
                      message -> {
                        link.send(message);
                        link.close();
                      },
                      () -> {}));

      assertThat(isAnswered(address, credential)).isTrue();
    }
  }

  @Test
  void aDozingLoopReadsOnlyItsUrgentLinksUntilTheDozeEnds() throws Exception {
    BlockingQueue<String> events = new LinkedBlockingQueue<>();
    try (Transport server = new Transport("server", null);
        Transport client = new Transport("client", null)) {
      Address address = server.listen(ANY_PORT, TransportTest::echo);
      Link patient =
          on(client, () -> client.dial(address, handler(m -> events.add("patient"), () -> {})));
      Link urgent =
          on(client, () -> client.dial(address, handler(m -> events.add("urgent"), () -> {})));
      Runnable sendOnBoth = () -> List.of(patient, urgent).forEach(link -> link.send(HELLO));
      client.execute(() -> patient.setPatient(true));
      client.execute(sendOnBoth);
      assertThat(List.of(events.take(), events.take())).containsOnly("patient", "urgent");

      client.execute(
          () -> {
            sendOnBoth.run();
            client.after(1_900, () -> events.add("nearly over"));
            client.doze(2_000, () -> events.add("over"));
          });

      assertThat(List.of(events.take(), events.take(), events.take(), events.take()))
          .containsExactly("urgent", "nearly over", "patient", "over");
    }
  }

  @Test
  void aCallerThatFallsSilentGetsPulsesAndIsThenClosed() throws Exception {
    try (Transport server = new Transport("server", null)) {
      Address address = server.listen(ANY_PORT, TransportTest::echo);
      try (Socket client = new Socket(address.host(), address.port())) {
        assertThat(client.getInputStream().readAllBytes()).isEqualTo(new byte[4 * Integer.BYTES]);
      }
    }
  }

  private static <T> T on(Transport transport, Supplier<T> work) throws Exception {
    return CompletableFuture.supplyAsync(work, transport).get(60, SECONDS);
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
