package io.cutwatch.benchmarks;

import io.cutwatch.probe.Flag;
import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.internal.Hash;
import io.cutwatch.probe.internal.HistoryFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Random;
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
  private static final int STAMP_BYTES = 16;

  private final ByteBuffer outgoing = ByteBuffer.allocateDirect(STAMP_BYTES);
  private ScratchSpool spool;
  private Probe probe;
  private Flag flag;
  private KeyedFlag lock;
  private long nextKey;

  /**
   * Stamps from random peers. Every one is news, so every receive writes a record. They are made by
   * hand, since 600 more probes in this JVM would distort its caches and its compiler's profile.
   */
  @State(Scope.Thread)
  public static class Inbox {
    private static final int CHECKED_BYTES = 12;
    private static final long KEY = Hash.of(2, ScratchSpool.RUN);

    private final ByteBuffer stamps = ByteBuffer.allocateDirect(BATCH * STAMP_BYTES);
    private final ByteBuffer stamp =
        ByteBuffer.allocate(STAMP_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    private final Random random = new Random(1);
    private final long[] peers = random.longs(PROCESSES).toArray();
    private long time;

    @Setup(Level.Invocation)
    public void fill() {
      stamps.clear();
      for (int i = 0; i < BATCH; i++) {
        time += 1 + random.nextInt(100);
        stamp
            .putLong(0, peers[random.nextInt(PROCESSES)])
            .putLong(HistoryFormat.ID_BYTES, 2 * time);
        stamp.putInt(CHECKED_BYTES, (int) (Hash.of(KEY, stamp.array(), CHECKED_BYTES) >>> 32));
        stamps.put(stamp.array());
      }
    }

    @TearDown
    public void checkThatNoneWasDamaged(DirectBenchmark benchmark) {
      if (benchmark.probe.stamp()[HistoryFormat.ID_BYTES] % 2 != 0) {
        throw new IllegalStateException("the probe could not read these stamps");
      }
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
