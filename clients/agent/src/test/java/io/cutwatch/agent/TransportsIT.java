package io.cutwatch.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import program.Peer;

class TransportsIT extends TwoPeers {
  @ParameterizedTest
  @ValueSource(strings = {"socket", "nio", "async", "netty-nio", "netty-epoll"})
  void whatWasSentOrdersItsReaderAndNothingElseDoes(String transport) throws Exception {
    converse(peer("client"), peer("server"), transport);
  }

  @ParameterizedTest
  @ValueSource(strings = {"socket", "nio", "async", "netty-nio", "netty-epoll"})
  void datagramsCarryTheSameCausesAsSharedMemory(String transport) throws Exception {
    keepApart();
    converse(peer("client"), peer("server"), transport);
  }

  @Test
  void tlsCarriesCauses() throws Exception {
    String keys = directory.resolve("keys.p12").toString();
    String keytool = Jvm.OWN_JDK.resolve("bin/keytool").toString();
    String options = "-genkeypair -keyalg EC -dname CN=peer -storepass secret -keystore";
    String[] command =
        Stream.of(Stream.of(keytool), Stream.of(options.split(" ")), Stream.of(keys))
            .flatMap(words -> words)
            .toArray(String[]::new);
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    converse(securePeer("client", keys), securePeer("server", keys), "tls");
  }

  private Jvm securePeer(String name, String keys) throws IOException {
    return started(
        new Jvm(
            Jvm.OWN_JDK,
            run.environment(name),
            rules(""),
            "-Dcutwatch.process=" + name,
            "-Djavax.net.ssl.keyStore=" + keys,
            "-Djavax.net.ssl.keyStorePassword=secret",
            "-Djavax.net.ssl.trustStore=" + keys,
            "-Djavax.net.ssl.trustStorePassword=secret",
            Peer.class.getName()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"socket", "nio", "async", "netty-epoll"})
  void aNewerJdkCarriesCauses(String transport) throws Exception {
    Optional<Path> jdk;
    try (Stream<Path> all = Files.list(Jvm.OWN_JDK.getParent())) {
      jdk = all.filter(home -> home.getFileName().toString().matches("\\D*2[1-9]\\D.*")).findAny();
    }
    assumeTrue(jdk.isPresent(), "no JDK of 21 or later is installed");
    converse(
        started(Jvm.of(jdk.get(), run, "client", rules(""), Peer.class)),
        started(Jvm.of(jdk.get(), run, "server", rules(""), Peer.class)),
        transport);
  }

  private void converse(Jvm client, Jvm server, String transport) throws Exception {
    server.does("take listen", "drop listen", "listen " + port + " " + transport);
    server.does("take after-listen", "drop after-listen");
    client.does("take connect", "drop connect");
    join("line", client, port, server, port, transport);
    client.does("take listen", "drop listen", "take after-listen", "drop after-listen");
    server.does("take connect", "drop connect");
    exchange("new", client, server);
    handOver("shutdown", client, "shutdown line", server, "receive line 1");
    handOver("close", server, "close line", client, "receive line 1");

    join("line", client, port, server, port, transport);
    makeBusy(client, server);
    exchange("busy", client, server);

    server.does("take refusal", "drop refusal");
    assertThat(client.ask("connect refused " + (port + 1) + " " + transport)).contains("refused");
    client.does("take refusal");
    var races =
        new ArrayList<>(List.of("new-after-large", "new-early", "busy-after-large", "busy-early"));
    if (!transport.equals("tls")) { // Its handshake follows the accept.
      races.add("after-listen");
    }
    assertOutcome(1, races.toArray(String[]::new));
  }

  private static void exchange(String age, Jvm client, Jvm server) throws IOException {
    handOver(age + "-greeting", server, "send line 1", client, "receive line 1");
    handOver(age + "-request", client, "send line 100", server, "receive line 100");
    handOver(age + "-large", server, "send line 8000000", client, "receive line 8000000");
    race(age + "-after-large", server, client);
    handOver(age + "-file", client, "sendfile line 8000000", server, "receive line 8000000");
    handOver(age + "-after-file", client, "send line 1", server, "receive line 1");
    handOver(age + "-sizes", client, "scatter line 5000000", server, "receive line 5000000");
    race(age + "-early", client, server);
  }

  @ParameterizedTest
  @ValueSource(strings = {"socket", "nio"})
  void bytesThatAreSeenToBeAvailableCarryTheirCauses(String transport) throws Exception {
    Jvm client = peer("client");
    Jvm server = peer("server");
    join(client, server, transport);
    makeBusy(client, server);
    client.does("take polled", "drop polled", "trickle line 7");
    server.does("poll line 7", "take polled", "receive line 3", "poll line 4", "receive line 4");
    server.does("poll line 0");
    handOver("closed", client, "close line", server, "receive line 1");
    assertOutcome(0);
  }
}
