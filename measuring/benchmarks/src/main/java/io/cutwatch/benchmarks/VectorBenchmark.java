package io.cutwatch.benchmarks;

import io.cutwatch.probe.Channel;
import io.cutwatch.probe.Flag;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;

/**
 * Probes with vector stamps of 600 entries. No entry changes here, or just one, so these are the
 * least that a message can cost.
 */
@SuppressWarnings("NullAway.Init")
public class VectorBenchmark extends Timed {
  private static final int SHIP_EVERY = 2048;

  private ScratchSpool spool;
  private Probe sender;
  private Probe receiver;
  private Flag flag;
  private Channel out;
  private Channel in;
  private ByteBuffer buffer;
  private byte[] whole;
  private int changes;

  @Setup
  public void open() throws IOException {
    spool = new ScratchSpool(StampKind.VECTOR);
    sender = spool.open("a");
    receiver = spool.open("b");
    for (int i = 1; i < PROCESSES; i++) {
      Probe peer = spool.peer();
      peer.flag("up").set(true);
      sender.accept(peer.stamp());
    }
    flag = sender.flag("leader");
    out = sender.channel();
    in = receiver.channel();
    buffer = ByteBuffer.allocateDirect(sender.maxStampBytes());
    whole = sender.stamp();
  }

  @TearDown
  public void close() throws IOException {
    spool.close();
  }

  @Benchmark
  public ByteBuffer sendWhole() {
    sender.stamp(buffer.clear());
    return buffer;
  }

  @Benchmark
  public void receiveWhole() {
    receiver.accept(whole);
  }

  @Benchmark
  public void sendAndReceiveOnQuietChannel() {
    out.stamp(buffer.clear());
    in.accept(buffer.flip());
  }

  @Benchmark
  public void flagChangeThenSendAndReceiveOnChannel() throws IOException {
    flag.set(++changes % 2 != 0);
    sendAndReceiveOnQuietChannel();
    if (changes % SHIP_EVERY == 0) {
      spool.ship();
    }
  }
}
