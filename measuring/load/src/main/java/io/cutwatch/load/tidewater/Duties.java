package io.cutwatch.load.tidewater;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** All that one process of the standard service does, on either transport. */
final class Duties implements Program, Link.Receiver {
  private static final long TICK_MICROS = 10_000;

  private final Behaviour[] behaviours;

  Duties(Seat seat) {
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
    all.add(Pulse.of(seat, Pulse.Setting.IDLE, 0, peer -> true));
    int zone = topology.zone(seat.self());
    int firstHolder = topology.process(Topology.Job.GATEWAY, topology.firstRegion(zone), 1);
    all.add(
        Pulse.of(seat, Pulse.Setting.FLUSHING, firstHolder, peer -> topology.zone(peer) == zone));
    if (seat.workload().shape() == Shape.MESH) {
      all.add(new Relay(seat));
    }
    return all;
  }

  /** A busy flag gets a tick for each change, so that messages fall inside all of its intervals. */
  @Override
  public long tickMicros() {
    return Arrays.stream(behaviours).anyMatch(Handoff.class::isInstance)
        ? Handoff.CHANGE_MICROS
        : TICK_MICROS;
  }

  @Override
  public void receive(Message message) {
    receive(message.origin(), message.kind(), message.subject());
  }

  @Override
  public void receive(int from, Kind kind, int subject) {
    for (Behaviour behaviour : behaviours) {
      behaviour.receive(from, kind, subject);
    }
  }

  @Override
  public void tick(long nowMicros) {
    for (Behaviour behaviour : behaviours) {
      behaviour.tick(nowMicros);
    }
  }
}
