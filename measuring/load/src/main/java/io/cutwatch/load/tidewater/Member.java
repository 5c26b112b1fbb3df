package io.cutwatch.load.tidewater;

import io.cutwatch.probe.Probe;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;

/** One process of the service. Every 10 ms it reads what has come, acts, and writes. */
final class Member {
  private static final long TICK_MICROS = 10_000;

  private final Seat seat;
  private final Behaviour[] behaviours;
  private volatile boolean stopping;

  Member(int self, Workload workload, Topology topology, boolean probed, Queue<Mark> marks)
      throws IOException {
    Tally tally = new Tally();
    Instruments instruments =
        new Instruments(probed ? Probe.open(topology.name(self)) : null, tally);
    SplittableRandom random =
        new SplittableRandom(new SplittableRandom(workload.seed()).nextLong() + self);
    Network network = new Network(self, workload, topology, instruments, tally, random);
    Accounts accounts = new Accounts(workload, topology, topology.region(self));
    seat = new Seat(self, workload, topology, accounts, network, instruments, tally, random, marks);
    behaviours = behavioursOf(seat).toArray(new Behaviour[0]);
  }

  private static List<Behaviour> behavioursOf(Seat seat) {
    Topology topology = seat.topology();
    List<Behaviour> all = new ArrayList<>();
    switch (topology.job(seat.self())) {
      case GATEWAY -> {
        all.add(new Payers(seat));
        if (topology.ordinal(seat.self()) < 2) {
          all.add(new Lease(seat));
        }
      }
      case ROUTER -> all.addAll(List.of(new Router(seat), new LockTable(seat)));
      case REPLICA -> all.add(new Replica(seat));
      case COORDINATOR -> all.add(new Coordinator(seat));
    }
    for (int watch = 0; watch < seat.workload().narrowWatches(); watch++) {
      if (Watches.handoffCoordinator(topology, watch) == seat.self()) {
        all.add(new Handoff(seat, watch));
      }
    }
    // One flag is up nearly always, so that it nearly matches nearly always. One is up by halves.
    all.add(new Pulse(seat, 0, Watches.IDLE, TICK_MICROS, 0, peer -> true));
    int zone = topology.zone(seat.self());
    int firstHolder = topology.process(Topology.Job.GATEWAY, topology.firstRegion(zone), 1);
    all.add(
        new Pulse(
            seat, 1, Watches.FLUSHING, 50_000, firstHolder, peer -> topology.zone(peer) == zone));
    if (seat.workload().shape() == Shape.MESH) {
      all.add(new Relay(seat));
    }
    return all;
  }

  Tally tally() {
    return seat.tally();
  }

  int listen(InetAddress address) throws IOException {
    return seat.network().listen(address);
  }

  void connect(IntFunction<InetSocketAddress> addressOf) throws IOException {
    seat.network().connect(addressOf);
  }

  /** Works from {@code beginNanos} until {@link #stop}, then closes its sockets and its probe. */
  void run(long beginNanos) throws IOException {
    Link.Receiver receiver = this::receive;
    // A busy flag gets a tick for each change, so that messages fall inside all of its intervals.
    long tickMicros =
        Arrays.stream(behaviours).anyMatch(Handoff.class::isInstance)
            ? Handoff.CHANGE_MICROS
            : TICK_MICROS;
    long phaseMicros = seat.random().nextLong(tickMicros);
    while (!stopping) {
      sleepAndTick(beginNanos, phaseMicros, tickMicros, receiver);
    }
    seat.instruments().close();
    seat.network().close();
  }

  /** A method of its own, since the loop around it runs for minutes before it is compiled. */
  private void sleepAndTick(
      long beginNanos, long phaseMicros, long tickMicros, Link.Receiver receiver)
      throws IOException {
    long sinceTick = Math.floorMod(microsSince(beginNanos) - phaseMicros, tickMicros);
    LockSupport.parkNanos((tickMicros - sinceTick) * 1000);
    long nowMicros = microsSince(beginNanos);
    if (nowMicros >= 0) {
      seat.network().receive(nowMicros, receiver);
      for (Behaviour behaviour : behaviours) {
        behaviour.tick(nowMicros);
      }
      seat.network().flush(nowMicros);
      seat.tally().publish();
    }
  }

  /** May be called from any thread. */
  void stop() {
    stopping = true;
  }

  private void receive(int from, Kind kind, int subject) {
    for (Behaviour behaviour : behaviours) {
      behaviour.receive(from, kind, subject);
    }
  }

  private static long microsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1000;
  }
}
