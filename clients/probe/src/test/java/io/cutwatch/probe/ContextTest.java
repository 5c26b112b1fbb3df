package io.cutwatch.probe;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ContextTest {
  @Test
  void itGoesBeforeEachNoteAndItsFailureLosesNoChange(@TempDir Path root) throws IOException {
    Iterator<String> traces = List.of("trace-1", "trace-2", "trace-3", "trace-4").iterator();
    try (Probe probe = Probe.builder("a").run("r").spool(root).context(traces::next).open()) {
      probe.flag("leader").set(true);
      probe.keyedFlag("lock").hold(7, "taken").close("let go");
      probe.gauge("depth").set(3, "grew");
      probe.flag("leader").set(false, "deposed");
    }

    try (Stream<Path> files = Files.walk(root)) {
      Path spool = files.filter(file -> file.toString().endsWith(".spool")).findAny().orElseThrow();
      assertThat(Files.readString(spool, ISO_8859_1))
          .containsSubsequence(
              "trace-1",
              "trace-2: taken",
              "trace-3: let go",
              "trace-4: grew",
              "no context: java.util.NoSuchElementException: deposed");
    }
  }
}
