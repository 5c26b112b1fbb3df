package io.cutwatch.benchmarks;

import static io.cutwatch.benchmarks.NewsStamps.STAMP_BYTES;

import io.cutwatch.probe.Flag;
import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;

/** A probe with direct stamps on a real spool, which is released after each batch of calls. */
@SuppressWarnings("NullAway.Init")
public class DirectBenchmark extends Timed {
  private static final int BATCH = 2048;

  private final ByteBuffer outgoing = ByteBuffer.allocateDirect(STAMP_BYTES);
  private ScratchSpool spool;
  private Probe probe;
  private Flag flag;
  private KeyedFlag lock;
  private long nextKey;

  /** A batch of stamps to receive. */
  @State(Scope.Thread)
  public static class Inbox {
    private final ByteBuffer stamps = ByteBuffer.allocateDirect(BATCH * STAMP_BYTES);
    private final NewsStamps peers = new NewsStamps(PROCESSES, 1);

    @Setup(Level.Invocation)
    public void fill() {
      peers.fill(stamps);
    }

    @TearDown
    public void checkThatNoneWasDamaged(DirectBenchmark benchmark) {
      NewsStamps.checkThatNoneWasDamaged(benchmark.probe);
    }
  }

  @Setup
  public void open() throws IOException {
    spool = new ScratchSpool(StampKind.DIRECT);
    probe = spool.open("a");
    flag = probe.flag("leader");
    lock = probe.keyedFlag("lock");
  }

  @TearDown
  public void close() throws IOException {
    spool.close();
  }

  @Benchmark
  public ByteBuffer send() {
    probe.stamp(outgoing.clear());
    return outgoing;
  }

  @Benchmark
  @OperationsPerInvocation(BATCH)
  public void receive(Inbox inbox) throws IOException {
    for (int at = 0; at < BATCH * STAMP_BYTES; at += STAMP_BYTES) {
      probe.accept(inbox.stamps.limit(at + STAMP_BYTES).position(at));
    }
    spool.ship();
  }

  @Benchmark
  @OperationsPerInvocation(BATCH)
  public void flagChange() throws IOException {
    for (int i = 0; i < BATCH; i++) {
      flag.set(i % 2 == 0);
    }
    spool.ship();
  }

  /** A hundred locks are held at a time, out of 200,000. */
  @Benchmark
  @OperationsPerInvocation(BATCH)
  public void keyedFlagChange() throws IOException {
    for (int i = 0; i < BATCH / 2; i++, nextKey++) {
      lock.set((nextKey + 100) % 200_000, true);
      lock.set(nextKey % 200_000, false);
    }
    spool.ship();
  }
}
