package io.cutwatch.launch;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.wire.Address;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalNodeTest {
  @Test
  void lastWordsAreNotThoseOfAnEarlierLife(@TempDir Path directory) throws Exception {
    Files.writeString(directory.resolve("node-1.log"), "cutwatch: it is not a member\n");
    LocalNode node = new LocalNode(Address.parse("127.0.0.1:1"), directory.resolve("node-1"));
    assertThat(node.lastWords()).isEmpty();

    node.start(new ProcessBuilder("echo", "cutwatch: the disk is full")).waitFor();
    assertThat(node.lastWords()).isEqualTo("cutwatch: the disk is full");

    node.start(new ProcessBuilder("true")).waitFor();
    assertThat(node.lastWords()).isEmpty();
  }
}
