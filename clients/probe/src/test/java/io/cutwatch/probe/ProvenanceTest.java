package io.cutwatch.probe;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.history.Provenance;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ProvenanceTest {
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource
  void aSpoolRootIsAHostAndAMachineHasOneClock(Application language) throws Exception {
    Path root = directory.resolve("one");
    Path otherRoot = directory.resolve("other");
    language.start(root).destroyForcibly().waitFor();
    Shipment.probe(root, "b", StampKind.DIRECT).open().close();
    Shipment.probe(otherRoot, "c", StampKind.DIRECT).open().close();

    Provenance provenance = provenanceOf(root, "a");
    assertThat(provenance.isSameHost(provenanceOf(root, "b"))).isTrue();
    Provenance other = provenanceOf(otherRoot, "c");
    assertThat(provenance.isSameHost(other)).isFalse();
    assertThat(provenance.sharesClock(other)).isTrue();
  }

  private static Provenance provenanceOf(Path root, String process) throws IOException {
    try (Shipment shipment = new Shipment(root, process)) {
      return shipment.shipAll().provenance;
    }
  }
}
