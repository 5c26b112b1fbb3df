package io.cutwatch.probe;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.internal.DirectStamp;
import io.cutwatch.probe.internal.Hash;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Short records are written one way and long ones another, so each field crosses each length. */
class RecordLengthsTest {
  private static final long[] EDGES =
      LongStream.of(0, 6, 7, 13, 14, 20, 21, 28, 32).flatMap(RecordLengthsTest::edge).toArray();

  private static final long[] KEYS =
      LongStream.of(0, 6, 13, 20, 27, 34, 41, 48, 55, 62)
          .flatMap(RecordLengthsTest::edge)
          .toArray();

  private final ScriptedProbe script = ScriptedProbe.open("run", "a", 0xa1, StampKind.DIRECT, 0);
  private final Probe probe = script.probe();

  @Test
  void changesKeepTheirFlagKeyAndWallTime() {
    for (int flag = 0; flag <= 512; flag++) {
      probe.flag("f" + flag);
    }
    List<String> names = List.of("f0", "f3", "f4", "f511", "f512");
    names.forEach(probe::keyedFlag);
    List<String> expected = new ArrayList<>();
    long wall = 0;
    for (String name : names) {
      for (long elapsed : EDGES) {
        for (long key : KEYS) {
          for (boolean value : new boolean[] {true, false}) {
            script.setWall(wall += elapsed);
            probe.flag(name).set(value);
            script.setWall(wall += elapsed);
            probe.keyedFlag(name).set(key, value);
            String change = (value ? "raise " : "lower ") + name;
            expected.addAll(List.of(change, change + "[" + key + "]"));
          }
        }
      }
    }

    DecodedHistory history = DecodedHistory.of(script);
    assertThat(history.last(expected.size())).isEqualTo(expected);
    assertThat(history.wall).isEqualTo(wall);
  }

  @Test
  void receivesKeepTheirPeerAndTimeWhetherAheadOrBehind() {
    long time = 1L << 40;
    probe.accept(stamp(0, time++));
    List<String> expected = new ArrayList<>();
    for (long peer = 0x100; peer < 0x100 + 140_000; ) { // Many full tables, and numbers of 18 bits.
      for (long edge : EDGES) {
        for (long sentAt : new long[] {time - edge, time + edge}) {
          probe.accept(stamp(++peer, sentAt));
          probe.accept(stamp(peer, sentAt));
          probe.accept(stamp(peer, sentAt + 1));
          time = Math.max(time, sentAt) + 2;
          String id = Long.toHexString(peer);
          expected.add("peer " + id);
          expected.add("heard " + id + "@" + sentAt);
          expected.add("heard " + id + "@" + (sentAt + 1));
        }
      }
    }

    DecodedHistory history = DecodedHistory.of(script);
    assertThat(history.last(expected.size())).isEqualTo(expected);
    assertThat(probe.stamp()).isEqualTo(stamp(0xa1, history.time));
  }

  @Test
  void stampsWhoseTimesShareTheirLowBitsHaveTheirOwnChecks() {
    for (long time = 2; time < 1L << 34; time += 1L << 31) {
      probe.accept(stamp(0xb2, time - 1));
      assertThat(List.of(probe.stamp(), probe.stamp())).containsOnly(stamp(0xa1, time));
    }
  }

  private static LongStream edge(long bits) {
    return LongStream.of((1L << bits) - 1, 1L << bits);
  }

  private static byte[] stamp(long sender, long time) {
    ByteBuffer stamp = ByteBuffer.allocate(16);
    DirectStamp.put(stamp, Hash.of(2, "run"), sender, 2 * time);
    return stamp.array();
  }
}
