package io.cutwatch.probe;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.scripted.ScriptedProbe;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class OtherRunsTest {
  @ParameterizedTest
  @CsvSource({"DIRECT,DIRECT", "DIRECT,VECTOR", "VECTOR,DIRECT", "VECTOR,VECTOR"})
  void aSoundStampIsRecordedLikeNoStampEvenIfItIsTainted(StampKind sent, StampKind received) {
    ScriptedProbe receiver = ScriptedProbe.open("tonight", "b", 0xb, received);
    ScriptedProbe unstamped = ScriptedProbe.open("tonight", "b", 0xb, received);
    for (int night = 0; night < 1000; night++) {
      Probe sender = ScriptedProbe.open("night " + night, "a", 0xa, sent).probe();
      receiver.probe().accept(sender.stamp());
      sender.accept(new byte[] {1});
      receiver.probe().channel().accept(ByteBuffer.wrap(sender.stamp()));
      unstamped.probe().acceptText("");
      unstamped.probe().acceptText("");
    }

    assertThat(receiver.bytes()).isEqualTo(unstamped.bytes());
    receiver.probe().close();
    receiver.probe().accept(lastNights(sent).stamp());
    assertThat(receiver.probe().stamp()).isEqualTo(unstamped.probe().stamp());
  }

  @ParameterizedTest
  @CsvSource({"DIRECT,DIRECT", "DIRECT,VECTOR", "VECTOR,DIRECT", "VECTOR,VECTOR"})
  void everyBitFlipAndTruncationIsStillDamage(StampKind sent, StampKind received) {
    byte[] stamp = lastNights(sent).stamp();
    ScriptedProbe receiver = ScriptedProbe.open("tonight", "b", 0xb, received);
    for (int bit = 0; bit < 8 * stamp.length; bit++) {
      byte[] flipped = stamp.clone();
      flipped[bit / 8] ^= (byte) (1 << (bit % 8));
      receiver.probe().accept(flipped);
    }
    for (int length = 1; length < stamp.length; length++) {
      receiver.probe().accept(Arrays.copyOf(stamp, length));
    }

    assertThat(DecodedHistory.of(receiver).count("damage")).isEqualTo(9L * stamp.length - 1);
  }

  @ParameterizedTest
  @EnumSource
  void aChannelFromAnotherRunIsNoDamage(StampKind kind) {
    Probe sender = lastNights(kind);
    ScriptedProbe receiver = ScriptedProbe.open("tonight", "b", 0xb, kind);
    Channel out = sender.channel();
    Channel in = receiver.probe().channel();
    for (int key = 0; key < 3; key++) {
      sender.keyedFlag("lock").set(key, true);
      in.accept(out.stamp());
    }
    receiver.probe().close();

    assertThat(DecodedHistory.of(receiver).count("unstamped")).isEqualTo(3);
    assertThat(DecodedHistory.of(receiver).count("damage")).isZero();
    assertThat(DecodedHistory.of(receiver).heard).isEmpty();
  }

  @Test
  void aStampThatShowsNoRunIsDamageInAnother() {
    ScriptedProbe receiver = ScriptedProbe.open("tonight", "b", 0xb, StampKind.DIRECT);
    receiver.probe().acceptText("sgAAAAAADQAAAAAAZH93QQ");

    assertThat(DecodedHistory.of(receiver).records).containsExactly("open b", "damage");
  }

  private static Probe lastNights(StampKind kind) {
    Probe probe = ScriptedProbe.open("last night", "a", 0xa, kind).probe();
    probe.flag("leader").set(true);
    return probe;
  }
}
