package io.cutwatch.probe;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.scripted.ScriptedProbe;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How keys and names are stored. {@link SameBytesTest} holds the other languages to the same. */
class KeyPartsTest {
  private final ScriptedProbe process =
      ScriptedProbe.openLive("r", "a", "h", 1, StampKind.DIRECT, 0);

  @Test
  void aPartIsStoredAlikeWhateverStandsBesideIt() {
    List<String> rows =
        List.of("row\udcc8", "row\udcc9", "x".repeat(1019), "x".repeat(5000), "x".repeat(5001));
    for (String row : rows) {
      String alone = stored(row);

      assertThat(stored(Key.of(row, "write"))).isEqualTo(alone + ",write");
      assertThat(stored(Key.of(7, row, row))).isEqualTo("7," + alone + "," + alone);
    }
    assertThat(rows.stream().map(this::stored)).doesNotHaveDuplicates();
    assertThat(gapsAtTheEnd()).isZero();
  }

  @Test
  void partsThatDoNotFitTogetherBecomeOneAndLeaveAGap() {
    assertThat(stored(("x".repeat(300) + ",").repeat(15))).doesNotContain(",");
    assertThat(gapsAtTheEnd()).isOne();
  }

  @Test
  void thatIsNoGapIfNoWatchCouldNameSoMany() {
    assertThat(stored(("x".repeat(300) + ",").repeat(16))).doesNotContain(",");
    assertThat(gapsAtTheEnd()).isZero();
  }

  @Test
  void bytesStandForTheirContent() {
    ByteBuffer binary = ByteBuffer.wrap(new byte[] {'r', (byte) 0xe6, (byte) 0x9d, ','});

    assertThat(Key.of("東京".getBytes(UTF_8), binary)).isEqualTo("東京,r\udce6\udc9d%2C");
    assertThat(binary.position()).isZero();
  }

  @Test
  void aGaugesNameMayBeAsLongAsAFlags() {
    String name = "g".repeat(1024);

    process.probe().gauge(name);

    assertThat(DecodedHistory.of(process).last(1)).containsExactly("flag " + name + " (gauge)");
  }

  private String stored(String key) {
    process.probe().keyedFlag("k").mark(key);
    String record = DecodedHistory.of(process).last(1).get(0);
    return record.substring("lower k[".length(), record.length() - 1);
  }

  private long gapsAtTheEnd() {
    process.probe().close();
    return DecodedHistory.of(process).count("gap");
  }
}
