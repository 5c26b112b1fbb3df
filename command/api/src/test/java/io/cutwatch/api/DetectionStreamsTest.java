package io.cutwatch.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class DetectionStreamsTest {
  @Test
  void readsWholeLinesWithoutAskingForTheBacklog() {
    InputStream byteByByte =
        new ByteArrayInputStream("id: 1\ndata: Zürich\n".getBytes(UTF_8)) {
          @Override
          public synchronized int read(byte[] into, int offset, int length) {
            return super.read(into, offset, 1);
          }

          @Override
          public synchronized int available() {
            throw new AssertionError("a chunked stream would now decode its whole backlog");
          }
        };

    List<String> lines = DetectionStreams.lines(byteByByte).lines().toList();

    assertThat(lines).containsExactly("id: 1", "data: Zürich");
  }
}
