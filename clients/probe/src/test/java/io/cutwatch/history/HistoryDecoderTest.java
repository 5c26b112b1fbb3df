package io.cutwatch.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryDecoderTest {
  private static final long LAST_TIME = (1L << HistoryDecoder.TIME_BITS) - 1;

  private record Decoded(int type, int end, long time, long position, long wall, String detail) {}

  @ParameterizedTest
  @EnumSource
  void readsWhatAProbeWrote(StampKind kind) {
    List<Decoded> records = decode(everyKindOfRecord(kind), Integer.MAX_VALUE);
    assertThat(records)
        .map(Decoded::type)
        .containsAll(IntStream.rangeClosed(0, HistoryDecoder.HEARD).boxed().toList());
    assertThat(records)
        .filteredOn(record -> record.type == HistoryFormat.RAISE_KEY)
        .map(record -> record.detail + " at " + record.wall)
        .startsWith("17 at 1000", "017 at 1000", "clé at 300000");
  }

  @ParameterizedTest
  @EnumSource
  void theSizeOfThePiecesMakesNoDifference(StampKind kind) {
    byte[] history = everyKindOfRecord(kind);
    List<Decoded> whole = decode(history, Integer.MAX_VALUE);
    assertThat(whole.get(whole.size() - 1).end).isEqualTo(history.length);
    for (int piece = 1; piece < 20; piece++) {
      assertThat(decode(history, piece)).isEqualTo(whole);
    }
  }

  @ParameterizedTest
  @EnumSource
  void wrongBytesAreRefusedOrKeepTheClocksInOrder(StampKind kind) {
    SplittableRandom random = new SplittableRandom(1);
    byte[] history = everyKindOfRecord(kind);
    for (int trial = 0; trial < 5_000; trial++) {
      byte[] bytes = history.clone();
      int from = random.nextInt(bytes.length);
      int highBit = random.nextBoolean() ? 0x80 : 0;
      for (int i = from; i < Math.min(bytes.length, from + 1 + trial % 12); i++) {
        bytes[i] = (byte) (random.nextInt() | highBit);
      }
      List<Decoded> records = decodeUntilCorrupt(bytes, Integer.MAX_VALUE);
      assertThat(decodeUntilCorrupt(bytes, 1 + trial % 7)).isEqualTo(records);
      assertThat(records).map(Decoded::time).isSorted().allMatch(time -> time <= LAST_TIME);
      assertThat(records).map(Decoded::position).isSorted();
      assertThat(records).map(Decoded::wall).isSorted();
    }
  }

  @ParameterizedTest
  @EnumSource
  void runsOfReceivesReadAsTheyDoOneByOne(StampKind kind) {
    SplittableRandom random = new SplittableRandom(1);
    int total = 0;
    for (int trial = 0; trial < 20_000; trial++) {
      byte[] bytes = new byte[40];
      for (int i = 0; i < bytes.length; i++) {
        bytes[i] = (byte) (random.nextInt(256) & (random.nextInt(6) == 0 ? 0xff : 0xfe));
      }
      long time = new long[] {3, 1L << 30, LAST_TIME - 200}[trial % 3];
      HistoryDecoder run = new HistoryDecoder();
      HistoryDecoder single = new HistoryDecoder();
      for (HistoryDecoder decoder : List.of(run, single)) {
        decoder.resume(kind == StampKind.DIRECT, time, 0, 0);
        decoder.feed(bytes, 0, 1 + trial % bytes.length);
      }
      int[] peers = new int[6];
      long[] words = new long[12];
      int end = run.nextReceives(5_000, peers, words, 0, peers.length);
      for (int i = 0; i < end; i++, total++) {
        assertThat(single.next()).isEqualTo(HistoryDecoder.HEARD);
        assertThat(peers[i]).isEqualTo(single.argument());
        assertThat(words[2 * i]).isEqualTo(single.heardAt());
        assertThat(words[2 * i + 1]).isEqualTo(single.sentAt());
      }
      assertThat(run.offset()).isEqualTo(single.offset());
      assertThat(run.time()).isEqualTo(single.time());
    }
    assertThat(total).isGreaterThan(5_000);
  }

  @Test
  void readsAnExtendedRecordAndRefusesAnUnknownOne() {
    byte[] start = everyKindOfRecord(StampKind.DIRECT);
    byte[] history = Arrays.copyOf(start, start.length + 3);
    history[start.length] = (byte) HistoryFormat.extendedHead(HistoryFormat.RAISED_TWICE);
    history[start.length + 1] = 5;
    assertThat(decode(history, 1))
        .last()
        .extracting(Decoded::type, Decoded::detail)
        .containsExactly(HistoryFormat.RAISED_TWICE, "5");

    history[start.length] = (byte) HistoryFormat.extendedHead(HistoryFormat.LAST_TYPE + 1);
    assertThatThrownBy(() -> decode(history, 1)).hasMessageContaining("does not know");
  }

  @ParameterizedTest
  @ValueSource(bytes = {1, 2})
  void readsEarlierVersions(byte version) {
    byte[] history = everyKindOfRecord(StampKind.DIRECT);
    byte[] released = history.clone();
    released[1] = version;
    assertThat(decode(released, 1)).isEqualTo(decode(history, 1));
  }

  @Test
  void refusesAnotherVersion() {
    byte[] history = everyKindOfRecord(StampKind.DIRECT);
    history[1] = HistoryFormat.VERSION + 1;
    assertThatThrownBy(() -> decode(history, 1))
        .isInstanceOf(CorruptHistoryException.class)
        .hasMessageContaining("not supported");
  }

  @Test
  void refusesASecondOpening() {
    byte[] once = everyKindOfRecord(StampKind.VECTOR);
    once[0] = (byte) HistoryFormat.head(HistoryFormat.OPEN, 0);
    byte[] twice = ByteBuffer.allocate(2 * once.length).put(once).put(once).array();
    assertThatThrownBy(() -> decode(twice, 1)).hasMessageContaining("opens exactly once");
  }

  @Test
  void refusesATimeThatNoStampCouldCarry() {
    byte[] heard = {0, 0};
    byte[] raised = {(byte) HistoryFormat.head(HistoryFormat.RAISE, 0), 0};
    for (byte[] record : List.of(heard, raised)) {
      HistoryDecoder decoder = new HistoryDecoder();
      decoder.resume(true, LAST_TIME, 0, 0);
      decoder.feed(record, 0, record.length);
      assertThatThrownBy(decoder::next).isInstanceOf(CorruptHistoryException.class);
    }
  }

  private static byte[] everyKindOfRecord(StampKind kind) {
    ScriptedProbe scripted = ScriptedProbe.open("run", "a", 1, kind, 1_000);
    Probe probe = scripted.probe();
    Probe peer = ScriptedProbe.open("run", "b", 2, kind, 0).probe();
    peer.flag("up").set(true);
    peer.accept(new byte[] {1, 2, 3});
    probe.accept(peer.stamp());
    probe.flag("up").set(true, "a note");
    probe.keyedFlag("lock").set(17, true);
    probe.keyedFlag("lock").set("017", true);
    scripted.setWall(300_000);
    probe.keyedFlag("lock").set("clé", true);
    probe.keyedFlag("lock").set(17, false);
    probe.accept(new byte[0]);
    probe.accept(new byte[] {1, 2, 3});
    probe.flag("up").set(false);
    scripted.beginGap();
    probe.flag("up").set(true);
    scripted.endGap();
    scripted.restart();
    probe.close();
    return scripted.bytes();
  }

  private static List<Decoded> decode(byte[] history, int piece) {
    List<Decoded> records = new ArrayList<>();
    decode(history, piece, records);
    return records;
  }

  private static List<Decoded> decodeUntilCorrupt(byte[] history, int piece) {
    List<Decoded> records = new ArrayList<>();
    try {
      decode(history, piece, records);
    } catch (CorruptHistoryException e) {
      assertThat(e).message().isNotBlank();
    }
    return records;
  }

  private static void decode(byte[] history, int piece, List<Decoded> into) {
    HistoryDecoder in = new HistoryDecoder();
    for (int limit = 0; limit < history.length; ) {
      limit += Math.min(piece, history.length - limit);
      in.feed(Arrays.copyOf(history, limit), in.offset(), limit);
      for (int type = in.next(); type != HistoryDecoder.INCOMPLETE; type = in.next()) {
        String detail = type == HistoryFormat.RAISE_KEY ? in.key() : Long.toString(in.argument());
        into.add(new Decoded(type, in.offset(), in.time(), in.position(), in.wall(), detail));
      }
    }
  }
}
