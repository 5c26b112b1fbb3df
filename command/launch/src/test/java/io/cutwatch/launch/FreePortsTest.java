package io.cutwatch.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.UnixOperatingSystemMXBean;
import io.cutwatch.launch.FreePorts.Range;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FreePortsTest {
  @ParameterizedTest
  @CsvSource({"32768,60999", "16384,32767", "1024,60999", "10009,65535"})
  void noPortOfANodeCanBeTakenByAnOutgoingConnection(int lowest, int highest) {
    int[] firstPorts = FreePorts.firstPorts(9, new Range(lowest, highest));
    assertThat(firstPorts).isNotEmpty();
    assertThat(
            IntStream.of(firstPorts)
                .flatMap(first -> IntStream.range(first, first + 9))
                .filter(port -> (port >= lowest && port <= highest) || port > 65_535))
        .isEmpty();
  }

  @Test
  void whereOutgoingConnectionsMayTakeAnyPortSoMayNodes() {
    assertThat(FreePorts.firstPorts(9, new Range(1024, 65_535))).contains(10_000, 65_527);
  }

  @Test
  void portsThatAreChosenButNotYetBoundAreNotChosenAgain() {
    List<Address> chosen = FreePorts.forNodes(2);
    for (Address node : chosen) {
      assertThatThrownBy(() -> FreePorts.forNodes(1, node.port()))
          .hasMessage("found no free ports for 1 nodes");
    }
  }

  @Test
  void twoNodesShareAllTheirPortsOrNone() {
    assertThat(FreePorts.firstPorts(9, new Range(32_768, 60_999)))
        .contains(10_000, 10_003)
        .doesNotContain(10_001, 10_002);
  }

  @Test
  void aProcessThatChoosesManyPortsHoldsFewHandles() {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long before = system.getOpenFileDescriptorCount();
    for (int cluster = 0; cluster < 3 * PortClaims.MOST_HELD; cluster++) {
      FreePorts.forNodes(1);
    }
    assertThat(system.getOpenFileDescriptorCount() - before).isLessThan(2 * PortClaims.MOST_HELD);
  }

  @Test
  void theOutgoingRangeIsTheOneThatTheKernelUses() throws IOException {
    Range outgoing = FreePorts.outgoing();
    try (var socket = new ServerSocket(0, 1, InetAddress.getByName(Address.LOOPBACK))) {
      assertThat(socket.getLocalPort()).isBetween(outgoing.lowest(), outgoing.highest());
    }
  }
}
