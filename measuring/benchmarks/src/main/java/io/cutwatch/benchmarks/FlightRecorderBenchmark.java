package io.cutwatch.benchmarks;

import jdk.jfr.Event;
import jdk.jfr.Recording;
import jdk.jfr.StackTrace;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;

/** For comparison: a Flight Recorder event with no stack trace, recorded to memory. */
public class FlightRecorderBenchmark extends Timed {
  private final Recording recording = new Recording();
  private long nextKey;

  @StackTrace(false)
  static final class FlagChange extends Event {
    long key;
    boolean value;
  }

  @Setup
  public void start() {
    recording.enable(FlagChange.class);
    recording.setToDisk(false);
    recording.start();
  }

  @TearDown
  public void stop() {
    recording.close();
  }

  @Benchmark
  public void event() {
    FlagChange event = new FlagChange();
    event.key = nextKey++;
    event.value = true;
    event.commit();
  }
}
