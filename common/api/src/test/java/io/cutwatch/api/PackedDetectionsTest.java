package io.cutwatch.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.model.Detection;
import io.cutwatch.wire.DetectionCodec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PackedDetectionsTest {
  private static final Detection FOUND =
      new Detection("Z\u00fcrich", "i", Map.of(), List.of(), null, null, List.of());

  @Test
  void readsWhatIsWantedWithoutAskingForTheBacklog() throws IOException {
    assertThat(readAfterTheFirst(three()))
        .containsExactly(new Reported(2, FOUND), new Reported(3, FOUND));
  }

  @Test
  void aDetectionThatBreaksOffIsAnError() throws IOException {
    byte[] whole = three();
    assertThatThrownBy(() -> readAfterTheFirst(Arrays.copyOf(whole, whole.length - 1)))
        .isInstanceOf(EOFException.class);
  }

  private static byte[] three() throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = new DataOutputStream(bytes);
    for (long sequence = 1; sequence <= 3; sequence++) {
      PackedDetections.writeSignOfLife(out);
      PackedDetections.write(out, sequence, FOUND.instance(), DetectionCodec.encode(FOUND));
    }
    return bytes.toByteArray();
  }

  private static List<Reported> readAfterTheFirst(byte[] bytes) throws IOException {
    InputStream byteByByte =
        new ByteArrayInputStream(bytes) {
          @Override
          public synchronized int read(byte[] into, int offset, int length) {
            return super.read(into, offset, 1);
          }

          @Override
          public synchronized int available() {
            throw new AssertionError("a chunked stream would now decode its whole backlog");
          }
        };
    List<Reported> found = new ArrayList<>();
    var reader = new PackedDetections.Reader(byteByByte);
    boolean more = true;
    while (more) {
      more = reader.next(sequence -> sequence > 1, found::add);
    }
    return found;
  }
}
