package io.cutwatch.grpc;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EnvelopeTest {
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {16, 300, 5000, 70_000})
  void noMessageGrowsPastALimitOf1000BytesOrMore(int stampBytes) throws IOException {
    byte[] stamp = bytes(stampBytes, 256);
    for (int trial = 0; trial < 500; trial++) {
      byte[] message = bytes(random.nextInt(1 << random.nextInt(18)), 1 << random.nextInt(9));
      byte[] given = message.clone();
      InputStream enclosed = Envelope.withinAnyLimit(stamp, given);
      if (enclosed == null) {
        assertThat(given).isEqualTo(message);
      } else {
        assertThat(enclosed.available()).isBetween(message.length, Math.max(1000, message.length));
        Envelope opened = requireNonNull(Envelope.open(enclosed));
        assertThat(opened.stamp()).isEqualTo(stamp);
        assertThat(requireNonNull(opened.message()).readAllBytes()).isEqualTo(message);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 972, 973, 1000, 1024, 1500, 4 << 20})
  void textHasRoomForADirectStampAndNoiseOnlyIfItIsShort(int size) {
    assertThat(Envelope.withinAnyLimit(bytes(16, 256), bytes(size, 64))).isNotNull();
    assertThat(Envelope.withinAnyLimit(bytes(16, 256), bytes(size, 256)) != null)
        .isEqualTo(size <= 972);
  }

  @Test
  void oneThatIsCutShortIsAnError() throws IOException {
    byte[] whole =
        requireNonNull(Envelope.withinAnyLimit(bytes(16, 256), bytes(1000, 16))).readAllBytes();
    for (int length = 8; length < whole.length; length++) {
      InputStream cut = new ByteArrayInputStream(Arrays.copyOf(whole, length));
      assertThatIOException().isThrownBy(() -> Envelope.open(cut));
    }
  }

  private byte[] bytes(int length, int values) {
    byte[] bytes = new byte[length];
    for (int i = 0; i < length; i++) {
      bytes[i] = (byte) random.nextInt(values);
    }
    return bytes;
  }
}
