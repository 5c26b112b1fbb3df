package io.cutwatch.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Attributes;
import io.grpc.Grpc;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class ConnectionsTest {
  private final Connections connections = new Connections();
  private final Attributes atClient = transport(40_000, 443);

  @Test
  void aDirectConnectionIsKnownForOneServiceWhileItLasts() {
    connections.learn(atClient, "Store", Connections.idAtServer(transport(443, 40_000)));
    assertThat(connections.opensEnvelopes(atClient, "Store")).isTrue();
    assertThat(connections.opensEnvelopes(atClient, "Ledger")).isFalse();
    assertThat(connections.opensEnvelopes(transport(40_000, 443), "Store")).isFalse();
  }

  @Test
  void oneThatEndsAtAProxyIsNot() {
    connections.learn(atClient, "Store", Connections.idAtServer(transport(443, 40_001)));
    assertThat(connections.opensEnvelopes(atClient, "Store")).isFalse();
  }

  @Test
  void norIsOneWithNoAddresses() {
    connections.learn(Attributes.EMPTY, "Store", Connections.idAtServer(Attributes.EMPTY));
    assertThat(connections.opensEnvelopes(Attributes.EMPTY, "Store")).isFalse();
  }

  private static Attributes transport(int localPort, int remotePort) {
    InetAddress host = InetAddress.getLoopbackAddress();
    return Attributes.newBuilder()
        .set(Grpc.TRANSPORT_ATTR_LOCAL_ADDR, new InetSocketAddress(host, localPort))
        .set(Grpc.TRANSPORT_ATTR_REMOTE_ADDR, new InetSocketAddress(host, remotePort))
        .build();
  }
}
