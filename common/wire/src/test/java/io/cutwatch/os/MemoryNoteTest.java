package io.cutwatch.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class MemoryNoteTest {
  /** A start, which says whether it believes a note, and then leaves its own. */
  static final class Start {
    public static void main(String[] unused) {
      try (var note = new MemoryNote("test")) {
        System.out.println("believed=" + note.read(Path.of("/dev/shm")).isPresent());
        note.begin(new byte[1]);
      }
    }
  }

  @Test
  @Tag("root")
  void aNoteThatCannotBeReplacedIsNotBelieved() throws Exception {
    String starts =
        "mount -t tmpfs shm /dev/shm && \"$@\" && \"$@\" && mount -o remount,ro /dev/shm && \"$@\"";
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    Process shell =
        new ProcessBuilder(
                "unshare",
                "-m",
                "sh",
                "-c",
                starts,
                "-",
                java,
                "-cp",
                classes,
                Start.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(shell.inputReader().lines().filter(line -> line.startsWith("believed=")))
        .containsExactly("believed=false", "believed=true", "believed=false");
    assertThat(shell.waitFor()).isZero();
  }
}
