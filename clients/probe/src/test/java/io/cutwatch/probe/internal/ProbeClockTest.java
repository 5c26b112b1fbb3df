package io.cutwatch.probe.internal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProbeClockTest {
  private static final long START_MICROS = 1_800_000_000_000_000L;

  private final AtomicLong readings = new AtomicLong();
  private final ProbeClock.Shared shared =
      new ProbeClock.Shared(() -> START_MICROS + readings.getAndIncrement() / 20);

  @Test
  void probesThatTakeTurnsNeverShareAMicrosecond() {
    ProbeClock[] probes = {new ProbeClock(shared), new ProbeClock(shared), new ProbeClock(shared)};

    assertThat(LongStream.range(0, 100).map(turn -> probes[(int) turn % 3].getAsLong()).toArray())
        .isSorted()
        .doesNotHaveDuplicates();
  }

  @Test
  void aProbeDoesNotWaitForItself() {
    new ProbeClock(shared);
    var probe = new ProbeClock(shared);
    LongStream.range(0, 100).forEach(call -> probe.getAsLong());

    assertThat(readings).hasValue(100);
  }

  @Test
  void aFrozenClockHoldsUpNoCall() {
    var frozen = new ProbeClock.Shared(() -> START_MICROS);
    var first = new ProbeClock(frozen);
    var second = new ProbeClock(frozen);

    assertThat(first.getAsLong()).isEqualTo(second.getAsLong());
  }
}
