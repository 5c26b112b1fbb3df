package io.cutwatch.probe.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A stamp that another run left behind should count as no stamp, however old that run was. */
class RunTagTest {
  private static final int RUNS = 2_000;

  @Test
  void aYoungRunsStampLeavesNoTrace() {
    assertThat(runsThatLeaveATrace(1L << 10)).isEmpty();
  }

  /** Eight bits of a tag are equal in one pair of runs in 256. */
  @Test
  void oneWithAShortTagSeldomDoes() {
    assertThat(runsThatLeaveATrace(1L << 30)).hasSizeLessThan(2 * RUNS / 256);
  }

  /** That is a gap only if a match depends on it. */
  @Test
  void oneWithNoTagIsADoubt() {
    assertThat(historyAfter(stamp("last night", 1L << 40)))
        .isEqualTo(historyAfter(Stamps.unreadable()));
  }

  private static int[] runsThatLeaveATrace(long clock) {
    byte[] unstamped = historyAfter(new byte[0]);
    return IntStream.range(0, RUNS)
        .filter(night -> !Arrays.equals(historyAfter(stamp("night " + night, clock)), unstamped))
        .toArray();
  }

  private static byte[] stamp(String run, long clock) {
    ByteBuffer stamp = ByteBuffer.allocate(DirectStamp.BYTES);
    DirectStamp.put(stamp, RunKeys.of(run).direct(), 0xa, clock);
    return stamp.array();
  }

  private static byte[] historyAfter(byte[] stamp) {
    ScriptedProbe receiver = ScriptedProbe.open("tonight", "b", 0xb, StampKind.DIRECT);
    receiver.probe().accept(stamp);
    receiver.probe().close();
    return receiver.bytes();
  }
}
