package io.cutwatch.probe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.probe.spool.Spool;
import io.cutwatch.probe.spool.SpoolRun;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProbeBuilderTest {
  @TempDir Path root;

  @Test
  void withNoRunTheProbeDoesNothing() {
    try (Probe probe = open("a", "CUTWATCH_RUN", "")) {
      probe.flag("x").set(true);
      ByteBuffer buffer = ByteBuffer.allocate(4);
      probe.channel().stamp(buffer);
      assertThat(buffer.position()).isZero();
      probe.accept(buffer);

      assertThat(buffer.hasRemaining()).isFalse();
      assertThat(probe.isEnabled()).isFalse();
      assertThat(probe.stamp()).isEmpty();
      assertThat(probe.stampText()).isEmpty();
      assertThat(root).isEmptyDirectory();
    }
  }

  @Test
  void theEnvironmentGivesTheSettings() throws IOException {
    try (Probe direct = open("a", "CUTWATCH_STAMPS", "Direct");
        Probe limited = open("b", "CUTWATCH_SPOOL_LIMIT", "64MiB")) {
      assertThat(direct.stamp()).hasSize(16);
      assertThat(limited.isEnabled()).isTrue();
      assertThat(new Spool(root).runs()).extracting(SpoolRun::name).containsExactly("../a run");
    }
  }

  @Test
  void badSettingsAreRefusedWithTheirCause() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> open("a", "CUTWATCH_STAMPS", "both"))
        .withMessageContaining("vector or direct");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> open("a", "CUTWATCH_SPOOL_LIMIT", "lots"))
        .withMessageContaining("CUTWATCH_SPOOL_LIMIT");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> open("a", "CUTWATCH_SPOOL_LIMIT", "1k"))
        .withMessageContaining("at least");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> open("", "CUTWATCH_STAMPS", ""))
        .withMessageContaining("process's name");
  }

  @Test
  void aSpoolThatCannotBeCreatedFailsAtOnce() throws IOException {
    Path file = Files.createFile(root.resolve("file"));

    assertThatThrownBy(() -> open("a", "CUTWATCH_SPOOL", file.toString()))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining(file.toString());
  }

  private Probe open(String process, String variable, String value) {
    Map<String, String> environment = new HashMap<>();
    environment.put("CUTWATCH_RUN", "../a run");
    environment.put("CUTWATCH_SPOOL", root.toString());
    environment.put(variable, value);
    return new ProbeBuilder(process, environment).open();
  }
}
