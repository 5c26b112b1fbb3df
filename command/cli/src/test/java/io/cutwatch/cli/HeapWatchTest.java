package io.cutwatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.launch.ExitStatus;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HeapWatchTest {
  @Test
  void aProcessEndsThoughALibrarySwallowsItsOutOfMemoryError() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classPath = System.getProperty("java.class.path");
    Process node =
        new ProcessBuilder(java, "-Xmx32m", "-cp", classPath, Glutton.class.getName())
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(node.waitFor()).isEqualTo(ExitStatus.FAILED);
      assertThat(new String(node.getInputStream().readAllBytes(), UTF_8))
          .contains("heap is exhausted");
    } finally {
      node.destroyForcibly();
    }
  }

  static final class Glutton {
    private Glutton() {}

    public static void main(String[] arguments) throws InterruptedException {
      Lifetime.begin();
      Lifetime.endIfTheHeapRunsOut();
      List<byte[]> kept = new ArrayList<>();
      try {
        while (kept.add(new byte[1 << 16])) {
          Thread.yield();
        }
      } catch (OutOfMemoryError swallowed) {
        kept.clear();
      }
      Thread.currentThread().join();
    }
  }
}
