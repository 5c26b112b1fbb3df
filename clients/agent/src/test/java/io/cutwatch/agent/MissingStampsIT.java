package io.cutwatch.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.harness.Handover;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import program.Peer;

class MissingStampsIT extends TwoPeers {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  @Test
  void bytesThroughAProxyAreADoubtAndARealOverlapIsStillFound() throws Exception {
    Jvm client = peer("client");
    Jvm server = peer("server").does("listen " + port + " socket");
    try (var proxy = new ServerSocket(port + 1, 1, LOOPBACK);
        var onward = new Socket(LOOPBACK, port)) {
      join("line", client, port + 1, server, port, "socket");
      try (Socket inward = proxy.accept()) {
        relay(inward, onward);
        relay(onward, inward);
        makeBusy(client, server);
        handOver("up", client, "send line 5", server, "receive line 5");
        handOver("down", server, "send line 5", client, "receive line 5");
        race("too-early", client, server);
        client.does("take real", "send line 1");
        server.does("receive line 1", "take real");
        client.does("drop real");
        assertOutcome(3, "real");
      }
    }
  }

  private static void relay(Socket from, Socket to) {
    CompletableFuture.runAsync(
        () -> {
          try {
            from.getInputStream().transferTo(to.getOutputStream());
          } catch (IOException closed) {
            // The test is over.
          }
        },
        task -> new Thread(task).start());
  }

  @Test
  void aPeerWithNoAgentGetsTheSameBytesAndWhatItRelaysIsADoubt() throws Exception {
    Jvm client = peer("client");
    Jvm plain = started(Jvm.of(run, "plain", null, Peer.class));
    Jvm server = peer("server").does("listen " + (port + 1) + " nio");
    join(client, plain, "socket");
    join("onward", plain, port + 1, server, port + 1, "socket");
    makeBusy(client, plain);
    client.does("take up", "drop up", "send line 9");
    plain.does("receive line 9", "send onward 9");
    server.does(
        "receive onward 9", "take up", "drop up", "take down", "drop down", "send onward 9");
    plain.does("receive onward 9", "send line 9");
    client.does("receive line 9", "take down");
    assertThat(client.errors()).containsOnlyOnce(port + " have no stamp");
    assertOutcome(2);
  }

  @Test
  void aPortThatIsNotNamedOrdersNothing() throws Exception {
    Jvm client = peer("client");
    Jvm server = peer("server").does("listen " + unnamedPort + " socket");
    join("line", client, unnamedPort, server, unnamedPort, "socket");
    handOver("heartbeat", client, "send line 1", server, "receive line 1");
    assertOutcome(0, "heartbeat");
  }

  @Test
  void aSlowReaderHasHeardOnlyWhatItHasRead() throws Exception {
    Jvm client = peer("client");
    Jvm server = peer("server");
    join(client, server, "socket");
    client.does("take read", "drop read", "trickle line 20");
    client.does("take unread", "drop unread", "trickle line 20");
    server.does("receive line 20", "take read", "take unread");
    assertOutcome(0, "unread");
  }

  @Test
  void aReaderThatIsBehindByMoreThanIsKeptHasADoubt() throws Exception {
    keepApart();
    Jvm client = started(Jvm.of(run, "client", rules("notices-per-second: 999999999"), Peer.class));
    Jvm server = peer("server");
    join(client, server, "nio");
    client.does("send line 1");
    server.does("receive line 1");
    client.does("trickle line 20000", "take late", "drop late", "send line 1");
    server.does("receive line 20001", "take late");
    assertOutcome(1);
  }

  /** The first notice covers all that was offered, and the one that would correct it is lost. */
  @Test
  void bytesThatTakeThePlaceOfAShortWritesRestAreNoFalseAlarm() throws Exception {
    keepApart();
    Jvm client = peer("client");
    Jvm server = peer("server");
    join(client, server, "nio");
    client.does("take late", "offer line 40000000");
    server.does("receive line 1", "udp " + port);
    client.does("drop late").begin("fill line 40000000");
    server.does("receive line 39999999");
    assertThat(client.answer()).isEqualTo("ok");
    Handover.awaitShipped(run);
    server.does("take late").kill();
    client.kill();
    assertThat(Outcomes.keys(run, BOTH)).isEmpty();
    assertThat(Outcomes.gaps(run, BOTH)).singleElement().asString().contains("could not send");
  }

  @Test
  void newsCrossesARelayThoughEveryBudgetIsSpent() throws Exception {
    keepApart();
    Jvm[] peers = new Jvm[3];
    for (int i = 0; i < peers.length; i++) {
      peers[i] = started(Jvm.of(run, "peer-" + i, rules("notices-per-second: 1"), Peer.class));
    }
    join(peers[0], peers[1], "socket");
    join(
        "onward",
        peers[1],
        port + 1,
        peers[2].does("listen " + (port + 1) + " socket"),
        port + 1,
        "socket");
    peers[0].does("trickle line 50", "take news", "drop news", "trickle line 50");
    peers[1].does("receive line 50", "trickle onward 50", "receive line 50", "trickle onward 50");
    peers[2].does("receive onward 100", "take news");
    assertOutcome(0);
  }

  @Test
  void oneHostNeedsNoUdpAndNoBudget() throws Exception {
    try (var unused = new DatagramSocket(port, LOOPBACK)) {
      Jvm client = started(Jvm.of(run, "client", rules("notices-per-second: 1"), Peer.class));
      Jvm server = peer("server");
      join(client, server, "nio");
      makeBusy(client, server);
      client.does("take early", "trickle line 20000", "drop early");
      server.does("receive line 20000", "take early", "drop early");
      join("bulk", client, port, server, port, "nio");
      client.does("take short", "offer bulk 40000000", "drop short").begin("fill bulk 40000000");
      server.does("receive bulk 40000000", "take short");
      assertThat(client.answer()).isEqualTo("ok");
      assertOutcome(0, "early");
    }
  }

  @Test
  void aStreamWithUrgentBytesStaysWholeAndWhatFollowsThemIsADoubt() throws Exception {
    Jvm client = peer("client");
    Jvm server = peer("server");
    join(client, server, "socket");
    server.does("inline line");
    client.does("send line 1", "urge line");
    server.does("receive line 2");
    makeBusy(client, server);
    handOver("down", server, "send line 1", client, "receive line 1");
    handOver("up", client, "send line 1", server, "receive line 1");
    assertOutcome(1);
  }

  @Test
  void aResetCarriesTheStampOfItsClose() throws Exception {
    Jvm client = peer("client");
    Jvm server = peer("server");
    join(client, server, "socket");
    handOver("first", client, "send line 1", server, "receive line 1");
    handOver("reset", client, "reset line", server, "receive line 1");
    assertOutcome(0);
  }

  @Test
  void theEndOfAKilledPeerIsADoubtAndItsRestartIsHeardAgain() throws Exception {
    Jvm client = peer("client");
    Jvm server = peer("server");
    join(client, server, "socket");
    server.does("send line 1", "take killed", "drop killed").kill();
    client.does("receive line 1");
    assertThat(client.ask("receive line 1")).isEqualTo("java.io.EOFException");
    client.does("take killed", "drop killed", "close line");
    Jvm restarted = peer("server");
    join(client, restarted, "socket");
    handOver("restarted", restarted, "send line 1", client, "receive line 1");
    race("early", restarted, client);
    assertOutcome(1, "early");
  }

  @Test
  void closingASocketAgainLeavesTheNextWithItsDescriptorAlone() throws Exception {
    Jvm client = peer("client");
    Jvm server = peer("server").does("listen " + port + " nio");
    join("old", client, port, server, port, "nio");
    client.does("close old");
    join("line", client, port, server, port, "nio");
    handOver("before", client, "send line 1", server, "receive line 1");
    assertThat(client.does("close old").ask("shutdown old")).contains("ClosedChannelException");
    handOver("after", client, "send line 1", server, "receive line 1");
    assertOutcome(0);
  }

  @Test
  void theProgramCanHaveTheUdpPortAndItsTcpIsThenADoubt() throws Exception {
    keepApart();
    Jvm client = peer("client");
    Jvm server = peer("server");
    join(client, server, "socket");
    server.does("udp " + port);
    handOver("unheard", client, "send line 1", server, "receive line 1");
    assertOutcome(1);
  }

  @Test
  void aUdpPortThatIsTakenIsNamedAndItsTcpIsADoubt() throws Exception {
    keepApart();
    try (var unused = new DatagramSocket(port, LOOPBACK)) {
      Jvm client = peer("client");
      Jvm server = peer("server");
      join(client, server, "socket");
      handOver("up", client, "send line 1", server, "receive line 1");
      handOver("down", server, "send line 1", client, "receive line 1");
      assertThat(server.errors()).contains(port + " is not free");
      assertOutcome(2);
    }
  }
}
