package io.cutwatch.shipper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.HostRequest;
import io.cutwatch.wire.Transport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManyRunsTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final String STEM = "語".repeat(250);
  private static final int STEM_BYTES = 750;

  @TempDir Path directory;

  @Test
  void aShipperRetiresFromRunsWhoseNamesWouldOutgrowAFrame() throws Exception {
    List<String> names =
        IntStream.rangeClosed(0, Transport.MAX_FRAME_BYTES / STEM_BYTES)
            .mapToObj(number -> STEM + number)
            .toList();
    try (TestCluster cluster = new TestCluster(directory, 1, null)) {
      cluster.setRuns(
          names.stream()
              .map(name -> new ClusterView.Run(name, ClusterView.RunState.RUNNING, List.of()))
              .toList());
      var config =
          new ShipperConfig("host", directory.resolve("spool"), cluster.addresses, null, null);
      try (Shipper shipper = Shipper.start(config)) {
        assertThat(shipper.retire(PATIENCE)).isTrue();
      }

      List<HostRequest.Retire> parts =
          cluster.requests.stream()
              .filter(HostRequest.Retire.class::isInstance)
              .map(HostRequest.Retire.class::cast)
              .distinct()
              .toList();
      assertThat(parts.stream().flatMap(part -> part.runs().stream()).sorted().toList())
          .isEqualTo(names.stream().sorted().toList());
      assertThat(parts.stream().filter(part -> !part.stays()))
          .containsExactly(parts.get(parts.size() - 1));
    }
  }
}
