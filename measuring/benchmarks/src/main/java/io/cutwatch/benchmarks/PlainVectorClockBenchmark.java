package io.cutwatch.benchmarks;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import org.openjdk.jmh.annotations.Benchmark;

/**
 * For comparison: an uncompressed clock of 600 longs, 4,800 bytes a message, that records nothing.
 */
public class PlainVectorClockBenchmark extends Timed {
  private final long[] clock = new long[PROCESSES];
  private final LongBuffer message =
      ByteBuffer.allocateDirect(PROCESSES * Long.BYTES)
          .order(ByteOrder.LITTLE_ENDIAN)
          .asLongBuffer();

  @Benchmark
  public synchronized LongBuffer send() {
    clock[0]++;
    return message.clear().put(clock);
  }

  @Benchmark
  public synchronized long[] receive() {
    for (int i = 0; i < PROCESSES; i++) {
      clock[i] = Math.max(clock[i], message.get(i));
    }
    clock[0]++;
    return clock;
  }
}
