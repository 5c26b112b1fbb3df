package io.cutwatch.load.tidewater;

import io.cutwatch.load.tidewater.Topology.Job;

/**
 * The lease that the first two gateways pass back and forth through a router. Neighbouring turns
 * lie well within the watch's 50 ms of each other, so only their causal order keeps them apart.
 */
final class Lease implements Behaviour {
  private static final long TURN_MICROS = 25_000;

  private final Seat seat;
  private final Instruments.Signal held;
  private final int other;
  private boolean granted;
  private long turnEndMicros;

  Lease(Seat seat) {
    this.seat = seat;
    held = seat.instruments().signal(Watches.LEASE);
    int ordinal = seat.topology().ordinal(seat.self());
    other = seat.topology().process(Job.GATEWAY, 1 - ordinal);
    granted = ordinal == 0;
  }

  @Override
  public void receive(int from, Kind kind, int subject) {
    granted |= kind == Kind.LEASE;
  }

  @Override
  public void tick(long nowMicros) {
    if (granted) {
      granted = false;
      held.set(true);
      turnEndMicros = nowMicros + TURN_MICROS;
    } else if (held.get() && nowMicros >= turnEndMicros) {
      held.set(false);
      seat.send(seat.topology().routerOf(0), Kind.LEASE, other);
    }
  }
}
