package io.cutwatch.probe;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.history.Origin;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OriginTest {
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource
  void aSpoolRootIsAHostAndAMachineHasOneClock(Application language) throws Exception {
    Path root = directory.resolve("one");
    Path otherRoot = directory.resolve("other");
    language.start(root).destroyForcibly().waitFor();
    Shipment.probe(root, "b", StampKind.DIRECT).open().close();
    Shipment.probe(otherRoot, "c", StampKind.DIRECT).open().close();

    Origin origin = originOf(root, "a");
    assertThat(origin.isSameHost(originOf(root, "b"))).isTrue();
    Origin other = originOf(otherRoot, "c");
    assertThat(origin.isSameHost(other)).isFalse();
    assertThat(origin.sharesClock(other)).isTrue();
  }

  private static Origin originOf(Path root, String process) throws IOException {
    try (Shipment shipment = new Shipment(root, process)) {
      return shipment.shipAll().origin;
    }
  }
}
