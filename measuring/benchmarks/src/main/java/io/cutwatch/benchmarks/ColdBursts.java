package io.cutwatch.benchmarks;

import static io.cutwatch.benchmarks.NewsStamps.STAMP_BYTES;

import io.cutwatch.probe.Flag;
import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Locale;
import org.HdrHistogram.Histogram;

/**
 * Times the probe as a mostly idle process meets it: in short bursts, each after other work has
 * emptied the caches. JMH's loops cannot show this cost, which is that of the code and data
 * touched. The figures include one reading of the clock.
 */
public final class ColdBursts {
  private static final int MESSAGES_IN_BURST = 25;
  private static final int MESSAGES_IN_READ = 8;
  private static final int PEERS = 60;
  private static final int LOCKS_HELD = 20;
  private static final int WARM_UP_BURSTS = 20_000;
  private static final int COLD_BURSTS = 1_000;

  /** More than a last-level cache holds, on more pages than a TLB does. */
  private static final int OTHER_WORK_BYTES = 64 << 20;

  private static final int CACHE_LINE_BYTES = 64;

  private final byte[] otherWork = new byte[OTHER_WORK_BYTES];
  private final ByteBuffer incoming = ByteBuffer.allocateDirect(MESSAGES_IN_BURST * STAMP_BYTES);
  private final ByteBuffer outgoing = ByteBuffer.allocate(MESSAGES_IN_BURST * STAMP_BYTES);
  private final Histogram receives = new Histogram(3);
  private final Histogram sends = new Histogram(3);
  private final Histogram changes = new Histogram(3);
  private final Histogram keyedChanges = new Histogram(3);
  private final NewsStamps peers = new NewsStamps(PEERS, MESSAGES_IN_READ);
  private final Probe probe;
  private final Flag flag;
  private final KeyedFlag lock;

  private ColdBursts(Probe probe) {
    this.probe = probe;
    flag = probe.flag("busy");
    lock = probe.keyedFlag("lock");
  }

  public static void main(String[] arguments) throws IOException {
    try (ScratchSpool spool = new ScratchSpool(StampKind.DIRECT)) {
      ColdBursts bursts = new ColdBursts(spool.open("a"));
      for (int burst = -WARM_UP_BURSTS; burst < COLD_BURSTS; burst++) {
        bursts.prepare(burst >= 0);
        bursts.time(burst + WARM_UP_BURSTS, burst >= 0);
        spool.ship();
      }
      NewsStamps.checkThatNoneWasDamaged(bursts.probe);
      System.out.printf(
          Locale.ROOT,
          "median ns: %d receives %,d; %d sends %,d; a flag change %,d; two keyed changes %,d%n",
          MESSAGES_IN_BURST,
          bursts.receives.getValueAtPercentile(50),
          MESSAGES_IN_BURST,
          bursts.sends.getValueAtPercentile(50),
          bursts.changes.getValueAtPercentile(50),
          bursts.keyedChanges.getValueAtPercentile(50));
    }
  }

  private void prepare(boolean cold) {
    peers.fill(incoming);
    for (int at = 0; cold && at < OTHER_WORK_BYTES; at += CACHE_LINE_BYTES) {
      otherWork[at]++;
    }
    // An application has just read or written its own buffers.
    for (int at = 0; at < incoming.capacity(); at += STAMP_BYTES) {
      outgoing.putInt(at, incoming.getInt(at));
    }
    outgoing.clear();
  }

  private void time(int burst, boolean counts) {
    long start = System.nanoTime();
    for (int at = 0; at < incoming.capacity(); at += STAMP_BYTES) {
      probe.accept(incoming.limit(at + STAMP_BYTES).position(at));
    }
    long received = System.nanoTime();
    for (int message = 0; message < MESSAGES_IN_BURST; message++) {
      probe.stamp(outgoing);
    }
    long sent = System.nanoTime();
    flag.set(burst % 2 == 0);
    long changed = System.nanoTime();
    lock.set(burst + LOCKS_HELD, true);
    lock.set(burst, false);
    long end = System.nanoTime();
    if (counts) {
      receives.recordValue(received - start);
      sends.recordValue(sent - received);
      changes.recordValue(changed - sent);
      keyedChanges.recordValue(end - changed);
    }
  }
}
