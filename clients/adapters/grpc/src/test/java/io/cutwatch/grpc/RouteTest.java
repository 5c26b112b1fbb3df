package io.cutwatch.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.Probe;
import io.grpc.Attributes;
import io.grpc.Grpc;
import java.net.InetSocketAddress;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RouteTest {
  @ParameterizedTest
  @CsvSource({"127.0.0.1, 0", "127.0.0.2, 1", "::1, 1"})
  void aLaterAddressOfLocalhostMayFollowARefusal(String address, int doubts) {
    Attributes connection =
        Attributes.newBuilder()
            .set(Grpc.TRANSPORT_ATTR_REMOTE_ADDR, new InetSocketAddress(address, 443))
            .build();
    assertThat(new Route("localhost:443").use(Probe.open("a"), connection, false))
        .isEqualTo(doubts);
  }
}
