package io.cutwatch.load.tidewater;

import io.cutwatch.probe.Probe;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One process on sockets. Every 10 ms it reads what has come, acts, and writes. */
public final class Member {
  private final Network network;
  private final Seat seat;
  private final Duties duties;
  private volatile boolean stopping;

  public Member(
      int self, Workload workload, Topology topology, @Nullable Probe probe, Queue<Mark> marks)
      throws IOException {
    Tally tally = new Tally();
    Instruments instruments = new Instruments(probe, tally);
    SplittableRandom random = workload.randomOf(self);
    network = new Network(self, workload, topology, instruments, tally, random);
    Accounts accounts = new Accounts(workload, topology, topology.region(self));
    seat =
        new Seat(
            self, workload, topology, accounts, network, instruments, tally, random, marks::add);
    duties = new Duties(seat);
  }

  public Tally tally() {
    return seat.tally();
  }

  public int listen(InetAddress address) throws IOException {
    return network.listen(address);
  }

  public void connect(IntFunction<InetSocketAddress> addressOf) throws IOException {
    network.connect(addressOf);
  }

  /** Works from {@code beginNanos} until {@link #stop}, then closes its sockets and its probe. */
  public void run(long beginNanos) throws IOException {
    long tickMicros = duties.tickMicros();
    long phaseMicros = seat.random().nextLong(tickMicros);
    while (!stopping) {
      sleepAndTick(beginNanos, phaseMicros, tickMicros);
    }
    seat.instruments().close();
    network.close();
  }

  /** A method of its own, since the loop around it runs for minutes before it is compiled. */
  private void sleepAndTick(long beginNanos, long phaseMicros, long tickMicros) throws IOException {
    long sinceTick = Math.floorMod(microsSince(beginNanos) - phaseMicros, tickMicros);
    LockSupport.parkNanos((tickMicros - sinceTick) * 1000);
    long nowMicros = microsSince(beginNanos);
    if (nowMicros >= 0) {
      if (seat.workload().alternating()) {
        seat.instruments().setInUse(Phases.usesLibrary(nowMicros));
      }
      network.receive(nowMicros, duties);
      duties.tick(nowMicros);
      network.flush(nowMicros);
      seat.tally().publish();
    }
  }

  /** May be called from any thread. */
  public void stop() {
    stopping = true;
  }

  private static long microsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1000;
  }
}
