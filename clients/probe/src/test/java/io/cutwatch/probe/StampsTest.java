package io.cutwatch.probe;

import static java.util.concurrent.CompletableFuture.runAsync;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.internal.PeerTable;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class StampsTest {
  @Test
  void aDirectReceiveIsRecordedOnlyWhenItBringsNews() {
    ScriptedProbe a = open(0xa, StampKind.DIRECT);
    ScriptedProbe b = open(0xb, StampKind.DIRECT);
    b.probe().accept(a.probe().stamp());
    byte[] older = stampAfterEvent(a);
    byte[] newer = stampAfterEvent(a);
    b.probe().accept(newer);
    b.probe().accept(newer);
    b.probe().accept(older);
    b.probe().accept(b.probe().stamp());

    assertThat(newer).hasSize(16);
    assertThat(DecodedHistory.of(b).records).containsExactly("open p", "peer a", "heard a@2");
  }

  @Test
  void aRepeatedDirectStampIsSkippedOnlyIfItIsWholeAndWasRecorded() {
    byte[] stamp = stampAfterEvent(open(0xa, StampKind.DIRECT));
    ScriptedProbe receiver = open(0xb, StampKind.DIRECT);
    receiver.probe().accept(new byte[stamp.length]);
    receiver.beginGap();
    receiver.probe().accept(stamp);
    receiver.endGap();
    receiver.probe().accept(stamp);
    assertThat(DecodedHistory.of(receiver).heard).containsKey(0xaL);

    for (int at = 0; at < stamp.length; at++) {
      byte[] damaged = stamp.clone();
      damaged[at]++;
      receiver.probe().accept(damaged);
    }
    assertThat(DecodedHistory.of(receiver).count("damage")).isEqualTo(1 + stamp.length);

    receiver.probe().close();
    receiver.probe().accept(stamp);
    assertThat(receiver.probe().stamp()).hasSize(1);
  }

  @Test
  void aStampShowsWhatItsThreadAcceptedEvenIfAnotherThreadRecordedIt() {
    ScriptedProbe sender = open(0xa, StampKind.DIRECT);
    List<byte[]> stamps = Stream.generate(() -> stampAfterEvent(sender)).limit(30_000).toList();
    Probe shared = open(0xb, StampKind.DIRECT).probe();
    AtomicInteger turns = new AtomicInteger();
    Runnable acceptAndAnswer =
        () -> {
          ScriptedProbe listener = open(0xc, StampKind.DIRECT);
          for (int turn; (turn = turns.getAndIncrement()) < 3 * stamps.size(); ) {
            shared.accept(stamps.get(turn / 3));
            byte[] answer = shared.stamp();
            assertThat(directTime(answer)).isGreaterThan(directTime(stamps.get(turn / 3)));
            listener.probe().accept(answer);
          }
          assertThat(DecodedHistory.of(listener).count("damage")).isZero();
        };

    Stream.generate(() -> runAsync(acceptAndAnswer, task -> new Thread(task).start()))
        .limit(3)
        .toList()
        .forEach(CompletableFuture::join);
  }

  @Test
  void vectorEntriesPassThroughAProcessWithNoFlagsAndAreRecordedBeforeTheNextEvent() {
    ScriptedProbe a = open(0xa, StampKind.VECTOR);
    ScriptedProbe relay = open(0xb, StampKind.VECTOR);
    ScriptedProbe c = open(0xc, StampKind.VECTOR);
    relay.probe().accept(stampAfterEvent(a));
    relay.probe().accept(stampAfterEvent(a));
    c.probe().acceptText(relay.probe().stampText());
    assertThat(DecodedHistory.of(c).records).containsExactly("open p");

    c.probe().flag("x").set(true);
    assertThat(DecodedHistory.of(c).last(3)).containsExactly("peer a", "heard a@2", "raise x");
    assertThat(DecodedHistory.of(c).time).isEqualTo(3);
  }

  @ParameterizedTest
  @EnumSource
  void aStandingDoubtComesBeforeEachChangeEachStampAndTheClose(StampKind kind) {
    ScriptedProbe process = ScriptedProbe.open("run", "a", 0xa, kind);
    Probe probe = process.probe();
    Flag leader = probe.flag("leader");
    KeyedFlag lock = probe.keyedFlag("lock");
    probe.acceptLostFromNowOn();
    leader.set(true);
    lock.set(7, true);
    probe.stampText();
    probe.channel().stamp();
    probe.close();
    byte[] last = probe.stamp();

    assertThat(DecodedHistory.of(process).records)
        .endsWith(
            "doubt", "raise leader", "doubt", "raise lock[7]", "doubt", "doubt", "doubt", "closed");
    assertThat(last).as("a stamp after the close").hasSizeGreaterThan(1);
  }

  @ParameterizedTest
  @EnumSource
  void everyBitFlipTruncationAndExtensionIsDamage(StampKind kind) {
    ScriptedProbe sender = wellInformed(kind);
    for (byte[] stamp : List.of(sender.probe().stamp(), sender.probe().channel().stamp())) {
      List<byte[]> damaged = new ArrayList<>();
      for (int bit = 0; bit < 8 * stamp.length; bit++) {
        byte[] flipped = stamp.clone();
        flipped[bit / 8] ^= (byte) (1 << (bit % 8));
        damaged.add(flipped);
      }
      for (int length = 1; length < stamp.length + 20; length++) {
        if (length != stamp.length) {
          damaged.add(Arrays.copyOf(stamp, length));
        }
      }
      for (byte[] bytes : damaged) {
        ScriptedProbe receiver = open(0xb, kind);
        receiver.probe().channel().accept(bytes);
        receiver.probe().channel().accept(ByteBuffer.wrap(bytes));
        assertThat(DecodedHistory.of(receiver).records)
            .containsExactly("open p", "damage", "damage");
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void randomBytesAndTextAreDamage(StampKind kind) {
    Random random = new Random(7);
    ScriptedProbe receiver = open(0xb, kind);
    Channel channel = receiver.probe().channel();
    for (int i = 0; i < 50_000; i++) {
      byte[] noise = new byte[1 + random.nextInt(40)];
      random.nextBytes(noise);
      noise[0] = (byte) random.nextInt(7);
      channel.accept(noise);
    }
    receiver.probe().acceptText("not base64!");
    ByteBuffer huge = ByteBuffer.allocate(1 << 20);
    receiver.probe().accept(huge);

    assertThat(huge.hasRemaining()).isFalse();
    assertThat(DecodedHistory.of(receiver).count("damage")).isEqualTo(50_002);
    assertThat(DecodedHistory.of(receiver).heard).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aStampOfAnotherKindOrFromOnesOwnFutureIsDamage(StampKind kind) {
    StampKind other = kind == StampKind.DIRECT ? StampKind.VECTOR : StampKind.DIRECT;
    for (ScriptedProbe sender : List.of(open(0xa, other), open(0xb, kind))) {
      ScriptedProbe receiver = open(0xb, kind);
      receiver.probe().accept(stampAfterEvent(sender));
      assertThat(DecodedHistory.of(receiver).records).containsExactly("open p", "damage");
    }
  }

  @ParameterizedTest
  @EnumSource
  void taintTravelsOnAndComesBeforeWhatWasHeard(StampKind kind) {
    ScriptedProbe a = open(0xa, kind);
    ScriptedProbe b = open(0xb, kind);
    ScriptedProbe c = open(0xc, kind);
    a.probe().accept(new byte[] {1, 2, 3});
    b.probe().channel().accept(a.probe().channel().stamp());
    c.probe().accept(b.probe().stamp());
    c.probe().accept(b.probe().stamp());
    c.probe().close();

    assertThat(DecodedHistory.of(c).records)
        .startsWith("open p", "taint")
        .containsOnlyOnce("taint");
    assertThat(DecodedHistory.of(c).heard).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource
  void buffersOfEitherByteOrderCarryTheSameBytes(StampKind kind) {
    Probe sender = wellInformed(kind).probe();
    for (ByteOrder order : List.of(ByteOrder.BIG_ENDIAN, ByteOrder.LITTLE_ENDIAN)) {
      ByteBuffer buffer = ByteBuffer.allocateDirect(3 + sender.maxStampBytes()).order(order);
      sender.stamp(buffer.position(3));
      assertThat(buffer.flip().position(3)).isEqualTo(ByteBuffer.wrap(sender.stamp()));

      ScriptedProbe receiver = open(0xb, kind);
      receiver.probe().accept(buffer);
      receiver.probe().close();
      assertThat(buffer.hasRemaining()).isFalse();
      assertThat(DecodedHistory.of(receiver).heard).containsKey(0xaL);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aStampThatDoesNotFitIsDamageButLeavesTheChannelSound(StampKind kind) {
    Channel out = wellInformed(kind).probe().channel();
    ScriptedProbe receiver = open(0xb, kind);
    Channel in = receiver.probe().channel();
    ByteBuffer small = ByteBuffer.allocate(8);
    out.stamp(small);
    out.stamp(ByteBuffer.allocate(0));
    out.stamp(ByteBuffer.allocate(1000).asReadOnlyBuffer());
    in.accept(small.flip());
    in.accept(out.stamp());
    receiver.probe().close();

    assertThat(DecodedHistory.of(receiver).count("damage")).isOne();
    assertThat(DecodedHistory.of(receiver).heard).containsKey(0xaL);
  }

  @ParameterizedTest
  @EnumSource
  void aReceiveAfterTheCloseMakesLaterStampsUnreadable(StampKind kind) {
    ScriptedProbe a = open(0xa, kind);
    ScriptedProbe b = open(0xb, kind);
    a.probe().close();
    b.probe().accept(a.probe().stamp());
    assertThat(DecodedHistory.of(b).count("damage")).isZero();

    a.probe().accept(stampAfterEvent(b));
    b.probe().accept(a.probe().stamp());
    assertThat(DecodedHistory.of(b).count("damage")).isOne();
    assertThat(DecodedHistory.of(a).last(1)).containsExactly("closed");
  }

  @Test
  void aChannelSendsOnlyWhatChanged() {
    ScriptedProbe sender = wellInformed(StampKind.VECTOR);
    Channel channel = sender.probe().channel();
    assertThat(channel.stamp().length).isGreaterThan(40);
    assertThat(channel.stamp()).hasSize(5);

    stampAfterEvent(sender);
    assertThat(channel.stamp()).hasSize(8);
  }

  @Test
  void aChannelNoticesALostRepeatedOrReorderedStamp() {
    assertThat(damageAfterDelivering(0, 1, 2)).isZero();
    assertThat(damageAfterDelivering(1, 2)).isEqualTo(2);
    assertThat(damageAfterDelivering(0, 2)).isOne();
    assertThat(damageAfterDelivering(0, 1, 1, 2)).isOne();
    assertThat(damageAfterDelivering(0, 2, 1)).isOne();
  }

  @Test
  void aDifferenceOutsideItsChannelIsDamage() {
    ScriptedProbe receiver = open(0xb, StampKind.VECTOR);
    receiver.probe().accept(wellInformed(StampKind.VECTOR).probe().channel().stamp());

    assertThat(DecodedHistory.of(receiver).records).containsExactly("open p", "damage");
  }

  @Test
  void aFullDirectTableForgetsPeersAndLosesNothing() {
    ScriptedProbe receiver = hearingMorePeersThanFit(StampKind.DIRECT);

    assertThat(DecodedHistory.of(receiver).heard.size()).isEqualTo(PeerTable.CAPACITY + 10);
    assertThat(DecodedHistory.of(receiver).count("damage")).isZero();
  }

  @Test
  void entriesThatAFullVectorClockCannotHoldAreDamage() {
    ScriptedProbe receiver = hearingMorePeersThanFit(StampKind.VECTOR);

    assertThat(DecodedHistory.of(receiver).count("damage")).isEqualTo(11);
    assertThat(receiver.probe().stamp().length).isLessThan(receiver.probe().maxStampBytes());
  }

  private static ScriptedProbe hearingMorePeersThanFit(StampKind kind) {
    ScriptedProbe receiver = open(0, kind);
    for (int id = 1; id <= PeerTable.CAPACITY + 10; id++) {
      receiver.probe().accept(stampAfterEvent(open(id, kind)));
    }
    return receiver;
  }

  private static long damageAfterDelivering(int... order) {
    Channel out = wellInformed(StampKind.VECTOR).probe().channel();
    List<byte[]> stamps = List.of(out.stamp(), out.stamp(), out.stamp());
    ScriptedProbe receiver = open(0xb, StampKind.VECTOR);
    Channel in = receiver.probe().channel();
    for (int index : order) {
      in.accept(stamps.get(index));
    }
    return DecodedHistory.of(receiver).count("damage");
  }

  private static ScriptedProbe wellInformed(StampKind kind) {
    ScriptedProbe probe = open(0xa, kind);
    for (int id = 0x100; id < 0x105; id++) {
      probe.probe().accept(stampAfterEvent(open(id, kind)));
    }
    stampAfterEvent(probe);
    return probe;
  }

  private static byte[] stampAfterEvent(ScriptedProbe probe) {
    probe.probe().keyedFlag("event").set(probe.length(), true);
    return probe.probe().stamp();
  }

  private static long directTime(byte[] stamp) {
    int clockBits = 13 + 8 * (stamp[11] >> 5 & 3);
    long field = ByteBuffer.wrap(stamp).order(ByteOrder.LITTLE_ENDIAN).getLong(6);
    return (field & ((1L << clockBits) - 1)) / 2;
  }

  private static ScriptedProbe open(long id, StampKind kind) {
    return ScriptedProbe.open("run", "p", id, kind);
  }
}
